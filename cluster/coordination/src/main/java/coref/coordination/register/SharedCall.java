package coref.coordination.register;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs one call at a time. Whoever arrives during a call shares the next, since the one under way
 * began too early for them. Not thread-safe.
 */
final class SharedCall<T> {
  private final Supplier<CompletableFuture<T>> call;
  private boolean running;
  private CompletableFuture<T> waiting;

  SharedCall(Supplier<CompletableFuture<T>> call) {
    this.call = call;
  }

  /** The outcome of a call that begins now or later. */
  CompletableFuture<T> next() {
    if (waiting == null) {
      waiting = new CompletableFuture<>();
    }
    CompletableFuture<T> outcome = waiting;
    startIfDue();
    return outcome;
  }

  static <T> void complete(CompletableFuture<T> outcome, T value, Throwable failure) {
    if (failure == null) {
      outcome.complete(value);
    } else {
      outcome.completeExceptionally(failure);
    }
  }

  private void startIfDue() {
    if (running || waiting == null) {
      return;
    }
    CompletableFuture<T> outcome = waiting;
    waiting = null;
    running = true;
    var unused =
        call.get()
            .whenComplete(
                (value, failure) -> {
                  running = false;
                  complete(outcome, value, failure);
                  startIfDue();
                });
  }
}
