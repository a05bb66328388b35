package coref.model.factors;

/**
 * How many entities a value is expected to have, and so how much of a name must be added to it to
 * make a blocking key that few hold. The less of the name, the more of its variants the key finds.
 */
public enum FrequencyClass {
  /** A few at most. It is a key by itself. */
  RARE,
  /** Up to some hundreds. The two initials divide those by about ninety. */
  MODERATE,
  /** More. It needs the family name. */
  FREQUENT,
  /** So many that namesakes share it by chance, which the score allows for too. */
  COMMON;

  static final FrequencyClass[] ALL = values();

  // In nats: the logs of the numbers of holders.
  public static final double FEW = 2;
  private static final double HUNDREDS = 6.5;

  /** In nats: what up to some twenty entities share is rare enough. */
  private static final double RARE_LOG_COUNT = 3;

  public static boolean isRare(double nats, Weights weights) {
    return nats > weights.uniqueIdf() - RARE_LOG_COUNT;
  }

  /**
   * Of a value that is not common.
   *
   * @param unseen whether it is a whole value, such as a house or a phone number, that the model
   *     does not list. Its estimate is then only the sample's limit, and most are far rarer
   */
  static FrequencyClass of(double logHolders, boolean unseen) {
    return logHolders <= FEW ? RARE : logHolders <= HUNDREDS || unseen ? MODERATE : FREQUENT;
  }
}
