package coref.replication.replicas.folder;

import coref.replication.replicas.BlobFile;
import coref.replication.replicas.PlanStamp;
import coref.replication.replicas.ReplicaOrders;
import java.io.IOException;
import java.util.Optional;

/**
 * The last orders that a node has accepted. Every deletion passes through here, under the lock with
 * which orders change. Thread-safe.
 */
final class StandingOrders {
  /** Orders, with the lists that they name by a digest. */
  record InForce(ReplicaOrders orders, WantedFiles wanted) {}

  private final FollowedHistory history;
  private final ReplicaFolder folder;
  private volatile Optional<InForce> inForce = Optional.empty();

  StandingOrders(FollowedHistory history, ReplicaFolder folder) {
    this.history = history;
    this.folder = folder;
  }

  /** Absent after a start, while a new distributor reads the manifests, and while in doubt. */
  Optional<InForce> get() {
    return inForce;
  }

  synchronized long term() {
    return history.stamp().term();
  }

  boolean inDoubt() {
    return history.inDoubt();
  }

  /** Returns the orders if they are now in force. */
  synchronized Optional<InForce> accept(ReplicaOrders orders) {
    if (!history.advance(orders)) {
      inForce = inForce.filter(any -> !history.inDoubt());
      return Optional.empty();
    }
    Optional<WantedFiles> known =
        inForce
            .filter(last -> last.orders.wanted().digest() == orders.wanted().digest())
            .map(InForce::wanted);
    inForce =
        orders
            .wanted()
            .shards()
            .map(WantedFiles::new)
            .or(() -> known)
            .map(it -> new InForce(orders, it));
    return inForce;
  }

  /** The files that the node owns under exactly this plan, if that is the one that binds it. */
  synchronized Optional<WantedFiles> ownedUnder(PlanStamp stamp) {
    return inForce.filter(any -> history.isBoundTo(stamp)).map(InForce::wanted);
  }

  /** What is garbage once is garbage for good, whatever orders have come since. */
  synchronized void deleteGarbage(long id) {
    if (!history.inDoubt()) {
      folder.delete(id);
    }
  }

  /** Under a later plan the node may own the file again, and may have vouched for it. */
  synchronized void deleteSurplus(PlanStamp vouchedUnder, long id) {
    if (!history.inDoubt() && history.stamp().equals(vouchedUnder)) {
      folder.delete(id);
    }
  }

  /** Never a file of an epoch that this disk knows to be published. */
  synchronized void deleteUnpublished(long term, long id) throws IOException {
    if (history.stamp().term() != term) {
      throw new IOException("this node follows another distributor");
    }
    if (BlobFile.isAfter(id, history.epoch())) {
      folder.delete(id);
    }
  }
}
