package coref.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Asks every node of a cluster a quick question, and tells the silent from those whose turn has not
 * come. A process that has no connections yet needs seconds of CPU for its handshakes with hundreds
 * of nodes. So it asks a few at a time, and waits for as long as answers keep coming.
 */
public final class Survey {
  static final int MAX_AT_ONCE = 64;

  /** A question that is so old no longer keeps the next one waiting. */
  private static final long LATE_MILLIS = 1_000;

  private static final long MIN_QUIET_MILLIS = 1_000;

  /** The slowest of many nodes is slower than the slowest of a few. */
  private static final long QUIET_MILLIS_PER_NODE = 20;

  private static final long MAX_QUIET_MILLIS = 4_000;

  private Survey() {}

  /** The answers, in the order of the nodes. One whose call fails is left out. */
  public static <N, T> Map<N, T> askAll(Collection<N> nodes, Function<N, CompletableFuture<T>> ask)
      throws InterruptedIOException {
    long quietMillis =
        Math.min(MAX_QUIET_MILLIS, MIN_QUIET_MILLIS + QUIET_MILLIS_PER_NODE * nodes.size());
    Semaphore turns = new Semaphore(MAX_AT_ONCE);
    Semaphore ended = new Semaphore(0);
    Map<N, CompletableFuture<T>> calls = new LinkedHashMap<>();
    try {
      for (N node : nodes) {
        turns.acquire();
        CompletableFuture<T> call = ask.apply(node);
        calls.put(node, call);
        var unused =
            call.handle((answer, failure) -> true)
                .whenComplete((done, never) -> ended.release())
                .copy()
                .completeOnTimeout(true, LATE_MILLIS, MILLISECONDS)
                .thenRun(turns::release);
      }
      int open = calls.size();
      while (open > 0 && ended.tryAcquire(quietMillis, MILLISECONDS)) {
        open--;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while asking the cluster's nodes");
    }
    Map<N, T> answers = new LinkedHashMap<>();
    calls.forEach(
        (node, call) -> {
          if (call.isDone() && !call.isCompletedExceptionally()) {
            answers.put(node, call.join());
          }
        });
    return answers;
  }
}
