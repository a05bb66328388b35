package coref.store.log;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Where acknowledged mentions wait for an epoch. An entry is a {@link LogEntry}. */
public interface IngestLog {
  /** A gateway's end of the log. Thread-safe. */
  interface Appender extends AutoCloseable {
    /** Completes when the batch is durable. On failure it may or may not be in a later cut. */
    default CompletableFuture<Void> append(LogEntry batch) {
      return append(batch, Precondition.NONE);
    }

    /** The same, but it fails unless the precondition holds. */
    CompletableFuture<Void> append(LogEntry batch, Precondition precondition);

    /** How many of the mentions appended here the cut does not hold. */
    long backlog(Cut published);

    @Override
    void close();
  }

  Appender appender() throws IOException;

  /** A cut that holds the previous one, and every append that completed before this call began. */
  Cut cut(Cut previous) throws IOException;

  /** Reads a stream's entries from {@code first} up to, but not including, {@code end}. */
  void read(long stream, long first, long end, Consumer<LogEntry> consumer) throws IOException;

  /**
   * Reads a range, but skips the entries that no running node has. It fails if a node that is down
   * may have such an entry, unless that is one of {@code goneNodes}.
   */
  default void readSurvivors(
      long stream, long first, long end, List<String> goneNodes, Consumer<LogEntry> consumer)
      throws IOException {
    read(stream, first, end, consumer);
  }

  /** The streams of which anything is stored. It has each one that was begun before the call. */
  Set<Long> streams() throws IOException;

  /** Has later appends go to other streams, so that these are trimmed once a cut holds them. */
  void seal(Set<Long> streams) throws IOException;

  /**
   * Makes a ticket a point in the log: a body that reaches a gateway after this call has an {@code
   * afterTicket} of at least that. It seals all streams. The default is for a log whose gateway
   * knows the last ticket anyway.
   */
  default void mark(long ticket) throws IOException {
    seal(streams());
  }

  /** May drop entries of this cut, whose mentions are in a published snapshot. */
  void trim(Cut published) throws IOException;
}
