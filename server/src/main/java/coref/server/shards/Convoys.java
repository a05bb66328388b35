package coref.server.shards;

import coref.server.BusyException;
import coref.server.EventLoop;
import coref.server.Gatherer;
import coref.server.Pool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;

/**
 * Takes reads from the event loop to a pool, and their replies back, in groups. A read takes less
 * time than waking a thread does, and replies that come back together leave in one write.
 *
 * <p>The loop does not read by itself, since it would then stand still with the disk. A read that
 * has waited too long for a thread is refused: its gateway has asked the other copy, or given up.
 */
final class Convoys {
  /** Larger groups would save little, and leave the pool's other threads idle. */
  private static final int MOST_READS = 32;

  private final EventLoop loop;
  private final Pool pool;
  private final Duration longestWait;
  private final Gatherer<Read> waiting;

  private final class Read {
    final Callable<byte[]> work;
    final CompletableFuture<byte[]> reply = new CompletableFuture<>();
    final long due = System.nanoTime() + longestWait.toNanos();
    byte[] bytes;
    Throwable failure;

    Read(Callable<byte[]> work) {
      this.work = work;
    }

    void run() {
      try {
        if (System.nanoTime() - due > 0) {
          throw new BusyException();
        }
        bytes = work.call();
      } catch (Throwable e) {
        failure = e;
      }
    }

    void end() {
      if (failure == null) {
        reply.complete(bytes);
      } else {
        reply.completeExceptionally(failure);
      }
    }
  }

  Convoys(EventLoop loop, Pool pool, Duration longestWait) {
    this.longestWait = longestWait;
    this.loop = loop;
    this.pool = pool;
    this.waiting = new Gatherer<>(loop, this::divide);
  }

  /** Completes on the event loop. A read that fails does not fail those that it travels with. */
  CompletableFuture<byte[]> call(Callable<byte[]> work) {
    Read read = new Read(work);
    waiting.add(read);
    return read.reply;
  }

  private void divide(List<Read> reads) {
    for (int first = 0; first < reads.size(); first += MOST_READS) {
      List<Read> convoy = reads.subList(first, Math.min(reads.size(), first + MOST_READS));
      try {
        pool.execute(
            () -> {
              convoy.forEach(Read::run);
              loop.execute(() -> convoy.forEach(Read::end));
            });
      } catch (RejectedExecutionException full) {
        convoy.forEach(read -> read.reply.completeExceptionally(new BusyException()));
      }
    }
  }
}
