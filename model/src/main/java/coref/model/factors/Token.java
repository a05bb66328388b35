package coref.model.factors;

/**
 * The layout of the tokens in a {@link Bag}, which are positive integers. The lowest are the
 * numbers of fields, and say only that a mention has the field. The others are hashes of values,
 * odd if many entities have the value.
 */
final class Token {
  private static final int FIRST_VALUE = 128;

  private Token() {}

  static int ofValue(long hash, boolean common) {
    return Math.max(FIRST_VALUE, (int) (hash >>> 34) << 1) | (common ? 1 : 0);
  }

  static boolean isField(int token) {
    return token < FIRST_VALUE;
  }

  static boolean isCommon(int token) {
    return token % 2 == 1;
  }
}
