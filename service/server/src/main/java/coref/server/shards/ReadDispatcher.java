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
 * Decides which thread does another node's read. Any read may wait for the disk, and the event loop
 * that takes it also takes the calls for a relay and a log writer. So one that comes alone goes to
 * a pool. Those that come in a batch take less time than waking a thread does, so the loop does
 * them itself, and their replies share a packet. Once that takes over a third of its time, the disk
 * is slow or the load is high, and the pool takes the rest.
 */
final class ReadDispatcher {
  private static final int PART = 3;

  /** The time over which that third is reckoned. */
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** A read that follows the last within this time is part of a batch. */
  private static final long BATCH_GAP_NANOS = Duration.ofMillis(1).toNanos();

  /** By then the read's gateway has asked the other copy, or given up. */
  private static final long STALE_NANOS = Duration.ofSeconds(1).toNanos();

  private final BoundedThreadPool pool;
  private final LongSupplier clock;

  /** When the caller's reads will have been made up for. */
  private long evenAt;

  private long lastReturnedAt;

  ReadDispatcher(BoundedThreadPool pool, LongSupplier nanoClock) {
    this.pool = pool;
    this.clock = nanoClock;
    evenAt = clock.getAsLong();
    lastReturnedAt = evenAt - BATCH_GAP_NANOS;
  }

  /** Always call it on the same thread. */
  CompletableFuture<byte[]> runInlineIfFast(Callable<byte[]> read) {
    long began = clock.getAsLong();
    boolean isAlone = began - lastReturnedAt >= BATCH_GAP_NANOS;
    CompletableFuture<byte[]> reply =
        isAlone || evenAt - began > WINDOW_NANOS ? runOnPool(read) : runInline(read, began);
    lastReturnedAt = clock.getAsLong();
    return reply;
  }

  private CompletableFuture<byte[]> runInline(Callable<byte[]> read, long began) {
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
