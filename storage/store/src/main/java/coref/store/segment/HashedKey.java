package coref.store.segment;

/**
 * A key with the bits that it sets in a line of a {@link KeyBloomFilter}. They are the same in
 * every layer, so a look-up works them out once.
 */
public final class HashedKey {
  public final long key;
  final long hash;
  private final long bits0;
  private final long bits1;
  private final long bits2;
  private final long bits3;

  public HashedKey(long key) {
    this.key = key;
    hash = mix(key);
    bits0 = twoBits(hash);
    bits1 = twoBits(hash >>> 10);
    bits2 = twoBits(hash >>> 20);
    bits3 = twoBits(hash >>> 30);
  }

  void addTo(long[] words, int line) {
    words[line] |= bits0;
    words[line + 1] |= bits1;
    words[line + 2] |= bits2;
    words[line + 3] |= bits3;
  }

  boolean isIn(long[] words, int line) {
    long missing = (bits0 & ~words[line]) | (bits1 & ~words[line + 1]);
    return (missing | (bits2 & ~words[line + 2]) | (bits3 & ~words[line + 3])) == 0;
  }

  /** One in each half of a word. */
  private static long twoBits(long hash) {
    return 1L << (hash & 31) | 1L << (32 + (hash >>> 5 & 31));
  }

  /** The finalizer of SplitMix64. Keys are mostly hashes already, but need not be. */
  private static long mix(long value) {
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }
}
