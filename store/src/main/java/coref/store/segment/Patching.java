package coref.store.segment;

import coref.inference.stage.Table;

/** The rows of a new segment, each as a patch on the layers beneath it where that pays. */
final class Patching implements RowCursor {
  /** A patch costs each reader of the row one more block, so it has to save this much. */
  private static final int LEAST_SAVING = 48;

  /** No row is spread over more blocks than this. */
  private static final int MOST_PIECES = 3;

  private final Table table;
  private final RowCursor rows;
  private final LayerStack beneath;
  private byte[] row;
  private boolean patch;

  Patching(Table table, RowCursor rows, LayerStack beneath) {
    this.table = table;
    this.rows = rows;
    this.beneath = beneath;
  }

  @Override
  public boolean next() {
    if (!rows.next()) {
      return false;
    }
    row = rows.row();
    patch = rows.isPatch();
    if (!patch && row.length > LEAST_SAVING && row.length < LargeRow.MIN_BYTES) {
      tryPatch(beneath.assemble(table, rows.key()));
    }
    return true;
  }

  private void tryPatch(LayerStack.Assembled old) {
    if (old != null && old.pieces() < MOST_PIECES && old.row().length < LargeRow.MIN_BYTES) {
      byte[] difference = Patch.between(old.row(), row);
      patch = row.length - difference.length >= Math.max(LEAST_SAVING, row.length / 3);
      row = patch ? difference : row;
    }
  }

  @Override
  public long key() {
    return rows.key();
  }

  @Override
  public byte[] row() {
    return row;
  }

  @Override
  public boolean isPatch() {
    return patch;
  }
}
