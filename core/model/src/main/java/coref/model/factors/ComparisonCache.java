package coref.model.factors;

import coref.model.comparison.WeightedValue;
import java.lang.ref.SoftReference;

/**
 * The comparisons that one thread made last, in a direct-mapped cache. A search meets the same few
 * values again and again, and then moves on, so the usual cache is small enough to stay near the
 * processor. A large entity has all of its values compared anew whenever its top values change, and
 * so has a larger one, which the collector may take. No score depends on what either holds.
 */
final class ComparisonCache {
  private static final int USUAL_SLOTS = 1 << 8;
  private static final int LARGE_SLOTS = 1 << 15;

  /** The comparisons of so many values with their top values fit in the usual cache. */
  private static final int MAX_USUAL_VALUES = 24;

  private static final ThreadLocal<OfThread> OF_THREAD = ThreadLocal.withInitial(OfThread::new);

  private static final class OfThread {
    final ComparisonCache usual = new ComparisonCache(USUAL_SLOTS);
    SoftReference<ComparisonCache> large = new SoftReference<>(null);
  }

  /** Scratch space for changing a factor. */
  final ValueCountsDelta scratchDelta = new ValueCountsDelta(this);

  /** In threes: a value, its top value, and the single-valued field and the model. */
  private final Object[] compared;

  /** Each link is in the low half, below a hash of the pair, so a miss reads no older value. */
  private final long[] links;

  private ComparisonCache(int slots) {
    compared = new Object[3 * slots];
    links = new long[slots];
  }

  static ComparisonCache usual() {
    return OF_THREAD.get().usual;
  }

  /** The one to use for comparing the values of these two. */
  static ComparisonCache of(SingleValuedFactor one, SingleValuedFactor other) {
    OfThread caches = OF_THREAD.get();
    if (one.distinct() + other.distinct() <= MAX_USUAL_VALUES) {
      return caches.usual;
    }
    ComparisonCache large = caches.large.get();
    if (large == null) {
      large = new ComparisonCache(LARGE_SLOTS);
      caches.large = new SoftReference<>(large);
    }
    return large;
  }

  /**
   * The {@link coref.model.comparison.ValueComparison} of a value to another, which it does not
   * equal.
   */
  @SuppressWarnings("ReferenceEquality") // A model has one of these costs for each field.
  int compare(WeightedValue value, WeightedValue leader, CostsBySource costs) {
    long hash = value.fingerprint + Long.rotateLeft(leader.fingerprint, 23);
    int slot = (int) hash & (links.length - 1);
    int at = 3 * slot;
    if ((links[slot] ^ hash) >>> Integer.SIZE != 0
        || !isAt(at, value)
        || !isAt(at + 1, leader)
        || compared[at + 2] != costs) {
      links[slot] =
          hash >>> Integer.SIZE << Integer.SIZE
              | Integer.toUnsignedLong(costs.compare(value, leader));
      compared[at] = value;
      compared[at + 1] = leader;
      compared[at + 2] = costs;
    }
    return (int) links[slot];
  }

  /** An equal value takes the place, since it is quicker to know again by its identity. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isAt(int at, WeightedValue value) {
    if (compared[at] != value && value.equals(compared[at])) {
      compared[at] = value;
    }
    return compared[at] == value;
  }
}
