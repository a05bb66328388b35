package coref.store.segment;

import coref.inference.stage.Table;
import java.util.List;

/**
 * The part of a segment that counts, read from the node's copy. A read that meets corruption has
 * the copy fetched again, and is repeated once. An {@link InternalError} is how the JVM reports a
 * mapped page that the disk cannot deliver.
 */
record StoredLayer(LocalCopy copy, long firstKey, long lastKey) implements Layer {
  @Override
  public List<Table> tables() {
    return copy.reader().tables();
  }

  @Override
  public long cleared() {
    return copy.reader().cleared();
  }

  @Override
  public long bytes(int table, long first, long last) {
    return copy.reader().bytes(table, first, last);
  }

  @Override
  public byte[] get(int table, long key) {
    SegmentReader reader = copy.reader();
    try {
      return reader.get(table, key);
    } catch (CorruptSegmentException | InternalError e) {
      return copy.repair(reader, e).get(table, key);
    }
  }

  @Override
  public RowCursor cursor(int table, long first, long last) {
    return new RowCursor() {
      private SegmentReader reader = copy.reader();
      private RowCursor rows = reader.cursor(table, first, last);
      private long key = first - 1;

      @Override
      public boolean next() {
        boolean more;
        try {
          more = rows.next();
        } catch (CorruptSegmentException | InternalError e) {
          reader = copy.repair(reader, e);
          rows = reader.cursor(table, key + 1, last);
          more = rows.next();
        }
        key = more ? rows.key() : key;
        return more;
      }

      @Override
      public long key() {
        return key;
      }

      @Override
      public byte[] row() {
        return rows.row();
      }
    };
  }
}
