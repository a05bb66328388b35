package coref.inference.hierarchy;

import coref.inference.rows.Ids;
import coref.inference.rows.Members.Page;
import coref.model.Summary;
import java.util.List;

/**
 * The least that the sampler moves: one mention, or a sealed sub-entity. The mentions of a sealed
 * sub-entity move as one and travel as one summary, while their handles stay behind on pages.
 *
 * @param entity where it is assigned, or {@link Ids#NONE} if nowhere yet
 * @param handle of the mention, or {@link Ids#NONE} if sealed
 * @param pages where a sealed sub-entity's mentions are listed
 * @param fresh how many of its mentions no snapshot has shown yet
 */
public record Part(
    long entity, long handle, List<Page> pages, Summary summary, long[] keys, long fresh) {

  /** A mention that has just come. */
  public static Part arrival(long handle, Summary summary) {
    return mention(Ids.NONE, handle, summary, 1);
  }

  public static Part mention(long entity, long handle, Summary summary, long fresh) {
    return new Part(entity, handle, List.of(), summary, summary.keys(), fresh);
  }

  public static Part sealed(
      long entity, List<Page> pages, Summary summary, long[] keys, long fresh) {
    return new Part(entity, Ids.NONE, pages, summary, keys, fresh);
  }

  public boolean isSealed() {
    return handle == Ids.NONE;
  }

  /** How many mentions. Counted from the pages, since a sealed summary may be taken over. */
  public long size() {
    long size = isSealed() ? 0 : 1;
    for (int i = 0; i < pages.size(); i++) {
      size += pages.get(i).size();
    }
    return size;
  }

  public boolean holds(long key) {
    for (long held : keys) {
      if (held == key) {
        return true;
      }
    }
    return false;
  }
}
