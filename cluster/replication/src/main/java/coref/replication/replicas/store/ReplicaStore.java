package coref.replication.replicas.store;

import static java.util.stream.Collectors.toSet;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.replication.replicas.DerivedCopies;
import coref.replication.replicas.RemoteReplica;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.coordinator.LostFileFinder;
import coref.rpc.EventLoop;
import coref.store.BlobStore;
import coref.store.Storage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.ZooKeeper;

/** One process's handle on the replica store. Thread-safe. */
public final class ReplicaStore implements AutoCloseable {
  private final NodeConfig node;
  private final Callable<LedgerClient> ledgers;
  private final LedgerBlobs ledgerBlobs;
  private final PlanZnode plans;
  private final BlobRegistry registry;
  private final BlobIdAllocator ids;

  /** Made at once, so that its thread does not inherit the low priority of a task. */
  private final EventLoop loop = new EventLoop();

  private ReplicaClient client;
  private volatile Optional<ReplicaLeader> leader = Optional.empty();
  private volatile Optional<LostFileFinder> lostFiles = Optional.empty();

  /**
   * Returns at once.
   *
   * @param ledgers for their session with ZooKeeper
   */
  public ReplicaStore(NodeConfig node, CuratorFramework curator, Callable<LedgerClient> ledgers) {
    this.node = node;
    this.ledgers = ledgers;
    this.ledgerBlobs = new LedgerBlobs(ledgers);
    this.plans = new PlanZnode(curator);
    this.registry = new BlobRegistry(ledgers);
    this.ids = new BlobIdAllocator(node, ledgers);
  }

  public BlobStore blobs() {
    return new ReplicaBlobStore(node, this, registry, ledgerBlobs);
  }

  /**
   * Makes this process plan the owners and give the nodes their orders, while the leader's znode
   * exists.
   *
   * @param epoch the newest, as read after the election
   * @param lost the blobs that are listed as lost
   */
  public ReplicaLeader lead(
      String leaderZnode, long epoch, Set<Long> lost, Supplier<ServingPlan> serving)
      throws IOException {
    ReplicaLeader started =
        new ReplicaLeader(this, registry, ledgerBlobs, leaderZnode, epoch, serving);
    leader = Optional.of(started);
    lostFiles = Optional.of(new LostFileFinder(started.coordinator(), client().network(), lost));
    started.start();
    return started;
  }

  /** The plan that a distributor has stored last, or {@link ReplicaPlan#NONE}. */
  public ReplicaPlan readPlan() throws IOException {
    ZooKeeper session = session();
    byte[] plan =
        ZooKeeperClients.call(
            () ->
                session.exists(PlanZnode.PATH, false) == null
                    ? new byte[0]
                    : session.getData(PlanZnode.PATH, false, null));
    return plan.length == 0 ? ReplicaPlan.NONE : ReplicaPlan.fromBytes(plan);
  }

  /**
   * Asks the nodes that pass the test. It is absent until the first distributor has made a plan.
   */
  public Optional<ReplicaCensus> census(Predicate<NodeAddress> isUp) throws IOException {
    Optional<ReplicaPlan> plan = plans.ifKnown();
    return plan.isEmpty()
        ? Optional.empty()
        : Optional.of(ReplicaCensus.take(plan.get(), client().network(), isUp));
  }

  /** As {@link Storage#suspectsDamage}. Only the leader knows. */
  public boolean suspectsDamage() throws IOException {
    return lostFiles.isPresent() && lostFiles.get().hasSuspects();
  }

  /** As {@link Storage#findUnreadable}. */
  public List<Storage.UnreadableData> findUnreadable(Set<Long> blobs) throws IOException {
    if (!suspectsDamage()) {
      return List.of();
    }
    Set<NodeAddress> running =
        new LedgerInventory(ledgers())
            .bookiesUp().stream().map(LedgerInventory::nodeOf).collect(toSet());
    return lostFiles.orElseThrow().find(blobs, plan(), disks(), running);
  }

  /** Those of the blobs that can be read only from their ledgers so far. */
  public Set<Long> stillLedgers(Set<Long> blobs) throws IOException {
    if (!mayHaveLedgers()) {
      return Set.of();
    }
    LongPredicate isLedger = new LongOpenHashSet(ledgerBlobs.list())::contains;
    LongPredicate isSegment = leader.flatMap(it -> it.coordinator().segments()).orElse(id -> false);
    return blobs.stream().filter(isLedger.and(isSegment.negate())::test).collect(toSet());
  }

  NodeAddress self() {
    return node.address();
  }

  Duration lostAfter() {
    return node.lostAfter();
  }

  /** As this process last heard, or {@link ReplicaPlan#NONE}. */
  public ReplicaPlan knownPlan() {
    return plans.ifKnown().orElse(ReplicaPlan.NONE);
  }

  /** As this process last heard. */
  public DerivedCopies derivedCopies() {
    return plans.ifKnown().map(ReplicaPlan::derived).orElse(DerivedCopies.THREE);
  }

  OptionalInt fixedDerivedCopies() {
    return node.derivedCopies();
  }

  boolean mayHaveLedgers() {
    return plans.ifKnown().map(ReplicaPlan::hasLedgers).orElse(true);
  }

  /** Every node that has ever run, unless an operator has said that its disk is gone. */
  Set<NodeAddress> disks() throws IOException {
    Set<NodeAddress> disks = new LinkedHashSet<>(plan().addresses());
    disks.addAll(new ZooKeeperPurgeTracker(ledgers).addresses());
    return disks;
  }

  ReplicaPlan plan() throws IOException {
    return plans.get();
  }

  long newId(long epoch) throws IOException {
    return ids.next(epoch);
  }

  Optional<ReplicaLeader> leader() {
    return leader;
  }

  /** Made on first use, since a node's folder has no cluster until it has joined one. */
  synchronized ReplicaClient client() throws IOException {
    if (client == null) {
      client = new ReplicaClient(node.address(), RemoteReplica.network(loop, node));
    }
    return client;
  }

  LedgerClient ledgers() throws IOException {
    return ZooKeeperClients.call(ledgers);
  }

  ZooKeeper session() throws IOException {
    return ledgers().zooKeeper();
  }

  @Override
  public void close() {
    leader.ifPresent(ReplicaLeader::stop);
    plans.close();
    loop.close();
  }
}
