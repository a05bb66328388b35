package coref.model.factors;

/**
 * The layout of the tokens in a {@link Bag}, which are positive integers. The lowest are the
 * numbers of fields, and say only that a mention has the field. The others are hashes of values,
 * above two bits for the value's {@link Crowding}.
 */
public final class Token {
  private static final int FIRST_VALUE = Long.SIZE;

  private Token() {}

  static int ofValue(long hash, Crowding crowding) {
    return Math.max(FIRST_VALUE, (int) (hash >>> 35) << 2) | crowding.ordinal();
  }

  static int ofWord(long hash) {
    return Math.max(FIRST_VALUE, (int) (hash >>> 33));
  }

  static boolean isField(int token) {
    return token < FIRST_VALUE;
  }

  public static Crowding crowding(int token) {
    return Crowding.ALL[token & 3];
  }

  /** The weight if the value is common, or else 0. A branch here would be mispredicted. */
  static long ifCommon(int token, long weight) {
    return weight & -(token & (token >> 1) & 1);
  }
}
