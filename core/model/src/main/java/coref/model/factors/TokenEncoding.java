package coref.model.factors;

/**
 * The layout of the tokens in a {@link TokenBag}, which are positive integers. The lowest are the
 * numbers of fields, and say only that a mention has the field. The others are hashes of values,
 * above two bits for the value's {@link FrequencyClass}.
 */
public final class TokenEncoding {
  private static final int FIRST_VALUE = Long.SIZE;

  private TokenEncoding() {}

  static int ofValue(long hash, FrequencyClass frequencyClass) {
    return Math.max(FIRST_VALUE, (int) (hash >>> 35) << 2) | frequencyClass.ordinal();
  }

  static int ofWord(long hash) {
    return Math.max(FIRST_VALUE, (int) (hash >>> 33));
  }

  static boolean isField(int token) {
    return token < FIRST_VALUE;
  }

  public static FrequencyClass frequencyClass(int token) {
    return FrequencyClass.ALL[token & 3];
  }

  /** The weight if the value is common, or else 0. A branch here would be mispredicted. */
  static long ifCommon(int token, long weight) {
    return weight & -(token & (token >> 1) & 1);
  }
}
