package coref.store.segment;

import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Says that a table lacks a key, 99 times in 100, from one cache line.
 *
 * <p>It is a split block Bloom filter (Putze, Sanders and Singler, 2007): a key sets one bit in
 * each of the seven words of its line. The eighth word is a check of the other seven, because a
 * damaged line would otherwise hide a row and let an older one show through.
 */
record KeyFilter(Bytes bytes, long start, int lines) {
  static final int LINE_WORDS = 8;
  private static final int BIT_WORDS = LINE_WORDS - 1;
  private static final int KEYS_PER_LINE = 22;

  static int[] build(LongList keys) {
    int lines = keys.size() / KEYS_PER_LINE + 1;
    int[] words = new int[lines * LINE_WORDS];
    for (int i = 0; i < keys.size(); i++) {
      long hash = mix(keys.getLong(i));
      int at = line(hash, lines) * LINE_WORDS;
      for (int word = 0; word < BIT_WORDS; word++) {
        words[at + word] |= bit(hash, word);
      }
    }
    for (int line = 0; line < lines; line++) {
      int check = line;
      for (int word = 0; word < BIT_WORDS; word++) {
        check = fold(check, words[line * LINE_WORDS + word]);
      }
      words[line * LINE_WORDS + BIT_WORDS] = check;
    }
    return words;
  }

  boolean mayHold(long key) {
    long hash = mix(key);
    int line = line(hash, lines);
    long at = start + 4L * LINE_WORDS * line;
    int check = line;
    int missing = 0;
    for (int word = 0; word < BIT_WORDS; word++) {
      int bits = bytes.fixed32(at + 4L * word);
      missing |= bit(hash, word) & ~bits;
      check = fold(check, bits);
    }
    if (check != bytes.fixed32(at + 4 * BIT_WORDS)) {
      throw new CorruptSegmentException("the filter's line at " + at + " fails its check");
    }
    return missing == 0;
  }

  /** The finalizer of SplitMix64. Keys are mostly hashes already, but need not be. */
  static long mix(long value) {
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }

  private static int line(long hash, int lines) {
    return (int) (((hash >>> 35) * lines) >>> 29);
  }

  private static int bit(long hash, int word) {
    return 1 << ((hash >>> (5 * word)) & 31);
  }

  private static int fold(int check, int word) {
    return Integer.rotateLeft((check ^ word) * 0x9E3779B1, 15) + 1;
  }
}
