package coref.server.shards;

import coref.server.EventLoop;
import coref.server.Gatherer;
import coref.server.Pool;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Takes reads from the event loop to a pool, and their replies back, in groups. A read takes less
 * time than waking a thread does, and replies that come back together leave in one write.
 */
final class Convoys {
  /** Larger groups would save little, and leave the pool's other threads idle. */
  private static final int MOST_READS = 32;

  private final EventLoop loop;
  private final Pool pool;
  private final Gatherer<Read> waiting;

  private static final class Read {
    final Callable<byte[]> work;
    final CompletableFuture<byte[]> reply = new CompletableFuture<>();
    byte[] bytes;
    Throwable failure;

    Read(Callable<byte[]> work) {
      this.work = work;
    }

    void run() {
      try {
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

  Convoys(EventLoop loop, Pool pool) {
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
      send(reads.subList(first, Math.min(reads.size(), first + MOST_READS)));
    }
  }

  private void send(List<Read> convoy) {
    var unused =
        pool.call(
                () -> {
                  convoy.forEach(Read::run);
                  return convoy;
                })
            .whenCompleteAsync((done, refusal) -> convoy.forEach(read -> read.end(refusal)), loop);
  }
}
