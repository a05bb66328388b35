package coref.query.names;

import coref.dataflow.RowReader;
import coref.dataflow.Table;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the rows of a scan from one key on, and answers later scans among them from memory. Each
 * new scan of a shard would decompress a block in each of its layers. For one thread and one table.
 */
public final class RecordedScan implements RowReader {
  private final RowReader shard;
  private final long start;
  private final LongArrayList keys = new LongArrayList();
  private final List<byte[]> rows = new ArrayList<>();

  /** It has all rows from the start to this key. */
  private long end;

  public RecordedScan(RowReader shard, long start) {
    this.shard = shard;
    this.start = start;
    this.end = start - 1;
  }

  @Override
  public byte[] get(Table table, long key) {
    return shard.get(table, key);
  }

  @Override
  public void scan(Table table, long first, long last, Visitor visitor) {
    if (first < start || first - 1 > end) {
      shard.scan(table, first, last, visitor);
      return;
    }
    int found = Arrays.binarySearch(keys.elements(), 0, keys.size(), first);
    for (int i = found < 0 ? -found - 1 : found; i < keys.size() && keys.getLong(i) <= last; i++) {
      if (!visitor.visit(keys.getLong(i), rows.get(i))) {
        return;
      }
    }
    if (last > end) {
      long from = end + 1;
      end = last;
      shard.scan(table, from, last, (key, row) -> record(key, row, visitor));
    }
  }

  private boolean record(long key, byte[] row, Visitor visitor) {
    keys.add(key);
    rows.add(row);
    boolean more = visitor.visit(key, row);
    end = more ? end : key;
    return more;
  }
}
