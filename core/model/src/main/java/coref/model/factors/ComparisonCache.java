package coref.model.factors;

import coref.model.comparison.WeightedValue;

/**
 * The comparisons that one thread made last, in a direct-mapped cache. A search meets the same few
 * values again and again, and then moves on. No score depends on what the cache holds.
 */
final class ComparisonCache {
  private static final ThreadLocal<ComparisonCache> OF_THREAD =
      ThreadLocal.withInitial(ComparisonCache::new);
  private static final int COMPARISONS = 1 << 11;

  /** Scratch space for changing a factor. */
  final ValueCountsDelta scratchDelta = new ValueCountsDelta(this);

  /** In threes: a value's fingerprint, its top value's, and their link. */
  private final long[] comparisons = new long[3 * COMPARISONS];

  /** The two values of each comparison, since fingerprints can collide. */
  private final WeightedValue[] compared = new WeightedValue[3 * COMPARISONS];

  /** The single-valued field and the model of each link. */
  private final CostsBySource[] comparedUnder = new CostsBySource[COMPARISONS];

  private ComparisonCache() {}

  static ComparisonCache get() {
    return OF_THREAD.get();
  }

  /**
   * The {@link coref.model.comparison.ValueComparison} of a value to another, which it does not
   * equal.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing two models would take far longer.
  int compare(WeightedValue value, WeightedValue leader, CostsBySource costs) {
    int at = 3 * ((int) (value.fingerprint + (leader.fingerprint >>> 32)) & (COMPARISONS - 1));
    if (comparisons[at] != value.fingerprint
        || comparisons[at + 1] != leader.fingerprint
        || comparedUnder[at / 3] != costs
        || !value.equals(compared[at])
        || !leader.equals(compared[at + 1])) {
      comparisons[at + 2] = costs.compare(value, leader);
      comparedUnder[at / 3] = costs;
      comparisons[at] = value.fingerprint;
      comparisons[at + 1] = leader.fingerprint;
      compared[at] = value;
      compared[at + 1] = leader;
    }
    return (int) comparisons[at + 2];
  }
}
