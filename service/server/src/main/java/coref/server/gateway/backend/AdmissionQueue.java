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
 * Lets a bounded number of queries work at once. The others wait in a queue, up to a timeout.
 * Thread-safe.
 *
 * <p>A burst is waited out, but a queue that stays slow is an overload (CoDel: Nichols and
 * Jacobson, "Controlling Queue Delay", 2012). A query that then finds the queue slow is refused at
 * once. A refusal that came only at the end of the wait would hold the client's connection as long
 * as an answer does, and its next requests would time out behind it, unseen.
 */
public final class AdmissionQueue {
  /** The queue is slow while its first query has waited for more than this part of the timeout. */
  private static final int SLOW_PART = 4;

  private record Waiter(long since, CompletableFuture<Void> permit) {}

  private final Deque<Waiter> queue = new ArrayDeque<>();
  private final long timeout;
  private final LongSupplier clock;
  private int free;
  private boolean admitting;

  /** When a newcomer last found the line quick, and when one was last refused. */
  private long lastFastAt;

  private long refusedAt;

  public AdmissionQueue(int atOnce, Duration timeout) {
    this(atOnce, timeout, System::nanoTime);
  }

  AdmissionQueue(int atOnce, Duration timeout, LongSupplier nanoClock) {
    this.timeout = timeout.toNanos();
    this.clock = nanoClock;
    free = atOnce;
    lastFastAt = clock.getAsLong();
    refusedAt = lastFastAt - this.timeout;
  }

  /** The work is never begun if the result is a refusal. */
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> work) {
    return run(acquire(), work);
  }

  /** For a part of work that was admitted as a whole. It is not refused, and waits so long. */
  public <T> CompletableFuture<T> submitAdmitted(
      Duration maxWait, Supplier<CompletableFuture<T>> work) {
    return run(enqueue(clock.getAsLong(), maxWait.toNanos()), work);
  }

  private <T> CompletableFuture<T> run(
      CompletableFuture<Void> permit, Supplier<CompletableFuture<T>> work) {
    return permit.thenCompose(
        ours ->
            completedFuture(work)
                .thenCompose(Supplier::get)
                .whenComplete((result, failure) -> release()));
  }

  private synchronized CompletableFuture<Void> acquire() {
    long now = clock.getAsLong();
    if (queue.isEmpty() || now - queue.getFirst().since <= timeout / SLOW_PART) {
      lastFastAt = now;
    } else if (now - lastFastAt > timeout || now - refusedAt < timeout) {
      refusedAt = now;
      return failedFuture(
          ProblemException.unavailable(
              "This node is overloaded; try again shortly, or ask another."));
    }
    return enqueue(now, timeout);
  }

  private synchronized CompletableFuture<Void> enqueue(long now, long maxWait) {
    if (free > 0 && queue.isEmpty()) {
      free--;
      return completedFuture(null);
    }
    queue.add(new Waiter(now, new CompletableFuture<Void>().orTimeout(maxWait, NANOSECONDS)));
    return queue.getLast().permit;
  }

  /**
   * One thread admits at a time, in a loop: recursion over a long queue of quick queries would
   * overflow the stack.
   */
  private void release() {
    synchronized (this) {
      free++;
      if (admitting) {
        return;
      }
      admitting = true;
    }
    for (Waiter next; (next = admit()) != null; ) {
      if (!next.permit.complete(null)) {
        release();
      }
    }
  }

  private synchronized Waiter admit() {
    admitting = free > 0 && !queue.isEmpty();
    if (!admitting) {
      return null;
    }
    free--;
    return queue.remove();
  }
}
