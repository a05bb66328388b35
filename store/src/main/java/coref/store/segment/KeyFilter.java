package coref.store.segment;

import coref.inference.stage.Table;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Says that a table lacks a key, 99 times in 100, from one cache line.
 *
 * <p>It is a split block Bloom filter (Putze, Sanders and Singler, 2007): a key sets one bit in
 * each of the eight words of its line.
 */
final class KeyFilter {
  static final int LINE_WORDS = 8;
  private static final int KEYS_PER_LINE = 24;

  private KeyFilter() {}

  /** What stands in a filter for the group of this key. It is negative, and so no key. */
  static long groupOf(long key) {
    return ~(key >>> Table.GROUP_BITS);
  }

  /** Appends the groups of keys that ascend. */
  static void addGroups(LongList keys) {
    for (int i = 0, count = keys.size(); i < count; i++) {
      if (i == 0 || groupOf(keys.getLong(i)) != groupOf(keys.getLong(i - 1))) {
        keys.add(groupOf(keys.getLong(i)));
      }
    }
  }

  static int[] build(LongList keys) {
    int[] words = new int[(keys.size() / KEYS_PER_LINE + 1) * LINE_WORDS];
    for (int i = 0; i < keys.size(); i++) {
      long hash = mix(keys.getLong(i));
      int line = line(words, hash);
      for (int word = 0; word < LINE_WORDS; word++) {
        words[line + word] |= bit(hash, word);
      }
    }
    return words;
  }

  static boolean mayHold(int[] words, long key) {
    long hash = mix(key);
    int line = line(words, hash);
    int missing = 0;
    for (int word = 0; word < LINE_WORDS; word++) {
      missing |= bit(hash, word) & ~words[line + word];
    }
    return missing == 0;
  }

  /** The finalizer of SplitMix64. Keys are mostly hashes already, but need not be. */
  private static long mix(long value) {
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }

  private static int line(int[] words, long hash) {
    return (int) (((hash >>> 40) * (words.length / LINE_WORDS)) >>> 24) * LINE_WORDS;
  }

  private static int bit(long hash, int word) {
    return 1 << ((hash >>> (5 * word)) & 31);
  }
}
