package coref.model.factors;

/**
 * The layout of the tokens in a {@link Bag}, which are positive integers. The lowest are the
 * numbers of fields, and say only that a mention has the field. The others are hashes of values,
 * above a bit that says whether the value is <i>crowded</i>: more than a few entities have it; and
 * one that says whether it is <i>common</i>: namesakes may share it by chance.
 */
final class Token {
  private static final int FIRST_VALUE = Long.SIZE;

  private Token() {}

  static int ofValue(long hash, boolean crowded, boolean common) {
    return Math.max(FIRST_VALUE, (int) (hash >>> 35) << 2) | (crowded ? 2 : 0) | (common ? 1 : 0);
  }

  static int ofWord(long hash) {
    return Math.max(FIRST_VALUE, (int) (hash >>> 33));
  }

  static boolean isField(int token) {
    return token < FIRST_VALUE;
  }

  static boolean isCrowded(int token) {
    return (token & 2) != 0;
  }

  /** The weight if the value is common, or else 0. A branch here would be mispredicted. */
  static long ifCommon(int token, long weight) {
    return weight & -(token & 1);
  }
}
