package coref.replication.storage;

import static java.util.concurrent.TimeUnit.MINUTES;

import coref.common.BadInputException;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.placement.PlacementCache;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.LostNodes;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;

/** Takes a node out of service while every copy stays in place. The cluster does the moving. */
public final class NodeDrain implements AutoCloseable {
  /** Another drain may be taking a voter away, which drops connections. */
  private static final Duration RECONNECT_TIMEOUT = Duration.ofMinutes(1);

  private final NodeConfig via;
  private final String id;
  private final LedgerClient ledgers;
  private final CuratorFramework curator;
  private final MembershipCache membership;
  private final PlacementCache placements;
  private final ClusterStorage storage;

  private NodeAddress address;

  /** The newest epoch when the node last had other duties, or -1. */
  private long epoch = -1;

  /** Reaches the cluster as {@code via} does, which may be the node to drain or any other. */
  public NodeDrain(NodeConfig via, String id) throws IOException {
    this.via = via;
    this.id = id;
    this.ledgers =
        ZooKeeperClients.callRepeatable(RECONNECT_TIMEOUT, () -> LedgerClient.connect(via));
    this.curator = ZooKeeperClients.connect(via);
    ZooKeeperClients.call(() -> curator.blockUntilConnected(1, MINUTES));
    this.membership = new MembershipCache(curator);
    this.placements = new PlacementCache(curator);
    this.storage = ClusterStorage.open(via, curator);
  }

  public void begin() throws IOException {
    ZooKeeperClients.callRepeatable(
        RECONNECT_TIMEOUT,
        () -> {
          tryToBegin();
          return null;
        });
  }

  private void tryToBegin() throws IOException {
    membership.refreshNow();
    Optional<ClusterMember> lost = lost();
    address = (lost.isPresent() ? lost.get() : member()).address();
    if (id.equals(via.id()) && !address.equals(via.address())) {
      throw new BadInputException(
          "The member called %s is at %s. The node in %s is another, and no member. Nothing was changed."
              .formatted(id, address, via.dir()));
    }
    if (lost.isPresent()) {
      requireEnoughOthers(List.of());
    } else {
      membership.drainIf(id, this::requireEnoughOthers);
    }
  }

  private Optional<ClusterMember> lost() throws IOException {
    return membership.get().get(id).isPresent()
        ? Optional.empty()
        : LostNodes.read(curator).stream().filter(node -> node.id().equals(id)).findAny();
  }

  /**
   * Once no work remains: keeps the node out of service, and lets the status forget it when it is
   * down.
   */
  public void finish() throws IOException {
    if (lost().isPresent()) {
      membership.setDraining(id, true);
    }
    membership.markDrained(id);
    LostNodes.removeIf(curator, node -> node.id().equals(id));
  }

  private ClusterMember member() {
    List<String> ids = membership.get().all().stream().map(ClusterMember::id).toList();
    return membership
        .get()
        .get(id)
        .orElseThrow(
            () -> new BadInputException("No node is called %s; there are %s.".formatted(id, ids)));
  }

  private void requireEnoughOthers(List<String> draining) {
    long others =
        membership.get().available().stream()
            .filter(m -> !m.id().equals(id) && !draining.contains(m.id()))
            .count();
    if (others < NodeConfig.REPLICATION_FACTOR) {
      throw new BadInputException(
          "Only %d other nodes are in service, and each mention needs %d. Add a node first."
              .formatted(others, NodeConfig.REPLICATION_FACTOR));
    }
  }

  /**
   * Also for a node that has been away for so long that it is no member any more. Returns whether
   * the node is up.
   */
  public boolean undo() throws IOException {
    return ZooKeeperClients.callRepeatable(
        RECONNECT_TIMEOUT,
        () -> {
          membership.refreshNow();
          boolean isKnown = id.equals(via.id()) || lost().isPresent() || membership.isDrained(id);
          membership.setDraining(isKnown ? id : member().id(), false);
          return membership.get().get(id).filter(ClusterMember::live).isPresent();
        });
  }

  /** Whether the drain was undone, or the node has been lost and has joined again as a new one. */
  public boolean isCancelled() throws IOException {
    return membership.isInService(id);
  }

  /**
   * The node's address if it is one of three voters and is down. Its vote then moves only once it
   * returns or is declared lost. See journal/no-vote-moves-unasked.md.
   */
  public Optional<NodeAddress> awaitedVoter() {
    List<NodeAddress> voters = membership.get().voters();
    boolean isUp = membership.get().get(id).filter(ClusterMember::live).isPresent();
    return Optional.of(address)
        .filter(
            it -> !isUp && voters.contains(it) && voters.size() == NodeConfig.REPLICATION_FACTOR);
  }

  /** What the cluster still needs the node for, in words. Once it is empty the node may go. */
  public List<String> remainingWork() throws IOException {
    List<String> duties = new ArrayList<>();
    LedgerInventory census = new LedgerInventory(ledgers);
    if (census.writable(address)) {
      duties.add("taking new entries");
    }
    long held = census.countOn(address);
    if (held > 0) {
      duties.add(held + " ledgers");
    }

    int shards = placements.current().shardsStoredOn(id).size();
    if (shards > 0) {
      duties.add(shards + " shards");
    }
    if (membership.get().voters().contains(address)) {
      duties.add("voting");
    }
    epoch = epoch < 0 || !duties.isEmpty() ? storage.pointer().latest().epoch() : epoch;
    storage.replicaDutyOf(address, epoch).ifPresent(duties::add);
    return duties;
  }

  @Override
  public void close() {
    storage.close();
    placements.close();
    membership.close();
    curator.close();
    ledgers.close();
  }
}
