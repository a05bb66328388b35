package coref.dataflow;

import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Sorts the positions of messages by their keys. Messages with equal keys stay in the order of
 * their positions.
 */
final class MessageSorter {
  /** Few enough buckets that their ends stay in the processor's cache. */
  private static final int BUCKET_BITS = 11;

  private static final int INSERTION_SORT_THRESHOLD = 24;

  private long[] keys = new long[16];
  private long[] offsets = new long[16];
  private int size;

  /** Positions have to be added in ascending order. */
  void add(long key, long place) {
    if (size == keys.length) {
      keys = LongArrays.grow(keys, size + 1);
      offsets = LongArrays.grow(offsets, size + 1);
    }
    keys[size] = key;
    offsets[size++] = place;
  }

  int size() {
    return size;
  }

  long key(int index) {
    return keys[index];
  }

  long offset(int index) {
    return offsets[index];
  }

  void sort() {
    sort(0, size, new long[size], new long[size]);
  }

  /**
   * An MSD radix sort. Keys are hashes, so distributing them by their first differing bits sorts
   * them in two passes.
   */
  private void sort(int from, int to, long[] spareKeys, long[] sparePlaces) {
    if (to - from <= INSERTION_SORT_THRESHOLD) {
      insertionSort(from, to);
      return;
    }
    long least = Long.MAX_VALUE;
    long most = 0;
    for (int i = from; i < to; i++) {
      least = Math.min(least, keys[i]);
      most = Math.max(most, keys[i]);
    }
    if (least == most) {
      return;
    }
    int shift = Math.max(0, bits(most - least) - Math.min(BUCKET_BITS, bits(to - from)));
    int[] next = new int[(int) ((most - least) >>> shift) + 2];
    next[0] = from;
    for (int i = from; i < to; i++) {
      next[(int) ((keys[i] - least) >>> shift) + 1]++;
    }
    for (int bucket = 1; bucket < next.length; bucket++) {
      next[bucket] += next[bucket - 1];
    }
    for (int i = from; i < to; i++) {
      int at = next[(int) ((keys[i] - least) >>> shift)]++;
      spareKeys[at] = keys[i];
      sparePlaces[at] = offsets[i];
    }
    System.arraycopy(spareKeys, from, keys, from, to - from);
    System.arraycopy(sparePlaces, from, offsets, from, to - from);
    for (int bucket = 0, start = from; bucket < next.length - 1; start = next[bucket++]) {
      sort(start, next[bucket], spareKeys, sparePlaces);
    }
  }

  private void insertionSort(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      long place = offsets[i];
      int at = i;
      for (; at > from && keys[at - 1] > key; at--) {
        keys[at] = keys[at - 1];
        offsets[at] = offsets[at - 1];
      }
      keys[at] = key;
      offsets[at] = place;
    }
  }

  private static int bits(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }
}
