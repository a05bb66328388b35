package coref.store.worker;

import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.store.segment.Layer;
import coref.store.segment.LayerRow;
import coref.store.segment.RowCursor;
import java.util.List;

/**
 * A stage's writes. It has made their patches while the old rows were in the page cache, so the
 * epoch's last stage need not read those from the disk again. See journal/merges-between-days.md.
 *
 * @param patches for some of the rows, on what lay beneath the stage
 */
record StageLayer(Layer rows, Layer patches, boolean showsPatches) implements Layer {
  @Override
  public List<Table> tables() {
    return rows.tables();
  }

  @Override
  public TableSet cleared() {
    return rows.cleared();
  }

  @Override
  public long bytes(int table, long first, long last) {
    return rows.bytes(table, first, last);
  }

  @Override
  public Layer asPatches() {
    return new StageLayer(rows, patches, /* showsPatches= */ true);
  }

  @Override
  public LayerRow get(int table, long key) {
    LayerRow patch = showsPatches ? patches.get(table, key) : null;
    return patch == null ? rows.get(table, key) : patch;
  }

  @Override
  public Seeker seeker(int table) {
    return showsPatches ? Layer.super.seeker(table) : rows.seeker(table);
  }

  @Override
  public RowCursor cursor(int table, long first, long last) {
    RowCursor whole = rows.cursor(table, first, last);
    return showsPatches ? new PatchOrRowCursor(whole, patches.cursor(table, first, last)) : whole;
  }

  private static final class PatchOrRowCursor implements RowCursor {
    private final RowCursor rows;
    private final RowCursor patches;
    private boolean hasPatchesLeft;

    PatchOrRowCursor(RowCursor rows, RowCursor patches) {
      this.rows = rows;
      this.patches = patches;
      hasPatchesLeft = patches.next();
    }

    @Override
    public boolean next() {
      boolean more = rows.next();
      if (more && hasPatchesLeft && patches.key() < rows.key()) {
        hasPatchesLeft = patches.next();
      }
      return more;
    }

    @Override
    public long key() {
      return rows.key();
    }

    @Override
    public byte[] row() {
      return (isPatch() ? patches : rows).row();
    }

    @Override
    public boolean isPatch() {
      return hasPatchesLeft && patches.key() == rows.key();
    }
  }
}
