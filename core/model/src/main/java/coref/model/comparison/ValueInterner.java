package coref.model.comparison;

/**
 * The values that one thread read last, in a direct-mapped cache. A search meets the same few again
 * and again, and then moves on. No score depends on what the cache holds.
 */
final class ValueInterner {
  private static final ThreadLocal<ValueInterner> OF_THREAD =
      ThreadLocal.withInitial(ValueInterner::new);
  private static final int VALUES = 1 << 10;

  private final WeightedValue[] values = new WeightedValue[VALUES];

  /** Kept apart, since asking a value that is about to be replaced would miss the CPU's cache. */
  private final long[] fingerprints = new long[VALUES];

  private ValueInterner() {}

  /** An equal value that this thread saw lately, or else this one. */
  static WeightedValue intern(WeightedValue value) {
    ValueInterner recent = OF_THREAD.get();
    int at = (int) value.fingerprint & (VALUES - 1);
    if (recent.fingerprints[at] != value.fingerprint || !value.equals(recent.values[at])) {
      recent.fingerprints[at] = value.fingerprint;
      recent.values[at] = value;
    }
    return recent.values[at];
  }
}
