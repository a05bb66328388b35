package coref.store.compaction;

import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Table;
import coref.store.lsm.LayerStack;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.segment.Layer;
import coref.store.segment.LayerRow;
import coref.store.segment.RowCursor;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Rewrites a shard's record, without its lost segments if it has any. Each key gets the newest row
 * that is left, which may be one that a lost segment had replaced or deleted. A patch is left out
 * unless the row that it applies to is known, since a lost segment may have held that row.
 */
public final class SurvivingRowRewriter {
  private static final int FILES = 16;

  private SurvivingRowRewriter() {}

  /** A segment's place in the stack. Its layer is null if it is lost. */
  private record StackEntry(Segment segment, Layer layer) {}

  /**
   * Returns the segments that stand for those of the record, which are given oldest first. They
   * hold no replaced or deleted row, and their dictionaries are made of their own rows.
   *
   * @param omitted tables that are left out
   */
  public static List<Segment> rewrite(
      List<Segment> record,
      Set<Long> lost,
      Set<Table> omitted,
      SegmentCache folder,
      long epoch,
      Sharding sharding,
      int shard)
      throws IOException {
    List<Segment> left = record.stream().filter(it -> !lost.contains(it.blob())).toList();
    try (ShardView view = folder.open(left)) {
      Iterator<Layer> opened = view.layers().iterator();
      List<StackEntry> beneath = new ArrayList<>();
      List<Layer> layers = new ArrayList<>();
      for (Segment segment : record) {
        Layer layer = lost.contains(segment.blob()) ? null : opened.next();
        if (layer != null) {
          layers.add(new WithoutOrphanPatches(layer, List.copyOf(beneath), omitted));
        }
        beneath.add(0, new StackEntry(segment, layer));
      }
      LayerStack rows = new LayerStack(layers);
      List<Segment> written = new ArrayList<>();
      for (KeySlice slice : KeySlice.of(sharding, shard).split(FILES)) {
        folder
            .write(
                epoch,
                shard,
                TableFamily.RECORD,
                slice.first(),
                slice.last(),
                writer -> rows.mergeInto(writer, slice.first(), slice.last(), List.of()))
            .ifPresent(written::add);
      }
      return written;
    }
  }

  /** {@code beneath} is newest first. */
  private record WithoutOrphanPatches(Layer layer, List<StackEntry> beneath, Set<Table> omitted)
      implements Layer {
    private boolean isOrphan(int table, long key, LayerRow row) {
      if (!row.isPatch()) {
        return false;
      }
      for (StackEntry entry : beneath) {
        if (entry.segment.firstKey() <= key && key <= entry.segment.lastKey()) {
          if (entry.layer == null) {
            return true;
          }
          LayerRow older = entry.layer.get(table, key);
          if (older != null && !older.isPatch()) {
            return false;
          }
        }
      }
      return true;
    }

    @Override
    public LayerRow get(int table, long key) {
      LayerRow row = layer.get(table, key);
      return row == null || isOrphan(table, key, row) ? null : row;
    }

    @Override
    public RowCursor cursor(int table, long first, long last) {
      RowCursor rows = layer.cursor(table, first, last);
      return new RowCursor() {
        @Override
        public boolean next() {
          while (rows.next()) {
            if (!isOrphan(table, rows.key(), rows)) {
              return true;
            }
          }
          return false;
        }

        @Override
        public long key() {
          return rows.key();
        }

        @Override
        public byte[] row() {
          return rows.row();
        }

        @Override
        public boolean isPatch() {
          return rows.isPatch();
        }
      };
    }

    @Override
    public long firstKey() {
      return layer.firstKey();
    }

    @Override
    public long lastKey() {
      return layer.lastKey();
    }

    @Override
    public List<Table> tables() {
      return layer.tables().stream().filter(table -> !omitted.contains(table)).toList();
    }

    @Override
    public long cleared() {
      return layer.cleared();
    }

    @Override
    public long bytes(int table, long first, long last) {
      return layer.bytes(table, first, last);
    }
  }
}
