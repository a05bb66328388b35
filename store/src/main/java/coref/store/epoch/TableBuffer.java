package coref.store.epoch;

import coref.inference.stage.Table;
import coref.store.segment.RowCursor;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/** The rows and tombstones that the running stage has written to one table. */
final class TableBuffer {
  private final Table table;
  private final Long2ObjectOpenHashMap<byte[]> rows = new Long2ObjectOpenHashMap<>();

  /** Kept only from the first scan on: most stages never scan what they write. */
  private LongSortedSet order;

  TableBuffer(Table table) {
    this.table = table;
  }

  Table table() {
    return table;
  }

  void put(long key, byte[] row) {
    if (rows.put(key, row) == null && order != null) {
      order.add(key);
    }
  }

  byte[] get(long key) {
    return rows.get(key);
  }

  RowCursor cursor(long first, long last) {
    if (order == null) {
      order = new LongAVLTreeSet(rows.keySet());
    }
    return cursor(order.iterator(Math.max(0, first) - 1), last);
  }

  private RowCursor cursor(LongIterator keys, long last) {
    return new RowCursor() {
      private long key;

      @Override
      public boolean next() {
        if (!keys.hasNext()) {
          return false;
        }
        key = keys.nextLong();
        return key <= last;
      }

      @Override
      public long key() {
        return key;
      }

      @Override
      public byte[] row() {
        return rows.get(key);
      }
    };
  }

  RowCursor all() {
    long[] keys = rows.keySet().toLongArray();
    LongArrays.radixSort(keys);
    return cursor(LongIterators.wrap(keys), Long.MAX_VALUE);
  }
}
