package coref.store.worker;

import coref.dataflow.RowChunks;
import coref.dataflow.Table;
import coref.store.segment.Layer;
import coref.store.segment.RowCursor;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;

/**
 * The rows and tombstones that the running stage has written to one table. Most stages go through
 * their keys in ascending order, and then it is a plain list.
 */
final class MemTable {
  private static final long TOMBSTONE = -1;

  /** What a row takes in the lists, besides its own bytes. */
  private static final int LIST_BYTES = 24;

  /** What it takes on top of that once the rows are out of order, to be found and sorted. */
  private static final int INDEX_BYTES = 16;

  private final Table table;
  private final LongArrayList keys = new LongArrayList();
  private final RowChunks chunks = new RowChunks();
  private final LongArrayList rows = new LongArrayList();
  private long rowBytes;

  /** Each key's place in the lists, kept only once they are out of order. */
  private Long2IntOpenHashMap positions;

  /** Kept only from the first scan on: most stages never scan what they write. */
  private LongSortedSet order;

  MemTable(Table table) {
    this.table = table;
  }

  Table table() {
    return table;
  }

  /** The memory that it takes besides the rows' own bytes. */
  long overheadBytes() {
    return (long) keys.size() * (LIST_BYTES + (positions == null ? 0 : INDEX_BYTES));
  }

  /** A little more than it takes in a segment, with its keys, index and filter. */
  long bytesInSegment() {
    return rowBytes + rowBytes / 32 + 12L * keys.size() + 128;
  }

  void put(long key, byte[] row) {
    rowBytes += row.length;
    int place = positionOf(key);
    if (place >= 0) {
      long replaced = rows.set(place, store(row));
      rowBytes -= replaced == TOMBSTONE ? 0 : chunks.length(replaced);
      return;
    }
    if (positions == null && !isPastTheEnd(key)) {
      positions = new Long2IntOpenHashMap(keys.size());
      positions.defaultReturnValue(-1);
      for (int i = 0; i < keys.size(); i++) {
        positions.put(keys.getLong(i), i);
      }
    }
    if (positions != null) {
      positions.put(key, keys.size());
    }
    if (order != null) {
      order.add(key);
    }
    keys.add(key);
    rows.add(store(row));
  }

  byte[] get(long key) {
    int place = positionOf(key);
    return place < 0 ? null : read(rows.getLong(place));
  }

  private long store(byte[] row) {
    return Layer.isTombstone(row) ? TOMBSTONE : chunks.append(row);
  }

  private byte[] read(long location) {
    return location == TOMBSTONE ? Layer.TOMBSTONE : chunks.read(location);
  }

  /** Negative if it has none. */
  private int positionOf(long key) {
    if (positions != null) {
      return positions.get(key);
    }
    return isPastTheEnd(key) ? -1 : Arrays.binarySearch(keys.elements(), 0, keys.size(), key);
  }

  private boolean isPastTheEnd(long key) {
    return keys.isEmpty() || key > keys.getLong(keys.size() - 1);
  }

  RowCursor cursor(long first, long last) {
    if (order == null) {
      order = new LongAVLTreeSet(keys);
    }
    LongIterator wanted = order.iterator(Math.max(0, first) - 1);
    return new RowCursor() {
      private long key;

      @Override
      public boolean next() {
        if (!wanted.hasNext()) {
          return false;
        }
        key = wanted.nextLong();
        return key <= last;
      }

      @Override
      public long key() {
        return key;
      }

      @Override
      public byte[] row() {
        return get(key);
      }
    };
  }

  RowCursor all(boolean withTombstones) {
    int size = keys.size();
    long[] sorted = positions == null ? keys.elements() : keys.toLongArray();
    long[] locations = positions == null ? rows.elements() : rows.toLongArray();
    if (positions != null) {
      LongArrays.radixSort(sorted, locations);
    }
    return new RowCursor() {
      private int at = -1;

      @Override
      public boolean next() {
        do {
          at++;
        } while (at < size && !withTombstones && locations[at] == TOMBSTONE);
        return at < size;
      }

      @Override
      public long key() {
        return sorted[at];
      }

      @Override
      public byte[] row() {
        return read(locations[at]);
      }
    };
  }
}
