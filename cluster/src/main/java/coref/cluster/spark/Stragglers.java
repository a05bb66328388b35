package coref.cluster.spark;

import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes that hold up stage after stage, and rests them until the epoch ends.
 *
 * <p>A node is <em>overtaken</em> when others begin its shards late, and still finish first. That
 * never happens for a heavy shard, which is slow anywhere. Once may be a hiccup. Every epoch tries
 * the node again, since a JVM that has just started is slow too, and only work cures that.
 */
final class Stragglers {
  private static final Logger LOG = LoggerFactory.getLogger(Stragglers.class);

  private final Set<String> suspects = new HashSet<>();
  private final Set<String> resting = new HashSet<>();

  /** A node that had to rest in the last epoch stays under suspicion. */
  void beginEpoch() {
    suspects.retainAll(resting);
    resting.clear();
  }

  void overtaken(String node) {
    if (!suspects.add(node) && resting.add(node)) {
      LOG.warn("{} is slow: its shards' second nodes take over for this epoch", node);
    }
  }

  Set<String> resting() {
    return Set.copyOf(resting);
  }
}
