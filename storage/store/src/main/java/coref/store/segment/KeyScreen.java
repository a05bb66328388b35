package coref.store.segment;

/**
 * Tells that a layer's table lacks a key, without a call to the layer. A look-up asks a dozen
 * layers, of which most lack the key, so this is its inner loop.
 */
public final class KeyScreen {
  /** Lets every key pass. */
  static final KeyScreen OPEN =
      new KeyScreen(
          new KeyBloomFilter(new long[] {-1, -1, -1, -1}, 0, KeyBloomFilter.HASHED),
          0,
          Long.MAX_VALUE);

  private final long[] words;
  private final long firstKey;
  private final long lastKey;
  private final long keysPerLine;

  /** 2^64 over {@link #keysPerLine}, to spare the division; or 0 if that is not used. */
  private final long reciprocal;

  private final KeyBloomFilter filter;

  KeyScreen(KeyBloomFilter filter, long firstKey, long lastKey) {
    this.filter = filter;
    this.words = filter.words();
    this.firstKey = firstKey;
    this.lastKey = lastKey;
    this.keysPerLine = filter.keysPerLine();
    this.reciprocal = keysPerLine > 2 ? Long.divideUnsigned(-1, keysPerLine) : 0;
  }

  public boolean passes(HashedKey sought) {
    long key = sought.key;
    if (key < firstKey || key > lastKey) {
      return false;
    }
    if (reciprocal == 0) {
      return filter.mightContain(sought);
    }
    long offset = key - firstKey;
    long line = Math.multiplyHigh(offset, reciprocal);
    line += offset - line * keysPerLine >= keysPerLine ? 1 : 0;
    return sought.isIn(words, (int) line * KeyBloomFilter.LINE_WORDS);
  }
}
