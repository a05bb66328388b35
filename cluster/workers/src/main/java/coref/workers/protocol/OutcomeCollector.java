package coref.workers.protocol;

import java.util.concurrent.CompletableFuture;

/** Adds up the answers to several calls. The first failure ends the wait at once. Thread-safe. */
public final class OutcomeCollector {
  private final CompletableFuture<Outcome> done = new CompletableFuture<>();
  private final Outcome sum = new Outcome();
  private int open = 1;

  /** The answer must not complete exceptionally. */
  public void expect(CompletableFuture<Outcome> answer) {
    synchronized (this) {
      open++;
    }
    var unused = answer.thenAccept(this::arrived);
  }

  /** Says that no more calls follow. */
  public CompletableFuture<Outcome> close() {
    arrived(new Outcome());
    return done;
  }

  private void arrived(Outcome outcome) {
    if (outcome.failed()) {
      done.complete(outcome);
      return;
    }
    synchronized (this) {
      sum.add(outcome);
      if (--open > 0) {
        return;
      }
    }
    done.complete(sum);
  }
}
