package coref.inference.hierarchy;

import coref.inference.rows.Ids;
import coref.inference.rows.Members.Page;
import coref.model.Summary;
import java.util.List;

/**
 * The least that the sampler moves: one mention, or a sealed sub-entity. The mentions of a sealed
 * sub-entity move as one and travel as one summary, while their handles stay behind on pages.
 */
public final class Part {
  private final long entity;
  private final long handle;
  private final List<Page> pages;
  private final Summary summary;
  private final long fresh;

  /** A mention's keys are derived on first use: most parts are read only to be added up. */
  private long[] keys;

  private Part(
      long entity, long handle, List<Page> pages, Summary summary, long[] keys, long fresh) {
    this.entity = entity;
    this.handle = handle;
    this.pages = pages;
    this.summary = summary;
    this.keys = keys;
    this.fresh = fresh;
  }

  /** A mention that has just come. */
  public static Part arrival(long handle, Summary summary) {
    return mention(Ids.NONE, handle, summary, 1);
  }

  public static Part mention(long entity, long handle, Summary summary, long fresh) {
    return new Part(entity, handle, List.of(), summary, null, fresh);
  }

  public static Part sealed(
      long entity, List<Page> pages, Summary summary, long[] keys, long fresh) {
    return new Part(entity, Ids.NONE, pages, summary, keys, fresh);
  }

  /** Where it is assigned, or {@link Ids#NONE} if nowhere yet. */
  public long entity() {
    return entity;
  }

  /** Of the mention, or {@link Ids#NONE} if sealed. */
  public long handle() {
    return handle;
  }

  /** Where a sealed sub-entity's mentions are listed. */
  public List<Page> pages() {
    return pages;
  }

  public Summary summary() {
    return summary;
  }

  /** How many of its mentions no snapshot has shown yet. */
  public long fresh() {
    return fresh;
  }

  public long[] keys() {
    if (keys == null) {
      keys = summary.keys();
    }
    return keys;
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
    for (long held : keys()) {
      if (held == key) {
        return true;
      }
    }
    return false;
  }
}
