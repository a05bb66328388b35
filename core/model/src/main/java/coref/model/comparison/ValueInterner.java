package coref.model.comparison;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.Hashes;
import java.util.Arrays;

/**
 * The values that one thread read last, in a direct-mapped cache. A search meets the same few again
 * and again, and then moves on. No score depends on what the cache holds.
 */
final class ValueInterner implements ByteReader.Decoder<WeightedValue> {
  private static final ThreadLocal<ValueInterner> OF_THREAD =
      ThreadLocal.withInitial(ValueInterner::new);
  private static final int VALUES = 1 << 10;

  private final WeightedValue[] values = new WeightedValue[VALUES];

  /** Kept apart, since asking a value that is about to be replaced would miss the CPU's cache. */
  private final long[] fingerprints = new long[VALUES];

  private ValueInterner() {}

  /** The value that {@link WeightedValue#writeTo} wrote. It is made only if it is not here. */
  static WeightedValue read(ByteReader in) {
    return in.bytes(OF_THREAD.get());
  }

  @Override
  public WeightedValue apply(byte[] buffer, int from, int to) {
    long fingerprint = Hashes.of(buffer, from, to);
    if (ValueWords.isWeightyWord(buffer, from, to)) {
      // A date or an identifier seldom comes again, and would only displace a name.
      return new WeightedValue(Arrays.copyOfRange(buffer, from, to), fingerprint);
    }
    int at = (int) fingerprint & (VALUES - 1);
    if (fingerprints[at] != fingerprint
        || values[at] == null
        || !values[at].isPackedIn(buffer, from, to)) {
      fingerprints[at] = fingerprint;
      values[at] = new WeightedValue(Arrays.copyOfRange(buffer, from, to), fingerprint);
    }
    return values[at];
  }
}
