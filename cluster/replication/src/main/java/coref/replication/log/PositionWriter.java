package coref.replication.log;

import coref.rpc.BusyException;
import coref.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A group commit for the whole cluster: it records the positions that all gateways {@linkplain
 * PositionForwarder forward}, in one transaction at a time. Used on the event loop only.
 */
public final class PositionWriter {
  /** Between two transactions while streams compete. A lone stream never waits. */
  private static final Duration INTERVAL = Duration.ofMillis(25);

  /** That keeps a transaction far below ZooKeeper's limit of size. */
  private static final int MAX_WAITING = 4096;

  /** Where positions are kept. */
  public interface PositionStore {
    /** Applies all of the updates or none, and completes once they are on three disks. */
    CompletableFuture<?> record(List<PositionUpdate> updates);
  }

  private final PositionStore store;
  private final Scheduler scheduler;
  private final List<PositionUpdate> waiting = new ArrayList<>();
  private CompletableFuture<byte[]> nextReply = new CompletableFuture<>();

  /** Whether a transaction is under way, or its interval is not over. */
  private boolean busy;

  public PositionWriter(PositionStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Answers once the position is durable. */
  public CompletableFuture<byte[]> answer(byte[] request) {
    if (waiting.size() >= MAX_WAITING) {
      return CompletableFuture.failedFuture(new BusyException());
    }
    waiting.add(PositionUpdate.fromBytes(request));
    CompletableFuture<byte[]> reply = nextReply.copy();
    if (!busy) {
      recordWaiting();
    }
    return reply;
  }

  private void recordWaiting() {
    busy = !waiting.isEmpty();
    if (!busy) {
      return;
    }
    List<PositionUpdate> updates = List.copyOf(waiting);
    CompletableFuture<byte[]> reply = nextReply;
    waiting.clear();
    nextReply = new CompletableFuture<>();
    long began = scheduler.nanoTime();
    var unused =
        store
            .record(updates)
            .whenCompleteAsync(
                (recorded, failure) -> {
                  if (updates.size() + waiting.size() > 1) {
                    Duration left = INTERVAL.minus(scheduler.since(began));
                    scheduler.schedule(
                        left.isNegative() ? Duration.ZERO : left, this::recordWaiting);
                  } else {
                    busy = false;
                  }
                  if (failure == null) {
                    reply.complete(new byte[0]);
                  } else {
                    reply.completeExceptionally(failure);
                  }
                },
                scheduler);
  }
}
