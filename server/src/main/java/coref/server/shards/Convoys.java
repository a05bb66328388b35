package coref.server.shards;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.server.BusyException;
import coref.server.EventLoop;
import coref.server.Gatherer;
import coref.server.Pool;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Takes reads from the event loop to a pool, and their replies back, in groups. A read takes less
 * time than waking a thread does, and replies that come back together leave in one write.
 *
 * <p>The loop waits a moment for each group, so that its replies leave in the same beat. It does
 * not read by itself, since it would then stand still with the disk. A read that has waited too
 * long for a thread is refused: its gateway has asked the other copy, or given up.
 */
final class Convoys {
  /** Larger groups would save little, and leave the pool's other threads idle. */
  private static final int MOST_READS = 32;

  private static final long PATIENCE_MILLIS = 4;

  private final EventLoop loop;
  private final Pool pool;
  private final Duration longestWait;
  private final Gatherer<Read> waiting;

  /**
   * How many groups the loop has stopped waiting for. It waits for no other until they are back.
   */
  private int late;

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

    void end(Throwable refusal) {
      if (bytes != null) {
        reply.complete(bytes);
      } else {
        reply.completeExceptionally(failure == null ? refusal : failure);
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
    var sent = new IdentityHashMap<List<Read>, CompletableFuture<Void>>();
    for (int first = 0; first < reads.size(); first += MOST_READS) {
      List<Read> convoy = reads.subList(first, Math.min(reads.size(), first + MOST_READS));
      sent.put(
          convoy,
          pool.call(
              () -> {
                convoy.forEach(Read::run);
                return null;
              }));
    }
    sent.forEach(this::await);
  }

  private void await(List<Read> convoy, CompletableFuture<Void> done) {
    try {
      done.get(late == 0 ? PATIENCE_MILLIS : 0, MILLISECONDS);
      convoy.forEach(read -> read.end(null));
    } catch (ExecutionException | TimeoutException | InterruptedException notBack) {
      late++;
      var unused =
          done.whenCompleteAsync(
              (nothing, refusal) -> {
                late--;
                convoy.forEach(read -> read.end(refusal));
              },
              loop);
    }
  }
}
