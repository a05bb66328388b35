package coref.store.worker;

import coref.store.Storage;
import coref.store.lsm.SegmentCache;
import java.util.function.Supplier;

/**
 * What a stage finds where it runs, and cannot carry with it: access to the log and the blobs, and
 * the node's segment files. Whoever creates an environment closes its parts.
 */
public record TaskEnvironment(
    Storage storage, SegmentCache segments, BlobModelStore.Source models) {
  /** By thread and not by process, since one JVM may run several services. */
  private static final ThreadLocal<TaskEnvironment> CURRENT = new ThreadLocal<>();

  /** One that reads models from the storage. */
  public TaskEnvironment(Storage storage, SegmentCache segments) {
    this(storage, segments, address -> BlobModelStore.bytesOf(storage.blobs(), address));
  }

  /** The site of the task that this thread is running. */
  public static TaskEnvironment current() {
    TaskEnvironment environment = CURRENT.get();
    if (environment == null) {
      throw new IllegalStateException("this thread runs no stage: run stages through ShardTask");
    }
    return environment;
  }

  public <T> T host(Supplier<T> work) {
    TaskEnvironment outer = CURRENT.get();
    CURRENT.set(this);
    try {
      return work.get();
    } finally {
      CURRENT.set(outer);
    }
  }
}
