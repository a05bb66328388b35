package coref.coordination.register;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one call at a time, unless a call lets the next begin. Whoever arrives during a call shares
 * the next, since the one under way began too early for them. Not thread-safe.
 */
final class SharedCall<T> {
  interface Call<T> {
    /** It may run {@code letNextBegin} later, while it is still under way. */
    CompletableFuture<T> start(Runnable letNextBegin);
  }

  private final Call<T> call;

  /** Oldest first. */
  private final Deque<CompletableFuture<T>> underWay = new ArrayDeque<>();

  /** The one of those that the next has to wait for, or null. */
  private CompletableFuture<T> blocking;

  private CompletableFuture<T> waiting;

  SharedCall(Call<T> call) {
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
    if (blocking != null || waiting == null) {
      return;
    }
    CompletableFuture<T> outcome = waiting;
    waiting = null;
    blocking = outcome;
    underWay.add(outcome);
    var unused =
        call.start(() -> unblock(outcome))
            .whenComplete(
                (value, failure) -> {
                  end(outcome, value, failure);
                  unblock(outcome);
                });
  }

  /** A value also serves those who wait for an earlier call. */
  @SuppressWarnings("CollectionUndefinedEquality") // Identity is what is meant.
  private void end(CompletableFuture<T> outcome, T value, Throwable failure) {
    if (failure != null) {
      underWay.remove(outcome);
      outcome.completeExceptionally(failure);
    }
    while (underWay.contains(outcome)) {
      underWay.remove().complete(value);
    }
  }

  private void unblock(CompletableFuture<T> outcome) {
    if (outcome.equals(blocking)) {
      blocking = null;
      startIfDue();
    }
  }
}
