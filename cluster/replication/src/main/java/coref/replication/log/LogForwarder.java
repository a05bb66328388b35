package coref.replication.log;

import coref.rpc.Scheduler;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * A gateway's end of the log. It hands an occasional small request to one of a few {@link
 * LogWriter}s, and writes all else to its own stream.
 *
 * <p>Either way an append completes only once some stream durably has it, so no promise rests on
 * the writers. If one is slow, full or gone, the gateway writes the mentions itself. They may then
 * be in the log twice, which is harmless: admitting a mention again changes nothing. See
 * journal/log-writers.md.
 */
public final class LogForwarder implements IngestLog.Appender {
  private static final int MAX_FORWARDED_BYTES = 16 << 10;

  /** A client that sends each request after the last must not wait for a writer's interval. */
  private static final int MAX_FORWARDED_PER_SECOND = 10;

  /** For how long a gateway keeps to its own stream, once it has had a reason to use it. */
  private static final Duration OWN_STREAM_TIME = Duration.ofSeconds(10);

  /** How a gateway reaches its writer. */
  public interface WriterClient {
    CompletableFuture<byte[]> call(String writer, byte[] request);
  }

  private final StreamAppender own;
  private final Supplier<Optional<String>> writer;
  private final WriterClient client;
  private final Scheduler scheduler;
  private final Duration timeout;

  private long ownStreamUntil;
  private long secondBegan;
  private int appendsInSecond;

  /**
   * @param writer gives this gateway's writer, if it has one now
   * @param timeout how long the writer is waited for
   */
  public LogForwarder(
      StreamAppender own,
      Supplier<Optional<String>> writer,
      WriterClient client,
      Scheduler scheduler,
      Duration timeout) {
    this.own = own;
    this.writer = writer;
    this.client = client;
    this.scheduler = scheduler;
    this.timeout = timeout;
    secondBegan = scheduler.nanoTime();
    ownStreamUntil = secondBegan;
  }

  @Override
  public CompletableFuture<Void> append(LogEntry batch, Precondition precondition) {
    // A writer could not check a precondition.
    boolean forwards = mayForward(batch) && precondition.equals(Precondition.NONE);
    Optional<String> to = forwards ? writer.get() : Optional.empty();
    if (to.isEmpty()) {
      return own.append(batch, precondition);
    }
    CompletableFuture<EntryAddress> forwarded =
        client.call(to.get(), LogWriter.requestFor(batch)).thenApply(EntryAddress::fromBytes);
    scheduler.schedule(timeout, () -> forwarded.completeExceptionally(new TimeoutException()));
    return forwarded
        .exceptionallyCompose(
            failure -> {
              keepToOwnStream();
              return own.store(batch);
            })
        .thenAccept(stored -> own.count(stored, batch.mentions()));
  }

  /** The small end of a large request stays behind its start, since a sorted load needs that. */
  private synchronized boolean mayForward(LogEntry batch) {
    if (scheduler.since(secondBegan).toSeconds() > 0) {
      secondBegan = scheduler.nanoTime();
      appendsInSecond = 0;
    }
    if (++appendsInSecond > MAX_FORWARDED_PER_SECOND
        || batch.bytes().length > MAX_FORWARDED_BYTES) {
      keepToOwnStream();
    }
    return batch.hasMentions() && scheduler.nanoTime() - ownStreamUntil >= 0;
  }

  private synchronized void keepToOwnStream() {
    ownStreamUntil = scheduler.nanoTime() + OWN_STREAM_TIME.toNanos();
  }

  @Override
  public long backlog(Cut published) {
    return own.backlog(published);
  }

  @Override
  public void close() {
    own.close();
  }
}
