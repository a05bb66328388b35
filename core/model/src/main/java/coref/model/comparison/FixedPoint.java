package coref.model.comparison;

/** Scores are fixed-point integers, so that their sums are exact in any order. */
public final class FixedPoint {
  /** The score of one nat. */
  public static final int NAT = 1024;

  private FixedPoint() {}
}
