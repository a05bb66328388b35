package coref.store.segment;

import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** The wanted rows of one cursor after another. Each has higher keys than the one before. */
public final class FilteredCursor implements RowCursor {
  private final Iterator<RowCursor> cursors;
  private final Predicate<RowCursor> wanted;
  private RowCursor rows = new MergedCursor(List.of());

  public FilteredCursor(Iterator<RowCursor> cursors, Predicate<RowCursor> wanted) {
    this.cursors = cursors;
    this.wanted = wanted;
  }

  @Override
  public boolean next() {
    do {
      while (!rows.next()) {
        if (!cursors.hasNext()) {
          return false;
        }
        rows = cursors.next();
      }
    } while (!wanted.test(rows));
    return true;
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
}
