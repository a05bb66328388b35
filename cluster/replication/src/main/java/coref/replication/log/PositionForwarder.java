package coref.replication.log;

import coref.rpc.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Offers a gateway's positions to the cluster's {@link PositionWriter}. No promise rests on that
 * writer: if it is slow or fails, the gateway records the same update itself. See
 * journal/one-commit-for-all-streams.md.
 */
public final class PositionForwarder {
  /** Four times this is still well below an append's deadline, for the gateway's own try. */
  static final Duration TIMEOUT = Duration.ofMillis(750);

  /** After a failure, so that few appends wait for a silent writer. */
  private static final Duration BACKOFF = Duration.ofSeconds(10);

  private final Supplier<Optional<String>> writer;
  private final LogForwarder.WriterClient client;
  private final Scheduler scheduler;
  private final Duration timeout;
  private volatile long resumeNanos;

  /**
   * @param writer gives the cluster's writer, if it has one now. Gateways need not agree on it
   * @param timeoutFactor the cluster's. A writer of hundreds of streams is slower, and if their
   *     gateways give up on it, each costs the voters a transaction
   */
  public PositionForwarder(
      Supplier<Optional<String>> writer,
      LogForwarder.WriterClient client,
      Scheduler scheduler,
      int timeoutFactor) {
    this.timeout = TIMEOUT.multipliedBy(timeoutFactor);
    this.writer = writer;
    this.client = client;
    this.scheduler = scheduler;
    resumeNanos = scheduler.nanoTime();
  }

  /** Completes with true once the position is durable, or with false if that is unknown. */
  public CompletableFuture<Boolean> offer(PositionUpdate update) {
    Optional<String> to = scheduler.nanoTime() - resumeNanos < 0 ? Optional.empty() : writer.get();
    if (to.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> recorded =
        client.call(to.get(), update.toBytes()).thenApply(reply -> true);
    scheduler.schedule(timeout, () -> recorded.completeExceptionally(new TimeoutException()));
    return recorded.exceptionally(
        failure -> {
          resumeNanos = scheduler.nanoTime() + BACKOFF.toNanos();
          return false;
        });
  }
}
