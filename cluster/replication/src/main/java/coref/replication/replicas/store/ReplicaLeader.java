package coref.replication.replicas.store;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import coref.common.ThreadPools;
import coref.config.NodeAddress;
import coref.coordination.placement.FormerLayout;
import coref.coordination.placement.PlacementController;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.DerivedCopies;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.coordinator.ReplicaCoordinator;
import coref.replication.replicas.coordinator.ReplicaMetadata;
import coref.replication.replicas.coordinator.TermHistory;
import coref.replication.replicas.transfer.UnpublishedCopies;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.TableFamily;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.apache.zookeeper.Op;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leading distributor's thread that keeps the plan, and drives the {@link ReplicaCoordinator}.
 */
public final class ReplicaLeader {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLeader.class);
  private static final String TERMS = PlanZnode.ROOT + "/terms";
  private static final long ROUND_MILLIS = 500;

  /** A round calls every node, so a large cluster has fewer. */
  private static final long MILLIS_PER_NODE = 4;

  private final ReplicaStore store;
  private final BlobRegistry registry;
  private final LedgerBlobs ledgerBlobs;
  private final String leaderZnode;
  private final Supplier<ServingPlan> serving;
  private final ReplicaCoordinator coordinator;
  private final LedgerMigration migration;
  private final ThirdCopyLoan loan;
  private final Thread thread = ThreadPools.background("replicas").newThread(this::repeat);
  private final FormerLayout<NodeAddress> formerOwners = new FormerLayout<>();
  private ServingPlan plannedFor;
  private Set<NodeAddress> plannedWithout;
  private Map<NodeAddress, Set<Integer>> plannedFull;
  private volatile ReplicaPlan stored;

  /** The servers of each shard from which that was worked out. */
  private volatile List<List<String>> storedFor;

  /** The last that was worked out, which may have failed to be stored. */
  private ReplicaPlan latest;

  /** The highest version that may have been stored. */
  private long version;

  private boolean migrated;

  private boolean writesDerivedOnce;

  /** The last epoch for which that was so. One copy of a derived file is enough to publish it. */
  private volatile long epochWrittenOnce = -1;

  /** Stores a first plan, so that tasks can write as soon as it returns. */
  ReplicaLeader(
      ReplicaStore store,
      BlobRegistry registry,
      LedgerBlobs ledgerBlobs,
      String leaderZnode,
      long epoch,
      Supplier<ServingPlan> serving)
      throws IOException {
    this.store = store;
    this.registry = registry;
    this.ledgerBlobs = ledgerBlobs;
    this.leaderZnode = leaderZnode;
    this.serving = serving;
    this.migration = new LedgerMigration(ledgerBlobs, registry);
    createZnodes();
    this.stored = store.readPlan();
    this.version = stored.version();
    this.latest = stored;
    this.loan = new ThirdCopyLoan(stored.derived(), System::nanoTime);
    this.migrated = !stored.hasLedgers();
    long term = new SecureRandom().nextLong() | 1;
    this.coordinator =
        new ReplicaCoordinator(store.client().network(), new Metadata(), term, epoch);
    replan(Set.of(), fullNodes());
  }

  private void createZnodes() throws IOException {
    commit();
    for (String znode : List.of(PlanZnode.ROOT, PlanZnode.PATH, TERMS)) {
      ZooKeeperClients.call(
          () -> {
            LedgerClient.createIfAbsent(store.session(), znode, new byte[0]);
            return null;
          });
    }
    registry.createFolders();
  }

  void start() {
    thread.start();
  }

  /** A distributor without this thread has to make way for another. */
  public boolean isAlive() {
    return thread.isAlive();
  }

  /** The plan in force. */
  public ReplicaPlan plan() {
    return stored;
  }

  /** See {@link coref.replication.replicas.ReplicaOrders#epochIsLarge}. */
  public void setEpochIsLarge(boolean isLarge) {
    coordinator.setEpochIsLarge(isLarge);
  }

  /** Whether the node may have yet to fetch files of the shards that it is to serve. */
  public boolean isFetching(NodeAddress node, PlacementController.PlannedServers servers) {
    return !servers.byShard().equals(storedFor) || coordinator.isFetching(node, stored);
  }

  /** Fails if a new file of the snapshot is lost, so that the epoch is built again. */
  public void beforePublishing(Manifest next) throws IOException {

    ReplicaPlan plan = store.plan();
    new UnpublishedCopies(
            store.client().network(),
            store.self(),
            isWrittenOnce(next) ? plan.with(plan.derived().writtenOnce()) : plan)
        .complete(
            next.segments(), coordinator.published(), Duration.ofMillis(next.report().millis()));
  }

  /**
   * If that rebuild was abandoned, an ordinary epoch has its number. Only a rebuild keeps no
   * derived file of the published snapshot.
   */
  private boolean isWrittenOnce(Manifest next) {
    return next.epoch() == epochWrittenOnce
        && next.segments().stream()
            .flatMap(List::stream)
            .filter(segment -> segment.family() != TableFamily.RECORD)
            .allMatch(segment -> BlobFile.isAfter(segment.blob(), next.epoch() - 1));
  }

  /** See {@link coref.store.BlobStore#writeDerivedOnce}. */
  Closeable writeDerivedOnce(long epoch) {
    epochWrittenOnce = epoch;
    setWritesDerivedOnce(true);
    return () -> setWritesDerivedOnce(false);
  }

  /** The next round stores the plan. */
  void borrowThirdCopies() {
    loan.begin();
  }

  private synchronized void setWritesDerivedOnce(boolean once) {
    writesDerivedOnce = once;
    try {
      storeLatest();
    } catch (IOException e) {
      LOG.debug("The next round stores the plan: {}", e.toString());
    }
  }

  void stop() {
    thread.interrupt();
  }

  ReplicaCoordinator coordinator() {
    return coordinator;
  }

  private void repeat() {
    boolean failing = false;
    try {
      while (true) {
        try {
          round();
          failing = false;
        } catch (IOException e) {
          if (!failing) {
            LOG.warn("The nodes get no orders about their files for now: {}", e.toString());
          }
          failing = true;
        }
        Thread.sleep(ROUND_MILLIS + MILLIS_PER_NODE * stored.nodes().size());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void round() throws IOException {
    Duration timeout = Comparators.max(store.lostAfter(), serving.get().planned().grace());
    replan(
        stored.addresses().stream()
            .filter(it -> coordinator.isSilent(it, timeout))
            .collect(toSet()),
        fullNodes());
    coordinator.round(stored);
    Optional<LongPredicate> segments = coordinator.segments();
    if (!migrated && segments.isPresent() && haveAllSwitched()) {
      migrated = migration.step(segments.get());
    }
  }

  /** One that an earlier distributor found full stays so until it says otherwise. */
  private Map<NodeAddress, Set<Integer>> fullNodes() {
    Map<NodeAddress, Set<Integer>> full = new HashMap<>(coordinator.fullNodes());
    stored.full().stream()
        .filter(node -> !coordinator.hasRoom(node))
        .forEach(node -> full.putIfAbsent(node, Set.of()));
    return full;
  }

  /** A node of an earlier release would delete the file of a ledger that is gone. */
  private boolean haveAllSwitched() {
    Set<NodeAddress> following = Set.copyOf(coordinator.following());
    return stored.nodes().stream().allMatch(it -> !it.live() || following.contains(it.address()));
  }

  private synchronized void replan(Set<NodeAddress> silent, Map<NodeAddress, Set<Integer>> full)
      throws IOException {
    ServingPlan now = serving.get();
    if (!now.equals(plannedFor)
        || !silent.equals(plannedWithout)
        || !full.equals(plannedFull)
        || migrated == latest.hasLedgers()) {
      latest = now.toReplicaPlan(latest, formerOwners, silent, full, !migrated);
      plannedFor = now;
      plannedWithout = silent;
      plannedFull = full;
    }
    if (writesDerivedOnce) {
      loan.begin();
    }
    OptionalInt fixed = store.fixedDerivedCopies();
    latest =
        latest.with(
            fixed.isPresent()
                ? DerivedCopies.of(fixed.getAsInt())
                : loan.copies(coordinator.mayBeRewriting()));
    storeLatest();
    storedFor = now.planned().byShard();
  }

  private void storeLatest() throws IOException {
    ReplicaPlan next =
        latest
            .withVersion(stored.version())
            .with(writesDerivedOnce ? latest.derived().writtenOnce() : latest.derived());
    if (!next.equals(stored) || version > stored.version()) {
      next = next.withVersion(++version);
      commit(Op.setData(PlanZnode.PATH, next.toBytes(), -1));
      if (next.derived().kept() != stored.derived().kept()) {
        LOG.info("Derived tables now have {} copies", next.derived().kept());
      }
      stored = next;
    }
  }

  /** One transaction, which fails unless this distributor still leads. */
  private void commit(Op... writes) throws IOException {
    ZooKeeperClients.call(
        () -> store.session().multi(Lists.asList(Op.check(leaderZnode, -1), writes)));
  }

  private byte[] read(String znode) throws IOException {
    return ZooKeeperClients.call(() -> store.session().getData(znode, false, null));
  }

  private final class Metadata implements ReplicaMetadata {
    @Override
    public TermHistory beginTerm(long term, long epoch) throws IOException {
      commit();
      TermHistory next = TermHistory.fromBytes(read(TERMS)).followedBy(term, epoch);
      commit(Op.setData(TERMS, next.toBytes(), -1));
      store.ledgers().confirmDurable(() -> Arrays.equals(read(TERMS), next.toBytes()));
      return next;
    }

    @Override
    public void confirm() throws IOException {
      store.ledgers().awaitThreeDisks();
      commit();
    }

    @Override
    public Registered registered() throws IOException {
      List<Long> ledgers = migrated ? List.of() : ledgerBlobs.list();
      Registered registered = registry.snapshot();
      registered.pending().addAll(ledgers);
      return registered;
    }

    @Override
    public long purged() throws IOException {
      return new ZooKeeperPurgeTracker(store::ledgers).collected();
    }
  }
}
