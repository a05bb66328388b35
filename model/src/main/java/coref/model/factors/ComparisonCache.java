package coref.model.factors;

import coref.model.comparison.WeightedValue;

/**
 * The comparisons that one thread made last, in a direct-mapped cache. A search meets the same few
 * values again and again, and then moves on. No score depends on what the cache holds.
 */
final class ComparisonCache {
  private static final ThreadLocal<ComparisonCache> OF_THREAD =
      ThreadLocal.withInitial(() -> new ComparisonCache(1 << 11));

  /** A large entity compares all its values anew whenever its top values would change. */
  private static final ThreadLocal<ComparisonCache> LARGE_OF_THREAD =
      ThreadLocal.withInitial(() -> new ComparisonCache(1 << 15));

  private static final int MAX_VALUES_IN_SMALL = 128;

  /** Scratch space for changing a factor. */
  final ValueCountsDelta scratchDelta = new ValueCountsDelta(this);

  /** In threes: a value's fingerprint, its top value's, and their link. */
  private final long[] comparisons;

  /** The two values of each comparison, since fingerprints can collide. */
  private final WeightedValue[] compared;

  /** The single-valued field and the model of each link. */
  private final CostsBySource[] comparedUnder;

  private ComparisonCache(int size) {
    comparisons = new long[3 * size];
    compared = new WeightedValue[3 * size];
    comparedUnder = new CostsBySource[size];
  }

  /** The cache to use for comparing so many values with their top values. */
  ComparisonCache sizedFor(int values) {
    return values <= MAX_VALUES_IN_SMALL ? this : LARGE_OF_THREAD.get();
  }

  static ComparisonCache get() {
    return OF_THREAD.get();
  }

  /**
   * The {@link coref.model.comparison.ValueComparison} of a value to another, which it does not
   * equal.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing two models would take far longer.
  int compare(WeightedValue value, WeightedValue leader, CostsBySource costs) {
    int at =
        3 * ((int) (value.fingerprint + (leader.fingerprint >>> 32)) & (comparedUnder.length - 1));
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
