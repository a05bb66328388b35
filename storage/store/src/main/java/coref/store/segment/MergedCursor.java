package coref.store.segment;

import coref.store.patch.RowPatch;
import java.util.List;

/**
 * The rows of several cursors, where the first one that has a key wins, and a patch is applied to
 * what the next says. There are about ten, so a pass over an array of their keys does as well as a
 * heap.
 */
public final class MergedCursor implements RowCursor {
  /** After every key, when compared without sign. */
  private static final long ENDED = -1;

  private final RowCursor[] cursors;
  private final long[] keys;

  /** Starts equal to every entry of {@code keys}, so that the first step moves every cursor. */
  private long key;

  private int winner;

  public MergedCursor(List<RowCursor> newestFirst) {
    cursors = newestFirst.toArray(new RowCursor[0]);
    keys = new long[cursors.length];
  }

  @Override
  public boolean next() {
    if (key == ENDED) {
      return false;
    }
    long least = ENDED;
    for (int i = 0; i < cursors.length; i++) {
      if (keys[i] == key) {
        keys[i] = cursors[i].next() ? cursors[i].key() : ENDED;
      }
      if (Long.compareUnsigned(keys[i], least) < 0) {
        least = keys[i];
        winner = i;
      }
    }
    key = least;
    return key != ENDED;
  }

  @Override
  public long key() {
    return key;
  }

  @Override
  public byte[] row() {
    byte[] patch = null;
    for (int i = winner; i < cursors.length; i++) {
      if (keys[i] == key) {
        if (!cursors[i].isPatch()) {
          return RowPatch.apply(cursors[i].row(), patch);
        }
        patch = RowPatch.compose(cursors[i].row(), patch);
      }
    }
    return patch;
  }

  @Override
  public boolean isPatch() {
    for (int i = winner; i < cursors.length; i++) {
      if (keys[i] == key && !cursors[i].isPatch()) {
        return false;
      }
    }
    return true;
  }
}
