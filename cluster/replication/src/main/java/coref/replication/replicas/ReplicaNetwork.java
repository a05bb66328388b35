package coref.replication.replicas;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.config.NodeAddress;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongSupplier;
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
    Map<NodeAddress, FutureTask<T>> asked = new LinkedHashMap<>();
    nodes.forEach(node -> asked.put(node, new FutureTask<>(() -> question.ask(node))));
    asked.values().forEach(threads::execute);
    long deadline = now() + timeout.toNanos();
    Map<NodeAddress, T> answers = new LinkedHashMap<>();
    for (var call : asked.entrySet()) {
      try {
        answers.put(call.getKey(), call.getValue().get(deadline - now(), NANOSECONDS));
      } catch (ExecutionException | TimeoutException e) {
        LOG.debug("{} did not answer: {}", call.getKey(), e.toString());
      } catch (InterruptedException e) {
        throw interrupted();
      }
    }
    return answers;
  }

  /** What to throw in place of an {@link InterruptedException}. */
  public static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("Interrupted while waiting for the cluster's storage");
  }
}
