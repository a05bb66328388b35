package coref.store.segment;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Has a file read from end to end once lookups keep finding it out of the page cache.
 *
 * <p>Keys are hashes, so lookups would bring in all of its pages anyway, each with a request of its
 * own to the disk. That takes several times the CPU of one pass, and a cold server cannot keep up.
 * By the time of the pass, the misses have cost about as much as it does, so a needless one at most
 * doubles the cost.
 */
final class Warming {
  /** A read from the page cache takes a few microseconds. */
  static final long SLOW_NANOS = 50_000;

  static final int BYTES_PER_MISS = 128 << 10;

  static final Executor BACKGROUND =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "segment-warmer");
            thread.setDaemon(true);
            return thread;
          });

  private final long missesPerPass;
  private final Runnable pass;
  private final Executor executor;
  private final AtomicInteger misses = new AtomicInteger();

  Warming(long fileBytes, Runnable pass, Executor executor) {
    this.executor = executor;
    this.missesPerPass = fileBytes / BYTES_PER_MISS + 1;
    this.pass = pass;
  }

  void lookupTook(long nanos) {
    if (nanos >= SLOW_NANOS && misses.incrementAndGet() == missesPerPass) {
      executor.execute(
          () -> {
            pass.run();
            misses.set(0);
          });
    }
  }
}
