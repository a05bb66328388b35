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
public final class PrePublishLoader {
  private static final Logger LOG = LoggerFactory.getLogger(PrePublishLoader.class);

  private final BlockingQueue<Set<Integer>> loaded = new LinkedBlockingQueue<>();
  private final BitSet missing = new BitSet();
  private final long epoch;
  private final long deadline;
  private final int asked;

  /** Tells every replica to load. */
  PrePublishLoader(
      SegmentLoadClient servers, ShardPlacement placement, Manifest next, Duration timeout) {
    epoch = next.epoch();
    deadline = System.nanoTime() + timeout.toNanos();
    missing.set(0, placement.shards());
    Map<String, Set<Integer>> held = placement.byNode(Replicas::holders);
    asked = held.size();
    held.forEach(
        (node, shards) -> {
          var unused =
              servers
                  .load(node, shards, next)
                  .whenComplete((done, failure) -> loaded.add(failure == null ? shards : Set.of()));
        });
  }

  /**
   * Returns once one replica of each shard has loaded. It also returns when none is left that
   * could, or at the timeout: the segments are durable, a server fetches what it lacks when it is
   * asked, and an epoch that waited would help nobody.
   */
  public void await() throws InterruptedException {
    for (int waiting = asked; waiting > 0 && !missing.isEmpty(); waiting--) {
      long left = Duration.ofNanos(deadline - System.nanoTime()).toMillis();
      Set<Integer> shards = loaded.poll(left, MILLISECONDS);
      if (shards == null) {
        break;
      }
      shards.forEach(missing::clear);
    }
    if (!missing.isEmpty()) {
      LOG.warn("No server has loaded shards {} of epoch {}; going on", missing, epoch);
    }
  }
}
