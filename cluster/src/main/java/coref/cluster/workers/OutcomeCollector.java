package coref.cluster.workers;

import java.util.concurrent.CompletableFuture;

/** Adds up the answers to several calls. The first failure ends the wait at once. Thread-safe. */
final class OutcomeCollector {
  private final CompletableFuture<Outcome> done = new CompletableFuture<>();
  private final Outcome sum = new Outcome();
  private int open = 1;

  void expect(int node, CompletableFuture<byte[]> answer) {
    expect(Outcome.ofCall(node, answer));
  }

  void expect(CompletableFuture<Outcome> answer) {
    synchronized (this) {
      open++;
    }
    var unused = answer.thenAccept(this::add);
  }

  /** Says that no more calls follow. */
  CompletableFuture<Outcome> close() {
    add(new Outcome());
    return done;
  }

  private void add(Outcome outcome) {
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
