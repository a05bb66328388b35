package coref.inference.rows;

import java.util.HexFormat;

/** Entity ids as users see them. An id is also the key of the entity's row. */
public final class Ids {
  /** No entity, page or handle. Real ones are not negative. */
  public static final long NONE = -1;

  private Ids() {}

  public static String format(long entity) {
    return "e" + HexFormat.of().toHexDigits(entity);
  }

  /** The id, or {@link #NONE} if no entity could have it. */
  public static long parse(String text) {
    return text.matches("e[0-7][0-9a-f]{15}") ? HexFormat.fromHexDigitsToLong(text, 1, 17) : NONE;
  }
}
