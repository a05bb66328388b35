package coref.coordination.placement;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Sets;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.placement.ShardPlacement.Replicas;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.DownServers;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.curator.framework.api.transaction.TransactionOp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the placement in step with the members. Only the leading distributor has one.
 *
 * <p>A shard moves in two steps. The plan changes first, and the new node loads the shard while the
 * old holders go on answering. Only then does it take the place of one of them. Both halves of a
 * split shard start on its nodes, and move from there in the same way.
 *
 * <p>Unless a holder is down, the new node is asked to load only once its store has fetched the
 * files. So they come at a pace that gives way to days.
 */
public final class PlacementController {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementController.class);

  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(10);

  /** After this a move is asked for again. What the node has fetched by then, it keeps. */
  private static final long MOVE_SECONDS = 120;

  /** A node's loading of the shards that it joins. */
  private record ShardMove(Set<Integer> shards, CompletableFuture<Void> loaded) {}

  private final CuratorFramework curator;
  private final String leaderZnode;
  private final Supplier<ClusterMembers> members;
  private final EpochPointer pointer;
  private final SegmentLoadClient servers;
  private final Absences absences;
  private final FormerLayout<String> formerLayout = new FormerLayout<>();
  private final Map<String, ShardMove> moves = new HashMap<>();
  private Map<String, String> plannedFor = Map.of();
  private Map<String, Set<Integer>> plannedFull = Map.of();
  private List<ClusterMember> awaited = List.of();
  private Duration grace;
  private ShardPlacement stored;

  /** What this controller is certain to have stored whole last, or no bytes. */
  private byte[] storedWhole = {};

  private volatile ShardPlacement current;
  private volatile PlannedServers planned;

  /** The number of shards of the last snapshot that was built, which may not be published yet. */
  private volatile int builtShards;

  /** What one copy of its files takes. */
  private volatile long builtBytes;

  /**
   * Goes on from the stored placement. It can store another while the leader's znode exists.
   *
   * @param grace a node that returns within this time keeps its shards. One that holds much gets
   *     {@linkplain Absences longer}
   */
  public PlacementController(
      CuratorFramework curator,
      String leaderZnode,
      Supplier<ClusterMembers> members,
      EpochPointer pointer,
      SegmentLoadClient servers,
      Duration grace)
      throws IOException {
    this.curator = curator;
    this.leaderZnode = leaderZnode;
    this.members = members;
    this.pointer = pointer;
    this.servers = servers;
    this.grace = grace;
    this.absences = new Absences(grace, System::nanoTime);
    ZooKeeperClients.ensure(curator, PlacementCache.PATH);
    ZooKeeperClients.ensure(curator, PlacementCache.CHANGES);
    byte[] whole = ZooKeeperClients.call(() -> curator.getData().forPath(PlacementCache.PATH));
    byte[] changes = ZooKeeperClients.call(() -> curator.getData().forPath(PlacementCache.CHANGES));
    stored = PlacementChanges.apply(changes, whole).orElseGet(() -> PlacementCache.decode(whole));
    noteBuilt(pointer.latest());
    current = stored.forShards(builtShards);
    notePlanned();
  }

  private void noteBuilt(Manifest snapshot) {
    builtShards = snapshot.sharding().shards();
    builtBytes = Stream.of(TableFamily.values()).mapToLong(snapshot.stacks()::bytes).sum();
  }

  private void notePlanned() {
    planned =
        new PlannedServers(
            current.copies().stream().map(Replicas::planned).toList(),
            plannedFor.keySet(),
            awaited,
            grace);
  }

  public ShardPlacement current() {
    return current;
  }

  /**
   * The nodes that are planned to serve each shard, and all that may be given shards.
   *
   * @param awaited those of them that are down. They may no longer be members
   * @param grace for how long one is waited for
   */
  public record PlannedServers(
      List<List<String>> byShard, Set<String> nodes, List<ClusterMember> awaited, Duration grace) {
    /** With no node to wait for. */
    public PlannedServers(List<List<String>> byShard, Set<String> nodes) {
      this(byShard, nodes, List.of(), Duration.ZERO);
    }
  }

  /** Costs nothing. */
  public PlannedServers planned() {
    return planned;
  }

  /** Has the serving copies begin to load the segments. */
  public PrePublishLoader loadBeforePublish(Manifest next) {
    noteBuilt(next);
    return new PrePublishLoader(servers, current.forShards(builtShards), next, LOAD_TIMEOUT);
  }

  /**
   * Takes the next steps, without waiting for any node. Call it every second or so.
   *
   * @param fullNodes those that are full, each with the shards whose files it owns, of so many
   *     shards
   * @param isFetching whether a node's store has yet to fetch files of its planned shards
   */
  public synchronized void advance(
      IntFunction<Map<NodeAddress, Set<Integer>>> fullNodes, Predicate<NodeAddress> isFetching)
      throws IOException {
    ClusterMembers now = DownServers.asHolders(members.get(), DownServers.read(curator));
    Predicate<String> live = node -> now.get(node).filter(ClusterMember::live).isPresent();
    replan(now, fullNodes);
    finishMoves(live);
    store();
    beginMoves(live, node -> isFetching.test(now.get(node).orElseThrow().address()));
  }

  private void replan(ClusterMembers now, IntFunction<Map<NodeAddress, Set<Integer>>> fullNodes)
      throws IOException {
    Set<String> withShards = current.byNode(Replicas::planned).keySet();
    grace =
        absences.grace(builtBytes * NodeConfig.REPLICATION_FACTOR / Math.max(1, withShards.size()));
    List<ClusterMember> awaitedBefore = awaited;
    boolean split = followSplit();
    awaited = absences.awaited(now, withShards, grace);
    Map<String, String> nodes = new TreeMap<>();
    now.available().forEach(member -> nodes.put(member.id(), member.zone()));
    Set<String> present = new TreeSet<>(nodes.keySet());
    awaited.forEach(member -> nodes.put(member.id(), member.zone()));
    Map<NodeAddress, Set<Integer>> owned = fullNodes.apply(current.shards());
    Map<String, Set<Integer>> full =
        now.available().stream()
            .filter(member -> owned.containsKey(member.address()))
            .collect(toMap(ClusterMember::id, member -> owned.get(member.address())));
    boolean changed =
        split
            || !full.equals(plannedFull)
            || !nodes.equals(plannedFor)
            || !awaited.equals(awaitedBefore);
    boolean calm =
        !changed
            && full.isEmpty()
            && awaited.isEmpty()
            && current.byNode(Replicas::joining).isEmpty();
    Optional<List<List<String>>> separated =
        calm ? new NeighbourSeparation(nodes).step(planned.byShard()) : Optional.empty();
    if (separated.isPresent()) {
      LOG.info("Moving some shards whose servers have adjacent names");
      current = PlacementPlanner.plan(current, separated.get(), nodes, Set.of(), full);
      notePlanned();
    } else if (changed && !present.isEmpty()) {
      Set<String> away = Sets.difference(nodes.keySet(), present);
      LOG.info(
          "Placing {} shards on {}, and waiting up to {} s for {}",
          current.shards(),
          present,
          grace.toSeconds(),
          away);
      current =
          PlacementPlanner.plan(
              current, formerLayout.preferred(planned.byShard(), present), nodes, away, full);
      plannedFor = nodes;
      plannedFull = full;
      notePlanned();
    } else if (!grace.equals(planned.grace())) {
      notePlanned();
    }
  }

  /** Takes on the newest snapshot's number of shards. Returns whether that has changed. */
  private boolean followSplit() throws IOException {
    int shards =
        builtShards == current.shards() ? current.shards() : pointer.latest().sharding().shards();
    if (shards == current.shards()) {
      return false;
    }
    current = current.forShards(shards);
    moves.clear();
    notePlanned();
    return true;
  }

  private void finishMoves(Predicate<String> live) {
    for (String node : Set.copyOf(moves.keySet())) {
      ShardMove move = moves.get(node);
      if (move.loaded().isDone() || !live.test(node)) {
        moves.remove(node);
      }
      if (move.loaded().isDone() && !move.loaded().isCompletedExceptionally()) {
        LOG.info("{} has loaded shards {}", node, move.shards());
        current = current.loadedBy(node, move.shards(), live);
      }
    }
  }

  private void beginMoves(Predicate<String> live, Predicate<String> isFetching) throws IOException {
    Map<String, Set<Integer>> joining = current.byNode(Replicas::joining);
    joining.keySet().removeIf(node -> moves.containsKey(node) || !live.test(node));
    joining.forEach(
        (node, shards) -> {
          if (isFetching.test(node)) {
            shards.removeIf(shard -> current.copies().get(shard).isFullyServed(live));
          }
        });
    joining.values().removeIf(Set::isEmpty);
    if (!joining.isEmpty()) {
      Manifest latest = pointer.latest();
      if (latest.sharding().shards() != current.shards()) {
        builtShards = latest.sharding().shards();
        return; // The next call follows that split.
      }
      joining.forEach(
          (node, shards) -> {
            CompletableFuture<Void> loaded = servers.load(node, shards, latest).copy();
            moves.put(node, new ShardMove(shards, loaded.orTimeout(MOVE_SECONDS, SECONDS)));
          });
    }
  }

  private void store() throws IOException {
    if (!current.equals(stored)) {
      Optional<PlacementChanges> few = PlacementChanges.between(storedWhole, current);
      byte[] whole = few.isPresent() ? storedWhole : PlacementCache.encode(current);
      byte[] changes = few.orElse(PlacementChanges.none(whole)).toBytes();
      storedWhole = new byte[0]; // The outcome may stay unknown.
      ZooKeeperClients.call(
          () -> {
            TransactionOp op = curator.transactionOp();
            List<CuratorOp> writes = new ArrayList<>(List.of(op.check().forPath(leaderZnode)));
            if (few.isEmpty()) {
              writes.add(op.setData().forPath(PlacementCache.PATH, whole));
            }
            writes.add(op.setData().forPath(PlacementCache.CHANGES, changes));
            return curator.transaction().forOperations(writes);
          });
      storedWhole = whole;
      stored = current;
    }
  }
}
