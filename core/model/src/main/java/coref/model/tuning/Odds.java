package coref.model.tuning;

/**
 * Turns the gains of joins into probabilities. Every confidence that a user sees comes from here.
 *
 * <p>Strictness says what an error costs and not how likely it is, so it is added back to a gain.
 */
public record Odds(long strictness, long temperature) {
  /** On real records, a few in a hundred of the surest answers are wrong. */
  public static final double MAX_CONFIDENCE = 0.99;

  /** The log odds that two sets of mentions are one entity, if joining them gains this much. */
  public double log(long gain) {
    return (double) (gain + strictness) / temperature;
  }

  /** That two sets of mentions are one entity, if joining them gains this much. */
  public double probability(long gain) {
    return among(log(gain), 0);
  }

  /** The probability of one outcome against all the others. Each is given by its log odds. */
  public static double among(double outcome, double... others) {
    double against = 0;
    for (double other : others) {
      against += StrictMath.exp(other - outcome);
    }
    return 1 / (1 + against);
  }

  /** A probability as users see it: in whole hundredths, and never certain. */
  public static double confidence(double probability) {
    return Math.min(MAX_CONFIDENCE, Math.floor(100 * probability) / 100);
  }
}
