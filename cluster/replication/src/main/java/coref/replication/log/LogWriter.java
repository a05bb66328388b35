package coref.replication.log;

import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.BusyException;
import coref.rpc.Scheduler;
import coref.store.log.LogEntry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the mentions that other gateways {@linkplain LogForwarder forward}. All that arrive within
 * an interval become one entry, and so one transaction. Used on the event loop only.
 */
public final class LogWriter {
  static final Duration INTERVAL = Duration.ofMillis(60);

  /** Gateways that send more than this between two entries are told to use their own streams. */
  private static final int MAX_WAITING_BYTES = 256 << 10;

  private final StreamAppender own;
  private final Scheduler scheduler;

  private final ByteWriter waitingBytes = new ByteWriter();
  private int waitingMentions;
  private CompletableFuture<EntryAddress> nextEntry = new CompletableFuture<>();

  /** Whether an entry is being stored, or its interval is not over. */
  private boolean busy;

  public LogWriter(StreamAppender own, Scheduler scheduler) {
    this.own = own;
    this.scheduler = scheduler;
  }

  static byte[] requestFor(LogEntry batch) {
    return new ByteWriter().varint(batch.mentions()).bytes(batch.bytes()).toBytes();
  }

  /** Answers with the {@link EntryAddress}, once the mentions are durable. */
  public CompletableFuture<byte[]> answer(byte[] request) {
    if (waitingBytes.size() >= MAX_WAITING_BYTES) {
      return failedFuture(new BusyException());
    }
    ByteReader in = new ByteReader(request);
    int mentions = in.count();
    byte[] bytes = in.bytes();
    waitingBytes.raw(bytes, 0, bytes.length);
    waitingMentions += mentions;
    CompletableFuture<byte[]> reply = nextEntry.thenApply(EntryAddress::toBytes);
    if (!busy) {
      storeWaiting();
    }
    return reply;
  }

  private void storeWaiting() {
    busy = waitingBytes.size() > 0;
    if (!busy) {
      return;
    }
    LogEntry entry = new LogEntry(waitingMentions, waitingBytes.toBytes());
    CompletableFuture<EntryAddress> replies = nextEntry;
    nextEntry = new CompletableFuture<>();
    waitingBytes.clear();
    waitingMentions = 0;

    CompletableFuture<?> answered =
        own.store(entry)
            .handle(
                (stored, failure) ->
                    failure == null
                        ? replies.complete(stored)
                        : replies.completeExceptionally(failure));
    CompletableFuture<Void> over = new CompletableFuture<>();
    scheduler.schedule(INTERVAL, () -> over.complete(null));
    var unused = answered.runAfterBothAsync(over, this::storeWaiting, scheduler);
  }
}
