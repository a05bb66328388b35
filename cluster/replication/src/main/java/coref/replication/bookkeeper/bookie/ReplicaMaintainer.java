package coref.replication.bookkeeper.bookie;

import static java.util.concurrent.TimeUnit.MINUTES;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.MembershipCache;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.naming.BookieZones;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.patches.LogBookie;
import coref.replication.replicas.folder.LocalReplica;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.apache.bookkeeper.bookie.StateManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps three copies of the ledgers of one bookie: by {@link ReplicaRepair} and {@link
 * ReReplicator}.
 */
final class ReplicaMaintainer implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMaintainer.class);
  private static final long STEP_MILLIS = 2_000;

  /** Both act on events. This is for any that they missed. */
  private static final long AUDIT_INTERVAL_NANOS = MINUTES.toNanos(10);

  /** Every entry is read at the start, and then once a day. */
  private static final int AUDITS_PER_SCRUB = 144;

  /** A copy arrives before its ledger names this bookie. */
  private static final int RECHECKS_AFTER_A_COPY = 5;

  private final NodeConfig node;
  private final HistoryMark mark;
  private final LocalReplica replica;
  private final LedgerInventory inventory;
  private final LocalBookie bookie;
  private final MembershipCache membership;
  private final ReplicaRepair repair;
  private final ReReplicator reReplicator;
  private long auditAtNanos = System.nanoTime();
  private long audits;
  private long doubtsBeforeAudit;

  /** Whether the status lists this bookie as refilling. It does from each start. */
  private boolean refilling = true;

  private boolean wasWhole;
  private long rebuiltEntries;
  private int rechecksLeft;
  private boolean draining;

  ReplicaMaintainer(
      NodeConfig node,
      LedgerClient ledgers,
      LocalBookie bookie,
      MembershipCache membership,
      HistoryMark mark,
      LocalReplica replica) {
    this.replica = replica;
    this.mark = mark;
    this.node = node;
    this.inventory = new LedgerInventory(ledgers);
    this.bookie = bookie;
    this.membership = membership;
    this.repair = new ReplicaRepair(ledgers, bookie, () -> setRefilling(true));
    this.reReplicator = new ReReplicator(ledgers, bookie, node.lostAfter());
  }

  /** Returns when the bookie should be started again. */
  @Override
  public void run() {
    try {
      while (!repair.hasCorruptCache()) {
        try {
          step(membership.get());
        } catch (IOException e) {
          LOG.warn("Could not check the copies: {}", e.toString());
        }
        Thread.sleep(STEP_MILLIS);
      }
      LOG.error("Restarting, to rid the read cache of corrupt entries");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void step(ClusterMembers members) throws IOException {
    setDraining(members.get(node.id()).filter(ClusterMember::draining).isPresent());
    long doubts = mark.doubts();
    if (doubts > doubtsBeforeAudit && !mark.inDoubt()) {
      repair.checkAllAgain(/* scrub= */ true);
      reReplicator.checkAllAgain();
      doubtsBeforeAudit = doubts;
    }
    if (System.nanoTime() - auditAtNanos >= 0) {
      repair.checkAllAgain(/* scrub= */ audits % AUDITS_PER_SCRUB == 0);
      audits++;
      reReplicator.checkAllAgain();
      // At random, or all nodes that started together would ask ZooKeeper together.
      auditAtNanos =
          System.nanoTime()
              + AUDIT_INTERVAL_NANOS / 2
              + ThreadLocalRandom.current().nextLong(AUDIT_INTERVAL_NANOS);
    }
    long sent = ((LogBookie) bookie.server().getBookie()).rebuiltEntries();
    rechecksLeft = sent > rebuiltEntries ? RECHECKS_AFTER_A_COPY : Math.max(0, rechecksLeft - 1);
    rebuiltEntries = sent;
    if (repair.step() > 0 || rechecksLeft > 0) {
      reReplicator.checkAllAgain();
    }
    if (mark.doubts() > doubtsBeforeAudit) {
      setRefilling(true);
      return;
    }
    // After a start it waits even for what seems lost: the others may be starting too.
    boolean whole = wasWhole ? repair.hasAllThatIsLeft() : repair.complete();
    if (!replica.hasCaughtUp()) {
      setRefilling(true);
    } else if (refilling && whole && !repair.hasCorruptCache()) {
      mark.check();
      new UnloadableFiles(node).discard();
      setRefilling(false);
      wasWhole = true;
      LOG.info("This bookie has every entry that it should");
    }
    reReplicator.step(
        members.all().stream()
            .filter(ClusterMember::draining)
            .map(member -> Bookies.id(member.address()))
            .collect(Collectors.toSet()));
    if (!node.zone().isEmpty()) {
      reReplicator.spread(BookieZones.of(members.zones()));
    }
  }

  private void setRefilling(boolean now) throws IOException {
    if (now != refilling) {
      refilling = true; // If the outcome is unknown, it is taken off the list again.
      inventory.setRepairing(node.address(), now);
      refilling = now;
    }
  }

  /** A draining bookie is read-only, so that no new ledger is placed on it. */
  private void setDraining(boolean asked) throws IOException {
    StateManager state = bookie.server().getBookie().getStateManager();
    if (asked && !state.isReadOnly()) {
      LedgerClient.await(state.transitionToReadOnlyMode(true));
    } else if (!asked && draining) {
      LedgerClient.await(state.transitionToWritableMode(true));
    }
    draining = asked;
  }
}
