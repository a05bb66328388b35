package coref.workers;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import coref.config.NodeAddress;
import coref.config.Release;
import coref.coordination.health.Impairment;
import coref.coordination.placement.ShardPlacement;
import coref.coordination.placement.TaskAssigner;
import coref.coordination.zookeeper.ClusterMembers;
import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.replication.replicas.ReplicaPlan;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.Scheduler;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochInput;
import coref.store.worker.EpochWorkers;
import coref.workers.protocol.AttemptState;
import coref.workers.protocol.EncodedStage;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.ObjectCodec;
import coref.workers.protocol.StageHistory;
import coref.workers.protocol.Transport;
import coref.workers.protocol.WorkerBudget;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs one distributor's epochs on the nodes' resident workers. */
public final class ResidentEngine implements EpochWorkers.Factory {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Waiting so long for a worker that is starting is cheaper than fetching its shards. */
  private static final Duration HOLDER_WAIT = Duration.ofSeconds(15);

  private static final Duration USUAL_START_TIME = Duration.ofSeconds(30);

  /** Without any worker for so long, the fault may be this node's: let another lead. */
  private static final Duration NO_WORKERS_TIMEOUT = Duration.ofSeconds(40);

  private static final Duration FIRST_WORKER_TIMEOUT = Duration.ofMinutes(3);

  /** In a grid, a slower node delays the barriers by more than the one shard that it could run. */
  private static final double MAX_SLOWNESS_IN_GRID = 2.5;

  private final WorkerRegistry registry;
  private final Scheduler scheduler;
  private final ExchangeSettings settings;
  private volatile Supplier<ShardPlacement> placement = () -> ShardPlacement.NONE;
  private volatile Supplier<ReplicaPlan> replicaPlan = () -> ReplicaPlan.NONE;
  private volatile String stage;
  private volatile boolean sharedFault;
  private volatile boolean hasHadWorkers;

  /** When it began to wait for any worker at all; or null. */
  private volatile Long withoutWorkersSince;

  /** The nodes that the last wait for holders ended without. They are not waited for again. */
  private final Set<PeerAddress> overdue = new HashSet<>();

  private final Predecessor predecessor;
  private final FirstHeartbeats firstHeartbeats;

  /** Empty unless the next attempt is to be kept for a successor. */
  private byte[] input = new byte[0];

  /** That attempt, which may be closed already; or null. */
  private volatile ResidentAttempt kept;

  /**
   * Call it only once elected, since the workers then stop obeying the predecessor.
   *
   * @param term greater than that of any earlier distributor
   */
  public ResidentEngine(
      WorkerConnections connections, long term, Supplier<ClusterMembers> members) {
    this(registry(connections, term, members), ExchangeSettings.STANDARD);
    var unused = firstHeartbeats.ask(registry.live()); // They answer while the term begins.
  }

  ResidentEngine(WorkerRegistry registry, ExchangeSettings settings) {
    this.registry = registry;
    this.scheduler = registry.scheduler;
    this.settings = settings;
    predecessor = new Predecessor(registry);
    firstHeartbeats = new FirstHeartbeats(registry);
  }

  private static WorkerRegistry registry(
      WorkerConnections connections, long term, Supplier<ClusterMembers> members) {
    connections.take();
    return new WorkerRegistry(
        term,
        new SecureRandom().nextLong() >>> 2,
        Release.VERSION,
        connections.scheduler,
        connections.transport,
        () -> WorkerConnections.liveWorkers(members.get()));
  }

  @Override
  public EpochWorkers begin(Manifest base, long mentions) {
    sharedFault = false;
    Map<String, PeerAddress> present = awaitWorkers();
    ShardRunners runners = assign(present, base);
    if (mentions > 0 && mentions < EpochWorkers.MAX_LIGHT_MENTIONS * runners.shards()) {
      runners.avoidSteal(registry::stealPercent);
    }
    StageHistory history = StageHistory.EMPTY;
    Optional<AttemptState> inherited = predecessor.takeAttempt(runners.shards());
    if (inherited.isPresent()) {
      runners.continueFrom(inherited.get().view(), Set.copyOf(present.values()));
      registry.seats.inherit(inherited.get().view());
      history = inherited.get().history();
    } else {
      registry.seats.arrange(runners.nodes(), settings, this::costAsRelay);
    }
    ResidentAttempt attempt =
        new ResidentAttempt(registry, runners, base, settings, input, history);
    inherited.ifPresent(former -> attempt.awaitMissingRunners(former.view()));
    if (input.length > 0) {
      kept = attempt;
      input = new byte[0];
    }
    return new Watched(attempt);
  }

