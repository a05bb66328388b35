package coref.replication.storage;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.coordination.patches.RecoveryQuorum;
import coref.coordination.register.Relays;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.LostVoters;
import coref.coordination.zookeeper.NodeStatus;
import coref.coordination.zookeeper.SharedVoterStatus;
import coref.coordination.zookeeper.TreeDigests;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.UnreadableLedgerDetector;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.replication.bookkeeper.naming.BookieZones;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.log.PositionForwarder;
import coref.replication.log.PositionUpdate;
import coref.replication.log.StreamAppender;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.store.ReplicaCensus;
import coref.replication.replicas.store.ReplicaLeader;
import coref.replication.replicas.store.ReplicaStore;
import coref.replication.replicas.store.ServingPlan;
import coref.rpc.RpcServer.RpcHandler;
import coref.rpc.StatusClient;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.log.AdmissionLog;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochPointer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;

/** One process's handle on the cluster's storage. Thread-safe. */
public final class ClusterStorage implements Storage {
  private final NodeConfig node;
  private final CuratorFramework curator;
  private final LazyLedgerClient ledgers;
  private final ReplicaStore replicas;
  private final EpochPointerReader latest;
  private final LedgerIngestLog log;

  private final Optional<String> leaderZnode;
  private final EpochPointer pointer;
  private UnreadableLedgerDetector unreadable;

  private ClusterStorage(
      NodeConfig node,
      CuratorFramework curator,
      LazyLedgerClient ledgers,
      ReplicaStore replicas,
      EpochPointerReader latest,
      Optional<String> leaderZnode) {
    this.node = node;
    this.curator = curator;
    this.ledgers = ledgers;
    this.replicas = replicas;
    this.latest = latest;
    this.log = new LedgerIngestLog(ledgers);
    this.leaderZnode = leaderZnode;
    this.pointer =
        new ZooKeeperEpochPointer(
            curator, latest, blobs(), leaderZnode, new ZooKeeperPurgeTracker(ledgers::get));
  }

  /**
   * Returns at once, and connects in the background: calls fail while the cluster is out of reach.
   * A new cluster is at epoch 0. Closing the storage leaves the given client open.
   */
  public static ClusterStorage open(NodeConfig node, CuratorFramework curator) throws IOException {
    LazyLedgerClient ledgers = new LazyLedgerClient(node, curator);
    ReplicaStore replicas = new ReplicaStore(node, curator, ledgers::get);
    EpochPointerReader latest = new EpochPointerReader(node, replicas.blobs());
    return new ClusterStorage(node, curator, ledgers, replicas, latest, Optional.empty());
  }

  /**
   * A view of this storage whose pointer publishes for as long as the leader's znode exists. It
   * needs no closing.
   */
  public Storage fencedBy(String leaderZnode) {
    return new ClusterStorage(node, curator, ledgers, replicas, latest, Optional.of(leaderZnode));
  }

  /** For a gateway: see {@link coref.coordination.register.RpcRegisters#shareRounds}. */
  public RpcHandler shareRounds(Relays relays) throws IOException {
    return latest.shareRounds(relays);
  }

  /** As {@link ReplicaStore#readPlan}. */
  public ReplicaPlan readReplicaPlan() throws IOException {
    return replicas.readPlan();
  }

  /** As this process last heard. It never blocks. */
  public ReplicaPlan knownReplicaPlan() {
    return replicas.knownPlan();
  }

  /** Takes charge of the replica store. Call it before the first epoch. */
  public ReplicaLeader leadReplicas(String leaderZnode, Supplier<ServingPlan> serving)
      throws IOException {
    long epoch = fencedBy(leaderZnode).pointer().latest().epoch();
    Set<Long> lost =
        pointer.progress().dataLoss().ledgers().stream()
            .map(DataLoss.LostLedger::id)
            .collect(toSet());
    return replicas.lead(leaderZnode, epoch, lost, serving);
  }

  /** Why the replica store still needs a node that drains, if it does. */
  Optional<String> replicaDutyOf(NodeAddress leaving, long epoch) throws IOException {
    return replicas
        .census(any -> true)
        .map(census -> census.dutyOf(leaving, epoch).map(census::withWarnings))
        .orElse(Optional.of("its files"));
  }

  @Override
  public IngestLog log() {
    return log;
  }

  public AdmissionLog admissionLog() {
    return new ZooKeeperAdmissionLog(curator);
  }

  /** An appender of the log that can also store for other gateways. */
  public StreamAppender streamAppender(PositionForwarder positions) {
    return log.appender(positions);
  }

  /** Applies all of the updates or none, and returns once they are on three disks. */
  public void recordPositions(List<PositionUpdate> updates) throws IOException {
    log.record(updates);
  }

  @Override
  public BlobStore blobs() {
    return replicas.blobs();
  }

  @Override
  public EpochPointer pointer() {
    return pointer;
  }

  @Override
  public AccessStore access() {
    return new ClusterAccessStore(curator, latest, blobs());
  }

  @Override
  public boolean suspectsDamage() throws IOException {
    return replicas.suspectsDamage() || new UnreadableLedgerDetector(ledgers.get()).anyReported();
  }

  @Override
  public List<UnreadableData> findUnreadable(Set<Long> blobs, Cut published, Cut cut)
      throws IOException {
    if (unreadable == null) {
      unreadable = new UnreadableLedgerDetector(ledgers.get());
    }
    List<UnreadableData> found =
        new ArrayList<>(unreadable.find(replicas.stillLedgers(blobs), published, cut));
    // A ledger that was migrated meanwhile is gone, but its blob is not.
    Set<Long> unmigrated = replicas.stillLedgers(blobs);
    List<UnreadableData> files = replicas.findUnreadable(Sets.difference(blobs, unmigrated));
    found.removeIf(it -> !it.isStream() && !unmigrated.contains(it.id()));
    found.addAll(files);
    return found;
  }

