package coref.server.gateway.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.server.gateway.http.ProblemException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets a bounded number of queries work at once. The others wait in line, for a while. Thread-safe.
 *
 * <p>A burst is waited out, but a line that stays slow is an overload (Nichols and Jacobson,
 * "Controlling Queue Delay", 2012). Whoever then finds the line slow is refused at once. A refusal
 * that came only at the end of the wait would hold the client's connection as long as an answer
 * does, and its next requests would time out behind it, unseen.
 */
public final class AdmissionQueue {
  /** The line is slow while its first has waited for more than this part of the patience. */
  private static final int SLOW_PART = 4;

  private record Waiter(long since, CompletableFuture<Void> turn) {}

  private final Deque<Waiter> line = new ArrayDeque<>();
  private final long patience;
  private final LongSupplier clock;
  private int free;
  private boolean admitting;

  /** When a newcomer last found the line quick, and when one was last refused. */
  private long quickAt;

  private long refusedAt;

  public AdmissionQueue(int atOnce, Duration patience) {
    this(atOnce, patience, System::nanoTime);
  }

  AdmissionQueue(int atOnce, Duration patience, LongSupplier nanoClock) {
    this.patience = patience.toNanos();
    this.clock = nanoClock;
    free = atOnce;
    quickAt = clock.getAsLong();
    refusedAt = quickAt - this.patience;
  }

  /** The work is never begun if the result is a refusal. */
  public <T> CompletableFuture<T> take(Supplier<CompletableFuture<T>> work) {
    return turn()
        .thenCompose(
            ours ->
                completedFuture(work)
                    .thenCompose(Supplier::get)
                    .whenComplete((result, failure) -> passOn()));
  }

  private synchronized CompletableFuture<Void> turn() {
    long now = clock.getAsLong();
    if (line.isEmpty() || now - line.getFirst().since <= patience / SLOW_PART) {
      quickAt = now;
    } else if (now - quickAt > patience || now - refusedAt < patience) {
      refusedAt = now;
      return failedFuture(
          ProblemException.unavailable(
              "This node is overloaded; try again shortly, or ask another."));
    }
    if (free > 0 && line.isEmpty()) {
      free--;
      return completedFuture(null);
    }
    line.add(new Waiter(now, new CompletableFuture<Void>().orTimeout(patience, NANOSECONDS)));
    return line.getLast().turn;
  }

  /**
   * One thread admits at a time, in a loop: a long line of quick queries would overflow a stack.
   */
  private void passOn() {
    synchronized (this) {
      free++;
      if (admitting) {
        return;
      }
      admitting = true;
    }
    for (Waiter next; (next = admit()) != null; ) {
      if (!next.turn.complete(null)) {
        passOn();
      }
    }
  }

  private synchronized Waiter admit() {
    admitting = free > 0 && !line.isEmpty();
    if (!admitting) {
      return null;
    }
    free--;
    return line.remove();
  }
}
