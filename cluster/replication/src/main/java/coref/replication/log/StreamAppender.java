package coref.replication.log;

import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import java.util.concurrent.CompletableFuture;

/** An appender with a stream of its own, which may store an entry that another one counts. */
public interface StreamAppender extends IngestLog.Appender {
  /** Appends without counting the mentions in this appender's backlog. */
  CompletableFuture<EntryAddress> store(LogEntry batch, Precondition precondition);

  default CompletableFuture<EntryAddress> store(LogEntry batch) {
    return store(batch, Precondition.NONE);
  }

  /** Counts mentions in the backlog until a cut holds the entry that has them. */
  void count(EntryAddress stored, int mentions);

  @Override
  default CompletableFuture<Void> append(LogEntry batch, Precondition precondition) {
    return store(batch, precondition).thenAccept(stored -> count(stored, batch.mentions()));
  }
}
