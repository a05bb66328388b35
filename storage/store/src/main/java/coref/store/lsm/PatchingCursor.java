package coref.store.lsm;

import coref.store.segment.RowCursor;

/** The rows of a new segment, each as a patch on the layers beneath it where that pays. */
final class PatchingCursor implements RowCursor {
  private final RowCursor rows;
  private final LayerStack.PointReader beneath;
  private byte[] row;
  private boolean patch;

  PatchingCursor(RowCursor rows, LayerStack.PointReader beneath) {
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
    byte[] difference = patch ? null : beneath.patchFor(rows.key(), row);
    if (difference != null) {
      row = difference;
      patch = true;
    }
    return true;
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