  @Override
  public Optional<EpochInput> unfinished() {
    probeUnknown(registry.live());
    return predecessor.input();
  }

  @Override
  public void keepForSuccessor(EpochInput next) {
    dropKept();
    input = ObjectCodec.write(next);
  }

  @Override
  public void amendKept(EpochInput amended) {
    if (kept != null) {
      kept.amendInput(ObjectCodec.write(amended));
    }
  }

  @Override
  public void release() {
    input = new byte[0];
    dropKept();
  }

  private void dropKept() {
    if (kept != null) {
      kept.close();
      kept = null;
    }
  }

  private void probeUnknown(Map<PeerAddress, String> live) {
    scheduler.await(firstHeartbeats.ask(live));
  }

  /** Returns the workers that take part, by their nodes' names. */
  private Map<String, PeerAddress> awaitWorkers() {
    long began = scheduler.nanoTime();
    try {
      while (true) {
        Map<PeerAddress, String> live = registry.live();
        probeUnknown(live);
        Map<PeerAddress, String> usable = registry.usable();
        overdue.removeAll(usable.keySet());
        withoutWorkersSince = usable.isEmpty() ? began : null;
        if (!usable.isEmpty()) {
          hasHadWorkers = true;
          Set<PeerAddress> awaited = awaitedHolders(live, usable);
          if (awaited.isEmpty()
              || canGoOnWith(usable, live.size())
              || scheduler.since(began).compareTo(HOLDER_WAIT) > 0) {
            overdue.addAll(awaited);
            return withoutFlapping(usable);
          }
        }
        scheduler.sleep(POLL_INTERVAL);
      }
    } finally {
      withoutWorkersSince = null;
    }
  }

  /**
   * Whether every shard has one of these with its files, and the missing workers are likelier lost
   * than starting: they are few, or were at work for a predecessor a moment ago.
   */
  private boolean canGoOnWith(Map<PeerAddress, String> usable, int live) {
    boolean fewAreLost =
        2 * usable.size() > live && !registry.drops.suspectsWorkOfExhaustingMemory();
    return (fewAreLost || predecessor.hasAttempt())
        && nodesWithFiles(byName(usable), placement.get()).stream().noneMatch(List::isEmpty);
  }

  /** The live holders of the shards that have no usable one. */
  private Set<PeerAddress> awaitedHolders(
      Map<PeerAddress, String> live, Map<PeerAddress, String> usable) {
    Set<PeerAddress> awaited = new HashSet<>();
    if (usable.size() < live.size()) {
      Map<String, PeerAddress> byName = byName(live);
      for (ShardPlacement.Replicas shard : placement.get().copies()) {
        List<PeerAddress> holders =
            shard.storingNodes().stream().map(byName::get).filter(Objects::nonNull).toList();
        if (holders.stream().noneMatch(usable::containsKey)) {
          awaited.addAll(holders);
        }
      }
      awaited.removeAll(overdue);
    }
    return awaited;
  }

  private Map<String, PeerAddress> withoutFlapping(Map<PeerAddress, String> usable) {
    Map<String, PeerAddress> steady = byName(usable);
    steady.values().removeIf(registry.drops::isBackingOff);
    return steady.isEmpty() ? byName(usable) : steady;
  }

  private static Map<String, PeerAddress> byName(Map<PeerAddress, String> nodes) {
    Map<String, PeerAddress> byName = new LinkedHashMap<>();
    nodes.forEach((address, name) -> byName.put(name, address));
    return byName;
  }

