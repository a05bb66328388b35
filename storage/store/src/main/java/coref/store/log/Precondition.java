package coref.store.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What has to be true for an append to be stored. The log checks it once the append's stream is
 * open. So whoever makes it false, and then {@linkplain IngestLog#seal seals} all streams, knows
 * that no such append is stored from then on, however long its gateway stalls.
 */
public interface Precondition {
  Precondition NONE = () -> {};

  /** Throws unless it holds. It may block. */
  void require() throws IOException;

  /** An append that waits in a log's queue. */
  interface Pending {
    Precondition precondition();

    CompletableFuture<?> done();
  }

  /** Fails the appends whose preconditions are false, and returns the rest. */
  static <T extends Pending> List<T> admit(List<T> group) {
    Map<Precondition, Optional<Exception>> failures = new HashMap<>();
    List<T> admitted = new ArrayList<>();
    for (T append : group) {
      failures
          .computeIfAbsent(append.precondition(), Precondition::failureOf)
          .ifPresentOrElse(append.done()::completeExceptionally, () -> admitted.add(append));
    }
    return admitted;
  }

  private static Optional<Exception> failureOf(Precondition condition) {
    try {
      condition.require();
      return Optional.empty();
    } catch (IOException | RuntimeException e) {
      return Optional.of(e);
    }
  }
}
