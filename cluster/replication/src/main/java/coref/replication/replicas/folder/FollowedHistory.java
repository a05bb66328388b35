package coref.replication.replicas.folder;

import coref.replication.replicas.PlanStamp;
import coref.replication.replicas.ReplicaOrders;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far this disk has followed the cluster: the last plan, and the newest epoch that its
 * distributor told of. Orders are followed only if they continue that.
 *
 * <p>A distributor of another term has to say at which epoch this disk's term ended. One of another
 * cluster, and a deposed one, do not know that term. One whose voters have gone back in time knows
 * too early an end, and does not catch up by going on. Kafka's leader epochs work alike.
 */
final class FollowedHistory {
  private static final Logger LOG = LoggerFactory.getLogger(FollowedHistory.class);

  private final HistoryFile file;
  private PlanStamp stamp;
  private long epoch;
  private PlanStamp savedStamp;
  private long savedEpoch;
  private volatile boolean inDoubt;

  FollowedHistory(HistoryFile file) throws IOException {
    this.file = file;
    String[] saved = file.read().orElse("0 0 0").strip().split(" ", -1);
    this.stamp = new PlanStamp(Long.parseLong(saved[0]), Long.parseLong(saved[1]));
    this.epoch = Long.parseLong(saved[2]);
    this.savedStamp = stamp;
    this.savedEpoch = epoch;
  }

  PlanStamp stamp() {
    return stamp;
  }

  long epoch() {
    return epoch;
  }

  /** Whether the last orders came from a distributor that leads, and yet has another history. */
  boolean inDoubt() {
    return inDoubt;
  }

  /** Whether this is the plan that is followed, and no earlier one would be after a restart. */
  boolean isBoundTo(PlanStamp plan) {
    return !inDoubt && stamp.equals(plan) && savedStamp.equals(plan);
  }

  /** Takes note of the orders, and returns true, if they continue this disk's history. */
  boolean advance(ReplicaOrders orders) {
    if (!isContinuedBy(orders)) {
      if (orders.stamp().term() != stamp.term() && orders.earlierTerm().term() == stamp.term()) {
        beginDoubt();
      }
      return false;
    }
    inDoubt = false;
    stamp = orders.stamp();
    epoch = Math.max(epoch, orders.published());
    save();
    return true;
  }

  private boolean isContinuedBy(ReplicaOrders orders) {
    if (orders.stamp().term() == stamp.term()) {
      return orders.stamp().version() >= stamp.version();
    }
    return stamp.equals(PlanStamp.NONE)
        || (orders.earlierTerm().term() == stamp.term() && orders.earlierTerm().epoch() >= epoch);
  }

  private void beginDoubt() {
    if (!inDoubt) {
      LOG.error(
          "The distributor's history is older than this disk's, which has seen epoch {}, or another"
              + " cluster's. No file is deleted until the right voters are back. To give up what"
              + " ZooKeeper has lost, stop the node, delete {}, and start it.",
          epoch,
          file);
    }
    inDoubt = true;
  }

  private void save() {
    try {
      if (!stamp.equals(savedStamp) || epoch != savedEpoch) {
        file.write(stamp.term() + " " + stamp.version() + " " + epoch + "\n");
        savedStamp = stamp;
        savedEpoch = epoch;
      }
    } catch (IOException e) {
      // A full disk must still be able to delete.
      LOG.warn("Could not save {}: {}", file, e.toString());
    }
  }
}
