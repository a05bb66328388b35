package coref.inference.schema;

import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import java.util.HexFormat;
import java.util.function.LongPredicate;

/**
 * Entity ids. An id is also the key of the entity's row.
 *
 * <p>Several rows name each entity, so a new id ends in zeros, which are not written, unless its
 * bucket is too crowded for that.
 */
public final class EntityIds {
  /** No entity, page or handle. Real ones are not negative. */
  public static final long NONE = -1;

  /** That leaves 34 bits: five bytes, and room for 17 billion entities. */
  private static final int ZEROS = 29;

  private static final int SHORT_ATTEMPTS = 8;
  private static final int SHORT_DIGITS = 9;
  private static final int DIGITS = 16;

  private EntityIds() {}

  /** Draws random ids in the neighbour's bucket, and returns the first that can be claimed. */
  public static long allocate(long neighbour, long seed, LongPredicate claim) {
    return allocate(neighbour, seed, 0, claim);
  }

  /** The same with all of their random bits, where ids were given out that are no longer known. */
  public static long allocateLong(long neighbour, long seed, LongPredicate claim) {
    return allocate(neighbour, seed, SHORT_ATTEMPTS, claim);
  }

  private static long allocate(long neighbour, long seed, int firstAttempt, LongPredicate claim) {
    for (int attempt = firstAttempt; ; attempt++) {
      long hash = Hashes.of(seed, attempt);
      long id = Sharding.colocatedKey(neighbour, attempt < SHORT_ATTEMPTS ? hash << ZEROS : hash);
      if (claim.test(id)) {
        return id;
      }
    }
  }

  /**
   * Reverses the bits, so that an id that ends in zeros becomes a small even number. It is its own
   * inverse.
   */
  public static long reverseBits(long id) {
    return Long.reverse(id);
  }

  /** As users see it. */
  public static String format(long entity) {
    String digits = HexFormat.of().toHexDigits(entity);
    return "e" + (entity << (4 * SHORT_DIGITS) == 0 ? digits.substring(0, SHORT_DIGITS) : digits);
  }

  /** The id, or {@link #NONE} if no entity could have it. */
  public static long parse(String text) {
    if (!text.matches("e[0-7][0-9a-f]{8}([0-9a-f]{7})?")) {
      return NONE;
    }
    int digits = text.length() - 1;
    return HexFormat.fromHexDigitsToLong(text, 1, text.length()) << (4 * (DIGITS - digits));
  }
}
