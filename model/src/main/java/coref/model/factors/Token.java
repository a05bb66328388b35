package coref.model.factors;

/**
 * The layout of the tokens in a {@link Bag}, which are positive integers. The lowest are the
 * numbers of fields, and say only that a mention has the field. The others are hashes of values,
 * odd if many entities have the value.
 */
final class Token {
  private static final int FIRST_VALUE = Long.SIZE;

  private Token() {}

  static int ofValue(long hash, boolean common) {
    return Math.max(FIRST_VALUE, (int) (hash >>> 34) << 1) | (common ? 1 : 0);
  }

  static boolean isField(int token) {
    return token < FIRST_VALUE;
  }

  static boolean isCommon(int token) {
    return (token & 1) == 1;
  }

  /** The weight if the value is common, or else 0. A branch here would be mispredicted. */
  static long ifCommon(int token, long weight) {
    return weight & -(token & 1);
  }
}
