package coref.store.worker;

import coref.store.Storage;
import coref.store.lsm.SegmentFolder;
import java.util.function.Supplier;

/**
 * What a stage finds where it runs, and cannot carry with it: the way to the log and the blobs, and
 * the node's segment files. Whoever makes a site closes its parts.
 */
public record Site(Storage storage, SegmentFolder segments) {
  /** By thread and not by process, since one JVM may run several services. */
  private static final ThreadLocal<Site> CURRENT = new ThreadLocal<>();

  /** The site of the task that this thread is running. */
  public static Site current() {
    Site site = CURRENT.get();
    if (site == null) {
      throw new IllegalStateException("this thread runs no stage: run stages through ShardTask");
    }
    return site;
  }

  public <T> T host(Supplier<T> work) {
    Site outer = CURRENT.get();
    CURRENT.set(this);
    try {
      return work.get();
    } finally {
      CURRENT.set(outer);
    }
  }
}
