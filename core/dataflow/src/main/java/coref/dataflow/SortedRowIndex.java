package coref.dataflow;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * The location of each row of a table, by key. Stages read and write by ascending key, so in sorted
 * arrays the next key is a few steps from the last, where a hash table would miss the cache. New
 * keys that come out of order wait in a small hash table.
 */
final class SortedRowIndex {
  static final long NONE = -1;

  private long[] keys = new long[8];
  private long[] locations = new long[8];
  private int size;
  private final Long2LongOpenHashMap unsorted = new Long2LongOpenHashMap(0);

  /** Where the last search ended. Only a hint. */
  private int cursor;

  /** Takes a key and its location, and says whether to go on. */
  interface Visitor {
    boolean visit(long key, long place);
  }

  SortedRowIndex() {
    unsorted.defaultReturnValue(NONE);
  }

  /** The number of keys, including some whose rows were deleted. */
  int size() {
    return size + unsorted.size();
  }

  long get(long key) {
    int at = ceiling(key);
    return at < size && keys[at] == key
        ? locations[at]
        : unsorted.isEmpty() ? NONE : unsorted.get(key);
  }

  /** Returns the former location. Either may be {@link #NONE}. */
  long put(long key, long place) {
    int at = ceiling(key);
    if (at == size) {
      reserve(1);
      keys[size] = key;
      locations[size++] = NONE;
    } else if (keys[at] != key) {
      long former = unsorted.put(key, place);
      if (unsorted.size() > 256 + size / 2) {
        mergeUnsorted();
      }
      return former;
    }
    long former = locations[at];
    locations[at] = place;
    return former;
  }

  void scan(long first, long last, Visitor visitor) {
    mergeUnsorted();
    for (int at = ceiling(first); at < size && keys[at] <= last; at++) {
      if (locations[at] != NONE && !visitor.visit(keys[at], locations[at])) {
        return;
      }
    }
  }

  void replaceAll(LongUnaryOperator newPlace) {
    mergeUnsorted();
    for (int at = 0; at < size; at++) {
      locations[at] = locations[at] == NONE ? NONE : newPlace.applyAsLong(locations[at]);
    }
  }

  /** The position of the first key that is not below this one. */
  private int ceiling(long key) {
    if (size == 0 || key > keys[size - 1]) {
      return size;
    }
    int low = cursor;
    int high = low;
    for (int step = 1; low > 0 && keys[low - 1] >= key; step *= 8) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    for (int step = 1; keys[high] < key; step *= 4) {
      low = high + 1;
      high = Math.min(size - 1, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keys[middle] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    cursor = low;
    return low;
  }

  /** Merges from the highest key down. Every unsorted key is below the last of the sorted keys. */
  private void mergeUnsorted() {
    if (unsorted.isEmpty()) {
      return;
    }
    long[] more = unsorted.keySet().toLongArray();
    LongArrays.radixSort(more);
    reserve(more.length);
    for (int next = more.length - 1, from = size - 1; next >= 0; next--) {
      for (; from >= 0 && keys[from] > more[next]; from--) {
        keys[from + next + 1] = keys[from];
        locations[from + next + 1] = locations[from];
      }
      keys[from + next + 1] = more[next];
      locations[from + next + 1] = unsorted.get(more[next]);
    }
    size += more.length;
    unsorted.clear();
    unsorted.trim();
  }

  private void reserve(int more) {
    if (size + more > keys.length) {
      keys = Arrays.copyOf(keys, size + Math.max(more, size / 2));
      locations = Arrays.copyOf(locations, keys.length);
    }
  }
}
