package coref.cluster.spark;

import coref.cluster.node.Niceness;
import coref.store.DiskReserve;
import coref.store.epoch.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/** What a task finds in the executor that it runs in. */
record Worker(
    String node,
    Site site,
    WritesCache writes,
    StallGuard stallGuard,
    Path folder,
    AtomicBoolean warm) {
  /** Spark gives a task no other way to reach its process. */
  private static volatile Worker instance;

  static void install(String node, Site site, Path folder) {
    WritesCache writes = new WritesCache(Runtime.getRuntime().maxMemory() / 4);
    instance = new Worker(node, site, writes, new StallGuard(), folder, new AtomicBoolean());
  }

  static Worker ofThisProcess() {
    return instance;
  }

  /**
   * Begins a task by dropping earlier epochs' writes. After a large one the heap shrinks, which
   * takes a collection.
   */
  void leaveEpochsBefore(int stage) {
    long freed = writes.dropBefore(stage);
    boolean hasServedAnEpoch = freed > 0;
    if (hasServedAnEpoch && warm.compareAndSet(false, true)) {
      Niceness.EXECUTOR.assume();
    }
    if (freed > Runtime.getRuntime().maxMemory() / 16) {
      System.gc();
    }
  }

  /** Fails the task if its output would not fit on the disk. */
  void requireRoom(long bytes) {
    try {
      DiskReserve.require(folder, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