  private ShardRunners assign(Map<String, PeerAddress> present, Manifest base) {
    List<List<Segment>> stacks = base.segments();
    Set<PeerAddress> spared = new HashSet<>(slowOrCold(present.values()));
    present.values().stream().filter(it -> isTooSlow(it, present.size())).forEach(spared::add);
    List<List<String>> able = new ArrayList<>();
    List<List<String>> candidates = new ArrayList<>();
    Set<String> needed = new HashSet<>();
    ShardPlacement placed = placement.get().forShards(stacks.size());
    for (List<String> stored : nodesWithFiles(present, placed)) {
      List<String> all =
          SoleCopies.runners(stacks.get(able.size()), base.epoch(), stored, this::nameOf);
      List<String> quick = all.stream().filter(id -> !spared.contains(present.get(id))).toList();
      List<String> chosen = quick.isEmpty() ? all : quick;
      // The third node has nothing of the shard in memory, so it only stands in for both others.
      List<String> fetching = placed.copies().get(able.size()).fetching();
      List<String> usual =
          all.stream()
              .limit(2)
              .filter(id -> chosen.contains(id) && !fetching.contains(id))
              .toList();
      // A shard without holders gets a name of its own, which no node has.
      candidates.add(
          usual.isEmpty() ? List.of(Iterables.getFirst(chosen, "#" + able.size())) : usual);
      needed.addAll(chosen);
      // One that is merely slower or cold still runs the shard sooner than another could fetch it.
      Stream<String> standbys = all.stream().filter(id -> !isStarvedOrImpaired(present.get(id)));
      able.add(Stream.concat(chosen.stream(), standbys).toList());
    }
    // Tables that are written once take the room of their runner, and each disk keeps an even
    // share.
    boolean byRoom = replicaPlan.get().derived().written() == 1;
    List<List<PeerAddress>> holders =
        Streams.zip(
                TaskAssigner.balance(candidates, byRoom ? any -> 1 : registry.speeds::cost)
                    .stream(),
                able.stream(),
                (first, others) -> Stream.concat(first.stream(), others.stream()).distinct())
            .map(ids -> ids.map(present::get).filter(Objects::nonNull).toList())
            .toList();
    // Each order would wait for a slow node's answer.
    List<PeerAddress> nodes =
        present.entrySet().stream()
            .filter(node -> !spared.contains(node.getValue()) || needed.contains(node.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    return new ShardRunners(
        nodes.isEmpty() ? present.values() : nodes, holders, registry::slownessNow);
  }

  /**
   * By shard: those that serve it, then the other owners of all its files, and last those that
   * still fetch them.
   */
  private List<List<String>> nodesWithFiles(
      Map<String, PeerAddress> present, ShardPlacement placed) {
    int shards = placed.shards();
    ReplicaPlan plan = replicaPlan.get();
    List<List<String>> byShard = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      Set<String> nodes = new LinkedHashSet<>(placed.copies().get(shard).storingNodes());
      if (plan.shards() == shards) {
        plan.keepers(shard, plan.derived().kept()).forEach(it -> nodes.add(nameOf(it)));
      }
      List<String> fetching = placed.copies().get(shard).fetching();
      byShard.add(
          nodes.stream()
              .filter(present::containsKey)
              .sorted(Comparator.comparing(fetching::contains))
              .toList());
    }
    return byShard;
  }

  private String nameOf(NodeAddress node) {
    return registry.nameOf(Transport.workerAt(node));
  }

  /** The nodes that get no shard that another holder can run. */
  private Set<PeerAddress> slowOrCold(Collection<PeerAddress> nodes) {
    // A few warm workers would take as long for twice their share as the cold ones for theirs.
    boolean fewAsk = 2 * nodes.stream().filter(registry::asksToBeSpared).count() <= nodes.size();
    return nodes.stream()
        .filter(node -> isStarvedOrImpaired(node) || (fewAsk && registry.asksToBeSpared(node)))
        .collect(Collectors.toSet());
  }

  private boolean isStarvedOrImpaired(PeerAddress node) {
    return registry.drops.isSlow(node) || registry.impaired().containsKey(node);
  }

  private boolean isTooSlow(PeerAddress node, int nodes) {
    return nodes > settings.oneRowNodes() && slownessOf(node) >= MAX_SLOWNESS_IN_GRID;
  }

  private double slownessOf(PeerAddress node) {
    return registry.speeds.slowness(registry.nameOf(node));
  }

  /** Others wait for each of its pauses, so the time that its host takes counts twice. */
  private double costAsRelay(PeerAddress node) {
    return slownessOf(node) * (1 + registry.stealPercent(node) / 100.0);
  }

  /** An attempt that tells the status what it is doing. */
  private final class Watched implements EpochWorkers {
    private final ResidentAttempt attempt;

    Watched(ResidentAttempt attempt) {
      this.attempt = attempt;
    }

    @Override
    public Sharding sharding() {
      return attempt.sharding();
    }

    @Override
    public Counters run(Stage next) {
      // An epoch's lists of decisions take one stage. A further pass needs the workers' memory.
      if (!attempt.equals(kept) && !attempt.reports().isEmpty()) {
        dropKept();
      }
      stage = next.name();
      try {
        return attempt.run(next);
      } catch (AttemptFailedException e) {
        sharedFault = e.reason != AttemptFailedException.Reason.MACHINES;
        throw e;
      } finally {
        stage = null;
      }
    }

    @Override
    public List<StageReport> reports() {
      return attempt.reports();
    }

    @Override
    public void close() {
      if (!attempt.equals(kept)) {
        attempt.close();
      }
    }
  }

  @Override
  public int cores() {
    return registry.usableCores();
  }

  /** What every worker that answers has the memory for. It first asks those that are new. */
  public WorkerBudget smallestBudget() {
    probeUnknown(registry.live());
    return registry.smallestBudget();
  }

  @Override
  public int lightTasksPerCore() {
    return EncodedStage.OVERLAPPED_TASKS_PER_CORE;
  }

  /** The wait for workers has timeouts of its own. */
  @Override
  public OptionalLong remoteProgress() {
    return stage == null ? OptionalLong.empty() : OptionalLong.of(registry.progress());
  }

  /** Says where the shards' files are. Call it before the first epoch. */
  public void setPlacement(Supplier<ShardPlacement> placement) {
    this.placement = placement;
  }

  /** Says which further nodes have the files, without serving them. */
  public void setReplicaPlan(Supplier<ReplicaPlan> replicaPlan) {
    this.replicaPlan = replicaPlan;
  }

  /** The nodes whose workers answer. */
  public List<String> executors() {
    return List.copyOf(registry.usable().values());
  }

  /** Those of them that get no tasks for now. */
  public List<String> slow() {
    Map<PeerAddress, String> usable = registry.usable();
    int nodes = usable.size();
    usable
        .keySet()
        .removeIf(
            it ->
                !isStarvedOrImpaired(it)
                    && !isTooSlow(it, nodes)
                    && !registry.drops.isBackingOff(it));
    return List.copyOf(usable.values());
  }

  /** How much of the time that node's host keeps it waiting, if its worker answers. */
  public Optional<Integer> stealPercent(NodeAddress node) {
    return Optional.of(Transport.workerAt(node))
        .filter(registry::isUsable)
        .map(registry::stealPercent);
  }

  /** Says which nodes have a slow link or disk now. They leave the attempt under way. */
  public void setImpaired(Map<NodeAddress, Impairment> nodes) {
    registry.setImpaired(nodes);
  }

  /** Whether a successor would find all that the epoch under way has done so far. */
  public boolean canBeContinued() {
    return kept != null;
  }

  /** The stage under way, or null. */
  public String stage() {
    return stage;
  }

  /** Why no epoch can run, for the operator; or null. */
  public String problem() {
    if (!hasWaitedForWorkers(USUAL_START_TIME)) {
      return null;
    }
    return registry
        .otherVersion()
        .map(
            other ->
                "The distributor runs coref %s, and the workers %s. Run one version on all nodes."
                    .formatted(registry.version, other))
        .orElse(
            "No worker answers the distributor. Check that it can reach port +8 of every node."
                + " The nodes' logs/executor.log tell more.");
  }

  private boolean hasWaitedForWorkers(Duration time) {
    Long since = withoutWorkersSince;
    return since != null && scheduler.since(since).compareTo(time) > 0;
  }

  /** Whether the last attempt failed for a reason that another distributor would meet too. */
  public boolean hasSharedFault() {
    return sharedFault;
  }

  /** Whether this distributor should resign. */
  public boolean isStopped() {
    return registry.isDeposed()
        || hasWaitedForWorkers(hasHadWorkers ? NO_WORKERS_TIMEOUT : FIRST_WORKER_TIMEOUT);
  }
}
