package coref.server.shards;

import coref.rpc.BusyException;
import coref.server.BoundedThreadPool;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Hands other nodes' reads to a pool. Any of them may wait for the disk, and the event loop that
 * takes them also takes the calls for a relay, a log writer and the other shards.
 */
final class ReadDispatcher {
  /** By then the read's gateway has asked the other copy, or given up. */
  private static final long STALE_NANOS = Duration.ofSeconds(1).toNanos();

  private final BoundedThreadPool pool;
  private final LongSupplier clock;

  ReadDispatcher(BoundedThreadPool pool, LongSupplier nanoClock) {
    this.pool = pool;
    this.clock = nanoClock;
  }

  /** A read that has waited too long for a thread is refused, and not done. */
  CompletableFuture<byte[]> run(Callable<byte[]> read) {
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