  /** The {@link #health(ClusterMembers)} without regard to zones. */
  public StorageHealth health() throws IOException {
    return health(new ClusterMembers(List.of(), List.of()));
  }

  /** Reads every stream's metadata, and asks every node: not for a hot path. */
  public StorageHealth health(ClusterMembers members) throws IOException {
    LedgerInventory census = new LedgerInventory(ledgers.get());
    VoterEnsemble ensemble = VoterEnsemble.known(node);
    StatusClient statuses = StatusClient.of(node);
    // At the same time, since a silent node keeps each of the two waiting.
    var asked = CompletableFuture.supplyAsync(() -> VoterStatus.askAll(ensemble, statuses));
    var up = census.respondingBookies();
    var counts = census.count(up, BookieZones.of(members.zones()));
    Map<NodeAddress, VoterStatus> voters = asked.join();
    var trees = TreeDigests.of(voters).map(StorageHealth.HexTreeDigests::of);
    Optional<Map.Entry<NodeAddress, VoterStatus>> leader =
        voters.entrySet().stream()
            .filter(voter -> voter.getValue().leads())
            .max(Comparator.comparing(voter -> voter.getValue().history()));
    voters
        .values()
        .removeIf(voter -> leader.isEmpty() || !voter.follows(leader.get().getValue().id()));
    leader.ifPresent(it -> voters.keySet().retainAll(it.getValue().ensemble().voters()));
    Predicate<NodeAddress> bookieAnswers = it -> up.contains(Bookies.id(it));
    Optional<ReplicaCensus> files = replicas.census(bookieAnswers);
    return new StorageHealth(
        leader.map(it -> it.getKey().toString()).orElse(null),
        voters.keySet().stream().map(NodeAddress::toString).sorted().toList(),
        trees.orElse(null),
        LedgerClient.await(census.writable()).stream()
            .filter(up::contains)
            .map(LedgerInventory::nodeOf)
            .map(NodeAddress::toString)
            .sorted()
            .toList(),
        counts.underReplicated()
            + lostOnRunningNodes()
            + files.map(ReplicaCensus::shortOfCopies).orElse(1L),
        counts.poorlySpread() + files.map(it -> it.plan().poorlySpreadShards()).orElse(0L),
        replicas.derivedCopies().kept(),
        census.repairingNodes(up).stream().map(NodeAddress::toString).sorted().toList(),
        files.map(it -> it.warnings(bookieAnswers)).orElse(List.of()));
  }

  private long lostOnRunningNodes() throws IOException {
    return pointer().progress().dataLoss().ledgers().stream()
        .filter(it -> it.downNodes().isEmpty())
        .count();
  }

  /** Says why the newest epoch cannot be learned, if that is known. May block. */
  public Optional<String> outage() throws IOException {
    if (latest.refusal().isPresent()) {
      return latest.refusal();
    }
    if (NodeIdentity.clusterOf(node).isEmpty()) {
      return Optional.of(
          "This node's folder is empty, and it has found no cluster to join. Start the other nodes,"
              + " or mend the network. Only if the cluster is new, run `coref cluster found`.");
    }
    VoterEnsemble ensemble = VoterEnsemble.known(node);
    Map<NodeAddress, VoterStatus> heard =
        VoterStatus.askAll(ensemble, SharedVoterStatus.of(node)::ask);
    long serving = heard.values().stream().filter(VoterStatus::serving).count();
    if (serving > 0) {
      return serving < NodeConfig.REPLICATION_FACTOR ? stagedEpochOutage() : Optional.empty();
    }
    // A node on an empty folder starts its voter only once the others are up.
    List<NodeAddress> unheard =
        ensemble.voters().stream().filter(it -> !heard.containsKey(it)).toList();
    Map<NodeAddress, NodeStatus> up =
        StatusClient.of(node).askAll(unheard, NodePort.SUPERVISOR, NodeStatus.class);
    Set<NodeAddress> lost = LostVoters.inForce(node);
    // Voters that have restarted also wait for a newcomer, until it is declared lost.
    List<NodeAddress> silent =
        ensemble.all().values().stream()
            .filter(it -> ensemble.voters().contains(it) || !lost.contains(it))
            .filter(it -> !heard.containsKey(it))
            .filter(it -> !up.containsKey(it) || !up.get(it).cluster().isEmpty())
            .toList();
    if (silent.isEmpty()) {
      return heard.size() < ensemble.size()
          ? Optional.empty()
          : RecoveryQuorum.of(ensemble, VoterStatus.NOBODY, heard.values(), lost)
              .tooManyEmpty(List.of());
    }
    return Optional.of(
        ("ZooKeeper is waiting for its voters on %s, which may hold the only copy of acknowledged"
                + " writes. Start those nodes, or mend the network. If one is gone for good, see"
                + " \"A voter waits\" in docs/operations.md.")
            .formatted(silent));
  }

  /** See {@link StagedEpoch}. */
  private Optional<String> stagedEpochOutage() throws IOException {
    EpochPointerState now =
        EpochPointerState.fromBytes(
            ZooKeeperClients.call(() -> curator.getData().forPath(EpochPointerState.ZNODE)));
    return now.hasStaged()
        ? Optional.of(
            ("A voter was lost while epoch %d was being published, and it takes three disks to finish that."
                    + " Start that node, or add a node. See \"One of three voters is gone\" in docs/operations.md.")
                .formatted(now.staged()))
        : Optional.empty();
  }

  @Override
  public void close() {
    if (leaderZnode.isEmpty()) {
      latest.close();
      replicas.close();
      ledgers.close();
    }
  }
}
