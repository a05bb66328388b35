package coref.query.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the requests of many questions in batches, one batch at a time. What is asked while one is
 * under way goes into the next. Requests that leave together share their packets and the wake-ups
 * of threads, which cost more than the reads. Thread-safe.
 */
public final class BatchingTransport implements ShardTransport {
  /** Bounds the replies that arrive at once, and how long other queries wait behind them. */
  private static final int MAX_BATCH = 256;

  private record Request(long epoch, int shard, byte[] bytes, CompletableFuture<byte[]> reply) {}

  private final ShardTransport transport;
  private final Queue<Request> waiting = new ArrayDeque<>();
  private int unanswered;

  public BatchingTransport(ShardTransport transport) {
    this.transport = transport;
  }

  @Override
  public CompletableFuture<byte[]> send(long epoch, int shard, byte[] request) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    synchronized (this) {
      waiting.add(new Request(epoch, shard, request, reply));
    }
    nextBatch(0).forEach(this::forward);
    return reply;
  }

  /** Empty while a batch is under way. */
  private synchronized List<Request> nextBatch(int answered) {
    unanswered -= answered;
    if (unanswered > 0) {
      return List.of();
    }
    List<Request> batch = new ArrayList<>();
    while (batch.size() < MAX_BATCH && !waiting.isEmpty()) {
      batch.add(waiting.remove());
    }
    unanswered = batch.size();
    return batch;
  }

  private void forward(Request request) {
    var unused =
        completedFuture(request)
            .thenCompose(it -> transport.send(it.epoch, it.shard, it.bytes))
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    request.reply.complete(reply);
                  } else {
                    request.reply.completeExceptionally(failure);
                  }
                  nextBatch(1).forEach(this::forward);
                });
  }
}
