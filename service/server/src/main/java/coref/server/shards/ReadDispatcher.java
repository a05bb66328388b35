package coref.server.shards;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.rpc.BusyException;
import coref.server.BoundedThreadPool;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Decides which thread does another node's read. Most reads take less time than waking a thread
 * does, so the event loop that serves other nodes, which may block on the disk, does them itself.
 * Once that takes over a third of its time, the disk is slow or the load is high, and a pool takes
 * the rest.
 */
final class ReadDispatcher {
  private static final int PART = 3;

  /** The time over which that third is reckoned. */
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** By then the read's gateway has asked the other copy, or given up. */
  private static final long STALE_NANOS = Duration.ofSeconds(1).toNanos();

  private final BoundedThreadPool pool;
  private final LongSupplier clock;

  /** When the caller's reads will have been made up for. */
  private long evenAt;

  ReadDispatcher(BoundedThreadPool pool, LongSupplier nanoClock) {
    this.pool = pool;
    this.clock = nanoClock;
    evenAt = clock.getAsLong();
  }

  /** Reads at once, unless that has taken too long of late. Always call it on the same thread. */
  CompletableFuture<byte[]> runInlineIfFast(Callable<byte[]> read) {
    long began = clock.getAsLong();
    if (evenAt - began > WINDOW_NANOS) {
      return runOnPool(read);
    }
    try {
      return completedFuture(read.call());
    } catch (Exception e) {
      return failedFuture(e);
    } finally {
      evenAt = began + Math.max(evenAt - began, 0) + PART * (clock.getAsLong() - began);
    }
  }

  /** A read that has waited too long for a thread is refused, and not done. */
  private CompletableFuture<byte[]> runOnPool(Callable<byte[]> read) {
    long asked = clock.getAsLong();
    return pool.call(
        () -> {
          if (clock.getAsLong() - asked > STALE_NANOS) {
            throw new BusyException();
          }
          return read.call();
        });
  }
}
