package coref.store.segment;

import coref.dataflow.Table;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Says that a table lacks a key, 99 times in 100, from one cache line.
 *
 * <p>It is a split block Bloom filter (Putze, Sanders and Singler, 2007): a key sets one bit in
 * each of the eight half-words of its line. Where the keys are spread evenly, each line has an
 * equal range of them. Stages look keys up in ascending order, and so read the filter from front to
 * back without cache misses. Otherwise the line is chosen by the key's hash.
 *
 * @param keysPerLine the width of each line's range, from {@code firstKey} on; or {@link #HASHED}
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyBloomFilter(long[] words, long firstKey, long keysPerLine) {
  static final int LINE_WORDS = 4;
  static final long HASHED = 0;

  private static final int ENTRIES_PER_LINE = 24;

  /**
   * For the mentions' text, which is seldom in the page cache. Each new mention is looked for in
   * every layer, so a false positive in a hundred had a day read most of it. This gives one in a
   * thousand.
   */
  private static final int ENTRIES_PER_LINE_OF_TEXT = 14;

  /** About twice the rate of a hashed filter. */
  private static final double MAX_FALSE_POSITIVES = 0.03;

  /** For keys that ascend, and for their groups too if the table is grouped. */
  static KeyBloomFilter of(LongList keys, Table.Kind kind) {
    boolean grouped = kind.isGrouped();
    int entries = keys.size();
    for (int i = 0; grouped && i < keys.size(); i++) {
      entries += beginsGroup(keys, i) ? 1 : 0;
    }
    int lines =
        entries / (kind == Table.Kind.TEXT ? ENTRIES_PER_LINE_OF_TEXT : ENTRIES_PER_LINE) + 1;
    long first = keys.getLong(0);
    long span = keys.getLong(keys.size() - 1) - first;
    if (lines > 1) {
      KeyBloomFilter ordered =
          new KeyBloomFilter(new long[lines * LINE_WORDS], first, span / lines + 1);
      if (ordered.addAll(keys, grouped).falsePositives(keys) <= MAX_FALSE_POSITIVES) {
        return ordered;
      }
    }
    return new KeyBloomFilter(new long[lines * LINE_WORDS], first, HASHED).addAll(keys, grouped);
  }

  static boolean inOneGroup(long key, long other) {
    return groupOf(key) == groupOf(other);
  }

  private static boolean beginsGroup(LongList keys, int i) {
    return i == 0 || !inOneGroup(keys.getLong(i), keys.getLong(i - 1));
  }

  /** What is hashed for the group of this key. It is negative, and so no key. */
  private static long groupOf(long key) {
    return ~(key >>> Table.GROUP_BITS);
  }

  private long startOfGroup(long key) {
    return Math.max(firstKey, key >>> Table.GROUP_BITS << Table.GROUP_BITS);
  }

  private KeyBloomFilter addAll(LongList keys, boolean grouped) {
    for (int i = 0; i < keys.size(); i++) {
      long key = keys.getLong(i);
      add(key, new HashedKey(key));
      if (grouped && beginsGroup(keys, i)) {
        add(startOfGroup(key), new HashedKey(groupOf(key)));
      }
    }
    return this;
  }

  private void add(long position, HashedKey entry) {
    entry.addTo(words, line(position, entry.hash));
  }

  /** The expected rate, if absent keys are spread as these are. */
  private double falsePositives(LongList keys) {
    double sum = 0;
    int samples = 0;
    for (int i = 0; i < keys.size(); i += ENTRIES_PER_LINE, samples++) {
      int line = line(keys.getLong(i), 0);
      double chance = 1;
      for (int word = 0; word < LINE_WORDS; word++) {
        chance *= Integer.bitCount((int) words[line + word]) / (double) Integer.SIZE;
        chance *= Long.bitCount(words[line + word] >>> Integer.SIZE) / (double) Integer.SIZE;
      }
      sum += chance;
    }
    return sum / samples;
  }

  /** The key must lie between the table's first and last. */
  boolean mightContain(HashedKey sought) {
    return sought.isIn(words, line(sought.key, sought.hash));
  }

  /** The same for any key of its group. */
  boolean mightContainGroupOf(long key) {
    HashedKey group = new HashedKey(groupOf(key));
    return group.isIn(words, line(startOfGroup(key), group.hash));
  }

  private int line(long position, long hash) {
    long line =
        keysPerLine == HASHED
            ? ((hash >>> 40) * (words.length / LINE_WORDS)) >>> 24
            : (position - firstKey) / keysPerLine;
    return (int) line * LINE_WORDS;
  }
}
