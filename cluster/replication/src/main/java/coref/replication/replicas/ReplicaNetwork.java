package coref.replication.replicas;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.config.NodeAddress;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that the protocol needs of its surroundings, so that a simulation can stand in for them.
 *
 * @param threads runs calls side by side. It may also run each at once, on the caller's thread
 * @param clock monotonic, in nanoseconds
 */
public record ReplicaNetwork(
    Function<NodeAddress, ReplicaPeer> peers, Executor threads, LongSupplier clock) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaNetwork.class);

  /** One or more calls to a node. */
  public interface Question<T> {
    T ask(NodeAddress node) throws IOException;
  }

  public ReplicaPeer at(NodeAddress node) {
    return peers.apply(node);
  }

  public long now() {
    return clock.getAsLong();
  }

  /** Whether so much time has passed since that reading of the clock. */
  public boolean hasPassed(Duration time, long since) {
    return now() - since >= time.toNanos();
  }

  /** Asks all at once. Those that fail, or do not answer in time, are left out of the result. */
  public <T> Map<NodeAddress, T> askAll(
      Collection<NodeAddress> nodes, Duration timeout, Question<T> question)
      throws InterruptedIOException {
    return askUntil(nodes, () -> timeout, question, answer -> false);
  }

  /**
   * The same, but it waits for no further node once an answer has been found to be enough.
   *
   * @param timeout may change with each answer, and counts from the start
   */
  public <T> Map<NodeAddress, T> askUntil(
      Collection<NodeAddress> nodes,
      Supplier<Duration> timeout,
      Question<T> question,
      Predicate<T> isEnough)
      throws InterruptedIOException {
    CompletionService<T> calls = new ExecutorCompletionService<>(threads);
    IdentityHashMap<Future<T>, NodeAddress> asked = new IdentityHashMap<>();
    nodes.forEach(node -> asked.put(calls.submit(() -> question.ask(node)), node));
    long start = now();
    Map<NodeAddress, T> arrived = new HashMap<>();
    try {
      while (!asked.isEmpty()) {
        Future<T> call = calls.poll(start + timeout.get().toNanos() - now(), NANOSECONDS);
        if (call == null) {
          break;
        }
        NodeAddress node = asked.remove(call);
        try {
          arrived.put(node, call.get());
          if (isEnough.test(call.get())) {
            break;
          }
        } catch (ExecutionException e) {
          LOG.debug("{} did not answer: {}", node, e.toString());
        }
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
    Map<NodeAddress, T> inOrder = new LinkedHashMap<>();
    nodes.stream().filter(arrived::containsKey).forEach(it -> inOrder.put(it, arrived.get(it)));
    return inOrder;
  }

  /** What to throw in place of an {@link InterruptedException}. */
  public static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("Interrupted while waiting for the cluster's storage");
  }
}
