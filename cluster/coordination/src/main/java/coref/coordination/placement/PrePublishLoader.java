package coref.coordination.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.coordination.placement.ShardPlacement.Replicas;
import coref.store.snapshot.Manifest;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The step before publishing: a serving copy of each shard loads the new segments. */
final class PrePublishLoader {
  private static final Logger LOG = LoggerFactory.getLogger(PrePublishLoader.class);

  private PrePublishLoader() {}

  /**
   * Tells every replica to load, and returns once one replica of each shard has. It also returns
   * when none is left that could, or at the timeout: the segments are durable, a server fetches
   * what it lacks when it is asked, and an epoch that waited would help nobody.
   */
  static void await(
      SegmentLoadClient servers, ShardPlacement placement, Manifest next, Duration timeout)
      throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    Map<String, Set<Integer>> held = placement.byNode(Replicas::holders);
    BlockingQueue<Set<Integer>> loaded = new LinkedBlockingQueue<>();
    held.forEach(
        (node, shards) -> {
          var unused =
              servers
                  .load(node, shards, next)
                  .whenComplete((done, failure) -> loaded.add(failure == null ? shards : Set.of()));
        });
    BitSet missing = new BitSet();
    missing.set(0, placement.shards());
    for (int waiting = held.size(); waiting > 0 && !missing.isEmpty(); waiting--) {
      long left = Duration.ofNanos(deadline - System.nanoTime()).toMillis();
      Set<Integer> shards = loaded.poll(left, MILLISECONDS);
      if (shards == null) {
        break;
      }
      shards.forEach(missing::clear);
    }
    if (!missing.isEmpty()) {
      LOG.warn("No server has loaded shards {} of epoch {}; going on", missing, next.epoch());
    }
  }
}
