package coref.model.factors;

import coref.model.comparison.WeightedValue;

/**
 * The comparisons that one thread made last, in a direct-mapped cache. A search meets the same few
 * values again and again, and then moves on, so it is small enough to stay near the processor.
 * Values are known by their identity, which those that were read close together share. No score
 * depends on what the cache holds.
 */
final class ComparisonCache {
  private static final ThreadLocal<ComparisonCache> OF_THREAD =
      ThreadLocal.withInitial(ComparisonCache::new);
  private static final int COMPARISONS = 1 << 8;

  /** Scratch space for changing a factor. */
  final ValueCountsDelta scratchDelta = new ValueCountsDelta(this);

  /** In threes: a value, its top value, and the single-valued field and the model. */
  private final Object[] compared = new Object[3 * COMPARISONS];

  private final int[] links = new int[COMPARISONS];

  private ComparisonCache() {}

  static ComparisonCache get() {
    return OF_THREAD.get();
  }

  /**
   * The {@link coref.model.comparison.ValueComparison} of a value to another, which it does not
   * equal.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing their contents costs more than it saves.
  int compare(WeightedValue value, WeightedValue leader, CostsBySource costs) {
    int slot = (int) (value.fingerprint + (leader.fingerprint >>> 32)) & (COMPARISONS - 1);
    int at = 3 * slot;
    if (compared[at] != value || compared[at + 1] != leader || compared[at + 2] != costs) {
      links[slot] = costs.compare(value, leader);
      compared[at] = value;
      compared[at + 1] = leader;
      compared[at + 2] = costs;
    }
    return links[slot];
  }
}
