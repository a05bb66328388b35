package coref.store.lsm;

import coref.store.segment.LargeRowReader;
import coref.store.segment.RowCursor;
import coref.store.segment.RowPatch;

/** The rows of a new segment, each as a patch on the layers beneath it where that pays. */
final class PatchingCursor implements RowCursor {
  /**
   * Each step costs the row's readers one more block, so a patch has to save this much for each
   * step that the row then has. Small rows are thus soon written whole again, and large ones
   * seldom.
   */
  private static final int MIN_SAVING = 24;

  private static final int MAX_STEPS = 7;

  private final RowCursor rows;
  private final LayerStack.PointReader beneath;
  private final boolean skipsWholeRows;
  private byte[] row;
  private boolean patch;

  PatchingCursor(RowCursor rows, LayerStack.PointReader beneath, boolean skipsWholeRows) {
    this.skipsWholeRows = skipsWholeRows;
    this.rows = rows;
    this.beneath = beneath;
  }

  @Override
  public boolean next() {
    while (rows.next()) {
      row = rows.row();
      patch = rows.isPatch();
      if (!patch && row.length > MIN_SAVING && row.length < LargeRowReader.MIN_BYTES) {
        tryPatch(beneath.assemble(rows.key()));
      }
      if (patch || !skipsWholeRows) {
        return true;
      }
    }
    return false;
  }

  private void tryPatch(LayerStack.AssembledRow old) {
    if (old == null || old.row().length >= LargeRowReader.MIN_BYTES) {
      return;
    }
    int steps = RowPatch.steps(old.patch()) + 1;
    if (steps <= MAX_STEPS && row.length > steps * MIN_SAVING) {
      byte[] difference = RowPatch.diff(old.row(), row);
      patch = row.length - difference.length >= Math.max(steps * MIN_SAVING, row.length / 3);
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
