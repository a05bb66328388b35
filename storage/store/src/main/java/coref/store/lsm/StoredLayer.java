package coref.store.lsm;

import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.dataflow.codec.ChunkReader;
import coref.store.segment.CorruptSegmentException;
import coref.store.segment.HashedKey;
import coref.store.segment.Layer;
import coref.store.segment.LayerRow;
import coref.store.segment.RowCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The part of a segment that counts, read from the node's copy. A read that meets corruption has
 * the copy fetched again, and is repeated.
 */
record StoredLayer(LocalSegment copy, long firstKey, long lastKey) implements Layer {
  @Override
  public List<Table> tables() {
    return copy.reader().tables();
  }

  @Override
  public TableSet cleared() {
    return copy.reader().cleared();
  }

  @Override
  public Optional<byte[]> trainedDictionary(int table) {
    return copy.reader().trainedDictionary(table);
  }

  @Override
  public Optional<FileRange> rangeOf(int table) {
    return copy.reader().rangeIn(copy.path(), table);
  }

  @Override
  public long bytes(int table, long first, long last) {
    return copy.read(reader -> reader.bytes(table, first, last));
  }

  @Override
  public LayerRow get(int table, long key) {
    return copy.read(reader -> reader.get(table, key));
  }

  @Override
  public Seeker seeker(int table) {
    return new Seeker() {
      private Seeker rows = open();

      private Seeker open() {
        return copy.read(reader -> reader.seeker(table));
      }

      @Override
      public LayerRow get(HashedKey sought) {
        try {
          return rows.get(sought);
        } catch (CorruptSegmentException e) {
          rows = open();
          return StoredLayer.this.get(table, sought.key);
        }
      }
    };
  }

  @Override
  public <T> T parseIfLarge(int table, long key, Function<ChunkReader, T> parser) {
    return copy.read(reader -> reader.parseIfLarge(table, key, parser));
  }

  @Override
  public RowCursor cursor(int table, long first, long last) {
    return new RowCursor() {
      /** Null before the first step, and after one that failed. */
      private RowCursor rows;

      private long key = first - 1;

      @Override
      public boolean next() {
        if (key >= last) {
          return false;
        }
        if (rows == null) {
          return stepAfresh();
        }
        try {
          return step(rows);
        } catch (CorruptSegmentException e) {
          return stepAfresh();
        }
      }

      private boolean stepAfresh() {
        return copy.read(reader -> step(reader.cursor(table, key + 1, last)));
      }

      private boolean step(RowCursor stepping) {
        rows = null;
        boolean more = stepping.next();
        rows = stepping;
        key = more ? rows.key() : key;
        return more;
      }

      @Override
      public long key() {
        return key;
      }

      @Override
      public byte[] row() {
        try {
          return rows.row();
        } catch (CorruptSegmentException e) {
          return readAgain(RowCursor::row);
        }
      }

      @Override
      public boolean isPatch() {
        try {
          return rows.isPatch();
        } catch (CorruptSegmentException e) {
          return readAgain(RowCursor::isPatch);
        }
      }

      /** A large row is read only when it is asked for. */
      private <T> T readAgain(Function<RowCursor, T> part) {
        return copy.read(
            reader -> {
              RowCursor again = reader.cursor(table, key, last);
              again.next();
              rows = again;
              return part.apply(again);
            });
      }
    };
  }
}
