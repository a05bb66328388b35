package coref.server.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;

/** Lets a bounded number of queries hold memory at once. The others wait in line, for a while. */
final class Turns {

  /** Not the common pool: on one core, CompletableFuture would start a thread for each task. */
  private static final Executor ADMITTER = new ForkJoinPool(1);

  private final Deque<CompletableFuture<Void>> line = new ArrayDeque<>();
  private final Duration patience;
  private int free;

  Turns(int atOnce, Duration patience) {
    this.patience = patience;
    free = atOnce;
  }

  <T> CompletableFuture<T> take(Supplier<CompletableFuture<T>> work) {
    return turn()
        .thenCompose(
            ours ->
                completedFuture(work)
                    .thenCompose(Supplier::get)
                    .whenComplete((result, failure) -> passOn()));
  }

  private synchronized CompletableFuture<Void> turn() {
    if (free > 0) {
      free--;
      return completedFuture(null);
    }
    line.add(new CompletableFuture<Void>().orTimeout(patience.toMillis(), MILLISECONDS));
    // On another thread, or a long line of quick queries would overflow the stack.
    return line.getLast().thenRunAsync(() -> {}, ADMITTER);
  }

  private synchronized void passOn() {
    while (!line.isEmpty()) {
      if (line.remove().complete(null)) {
        return;
      }
    }
    free++;
  }
}
