package coref.workers;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.coordination.health.Impairment;
import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.StageOrder;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import coref.workers.AttemptFailedException.Reason;
import coref.workers.WorkerRegistry.Impaired;
import coref.workers.protocol.AttemptState;
import coref.workers.protocol.EncodedStage;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.StageHistory;
import coref.workers.protocol.View;
import coref.workers.stragglers.PassProfile;
import coref.workers.stragglers.Straggler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The distributor's side of one attempt at an epoch. A stage is one call to each row of the grid,
 * and the answers are its barrier.
 *
 * <p>There is one remedy for every fault. The node leaves the view, and each of its shards goes to
 * its other holder. Then the stages so far are ordered again: the moved shards run them, and all
 * others only send the moved ones what they sent before. A node that is soon back {@linkplain
 * AbsentNodes ends that replay}.
 *
 * <p>A lost distributor needs no other. Its successor orders the same stages again, and the shards
 * that have run them answer from memory. Where its stages differ, all shards go back to that point.
 */
final class ResidentAttempt implements EpochWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(ResidentAttempt.class);

  /** How often a wait for the workers is interrupted, to see whether the view should change. */
  private static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);

  private record PastStage(EncodedStage code, long began, long shardNanos, StageReport report) {}

  private final long id;
  private final WorkerRegistry registry;
  private final Scheduler scheduler;
  private final ShardRunners runners;
  private final Manifest base;
  private final ExchangeSettings settings;
  private final long baseFingerprint;
  private final PassProfile profile;
  private final StragglerPolicy stragglers;
  private final AbsentNodes absent;
  private final Set<PeerAddress> leftImpaired = new HashSet<>();
  private final List<PastStage> past = new ArrayList<>();
  private final StageOrder stageOrder = new StageOrder();

  /** It is longer than {@link #past} by the stage under way, or by a predecessor's stages. */
  private StageHistory history;

  /** The stage that the shards furthest behind have come to. */
  private int replayed;

  /** As in {@link AttemptState}. It spares a new view the repeat of the last stage's mail. */
  private int mailedStage;

  private byte[] input;
  private boolean inputChanged;
  private BitSet mailed = new BitSet();
  private long bytesSent;
  private View view;

  /** Null until the workers have the view. */
  private StageOrders orders;

  private boolean viewChanged = true;

  /**
   * @param input as in {@link AttemptState}
   * @param inherited the stages of the attempt that this one continues
   */
  ResidentAttempt(
      WorkerRegistry registry,
      ShardRunners runners,
      Manifest base,
      ExchangeSettings settings,
      byte[] input,
      StageHistory inherited) {
    this.input = input;
    history = inherited;
    baseFingerprint = input.length > 0 ? Fingerprints.of(base) : 0;
    this.registry = registry;
    this.scheduler = registry.scheduler;
    this.runners = runners;
    this.base = base;
    this.settings = settings;
    profile = new PassProfile(base.report().stages());
    stragglers = new StragglerPolicy(registry.drops, runners, profile);
    id = registry.open(runners.nodes());
    absent = new AbsentNodes(registry, runners, id);
  }

  /** Those of a predecessor's view that are out of reach may return with their results. */
  void awaitMissingRunners(View former) {
    for (int node = 0; node < former.nodes.size(); node++) {
      if (!runners.nodes().contains(former.nodes.get(node))) {
        int[] shards = former.shardsOf(node).toArray();
        absent.onLeft(former.nodes.get(node), shards, history.size() - 1, /* away= */ true);
      }
    }
  }

  @Override
  public Sharding sharding() {
    return base.sharding();
  }

  @Override
  public Counters run(Stage stage) {
    stageOrder.advanceTo(stage);
    profile.advanceTo(stage.name());
    long began = scheduler.nanoTime();
    EncodedStage code = EncodedStage.of(stage);
    boolean repeated = addToHistory(stage);
    StageFailures failures = new StageFailures(registry, runners, stage.name());
    while (true) {
      reviewNodes();
      Outcome outcome = viewChanged ? announce() : new Outcome();
      boolean announced = !outcome.failed();
      if (announced && viewChanged) {
        outcome = catchUp();
      }
      if (!outcome.failed()) {
        outcome = order(past.size(), code, busyIn(stage));
      }
      if (!outcome.failed()) {
        finish(stage, code, outcome, began);
        if (!repeated) {
          judgeSpeeds(stage, outcome, began);
        }
        return outcome.counters();
      }
      // Even if every node stays, a new view ends the orders that are under way.
      viewChanged = true;
      if (outcome.failure.kind() != Failure.Kind.WITHDRAWN) {
        absent.recallReserve();
        boolean silent = outcome.failure.kind() == Failure.Kind.SILENT;
        remove(failures.judge(view, outcome.failure, announced), silent);
      }
    }
  }

  /** The workers learn of it with the next stage, which has to run on all shards. */
  void amendInput(byte[] amended) {
    input = amended;
    inputChanged = true;
  }

  /** Takes back the nodes that have returned, and removes the impaired. Says if there were any. */
  private boolean reviewNodes() {
    boolean changed = false;
    for (PeerAddress node : absent.takeBack(this::workSince, replayed)) {
      LOG.info("{} is back in stage {}, and keeps its shards", registry.nameOf(node), past.size());
      if (leftImpaired.contains(node)) {
        registry.drops.onFalseAlarm();
      }
      changed = true;
    }
    for (Map.Entry<PeerAddress, Impaired> impaired : registry.impaired().entrySet()) {
      PeerAddress node = impaired.getKey();
      if (runners.nodes().contains(node)
          && hasLasted(impaired.getValue())
          && stragglers.mayMove()
          && runners.isReplaceable(node)) {
        LOG.warn("{} is impaired, and leaves in stage {}", registry.nameOf(node), past.size());
        stragglers.onMove();
        leftImpaired.add(node);
        remove(List.of(node), /* away= */ true);
        changed = true;
      }
    }
    viewChanged |= changed;
    return changed;
  }

  /** A stage's own mail can fill a node's queues, so a delay has to outlast two barriers. */
  private boolean hasLasted(Impaired impaired) {
    return scheduler.since(impaired.since()).compareTo(registry.drops.maxImpairment()) >= 0
        && (impaired.kind() != Impairment.DELAY
            || (!past.isEmpty() && past.get(past.size() - 1).began - impaired.since() >= 0));
  }

  private long workSince(int stage) {
    return past.stream().skip(stage).mapToLong(PastStage::shardNanos).sum();
  }

  /** Returns whether a predecessor has ordered the same stage, which then is in it already. */
  private boolean addToHistory(Stage stage) {
    int number = past.size();
    // No blob of an earlier distributor may be published, since that one may yet delete it.
    boolean reusable = input.length > 0 && !stage.waitsForStorage();
    long fingerprint =
        Hashes.of(
            number == 0 ? baseFingerprint : history.fingerprint(number - 1),
            reusable ? Fingerprints.of(stage) : id);
    boolean repeated = history.has(number, fingerprint);
    if (number < history.size() && (!repeated || number == history.size() - 1)) {
      int taken = repeated ? number + 1 : number;
      LOG.info(
          "Continuing the previous distributor's attempt, with {} of its {} stages",
          taken,
          history.size());
    }
    if (!repeated) {
      if (number < history.size()) {
        viewChanged = true;
        mailedStage = 0; // The predecessor's tasks have used that mail up.
      }
      history = history.before(number).followedBy(fingerprint);
    }
    return repeated;
  }

  private void finish(Stage stage, EncodedStage code, Outcome outcome, long began) {
    requireSameDigest(past.size(), stage.name(), outcome);
    if (outcome.bytesReceived != bytesSent) {
      String message = "it got %d bytes of mail, of %d".formatted(outcome.bytesReceived, bytesSent);
      throw new AttemptFailedException(stage.name(), Reason.MACHINES, message, null);
    }
    inputChanged = false;
    mailed = outcome.mailed;
    bytesSent = outcome.bytesSent;
    history = history.withDigest(past.size(), outcome.digest);
    long work = outcome.taskNanos / view.shards();
    past.add(new PastStage(code, began, work, report(stage, outcome, began)));
    stragglers.addStage(work);
    if (past.size() == history.size()) {
      runners.replaying.clear();
    }
    mailedStage = outcome.relays.isEmpty() ? past.size() : 0;
  }

  private void requireSameDigest(int number, String name, Outcome outcome) {
    if (history.digest(number).orElse(outcome.digest) != outcome.digest) {
      throw new AttemptFailedException(
          name, Reason.MACHINES, "two runs of a task differ in their output", null);
    }
  }

  private void judgeSpeeds(Stage stage, Outcome outcome, long began) {
    IntFunction<String> runnerOf = shard -> registry.nameOf(runners.runner(shard));
    outcome.times.log(stage.name(), scheduler.since(began).toMillis(), runnerOf);
    if (stage.waitsForStorage()) {
      return; // Its times are those of other nodes' disks.
    }
    // A shard that moved for these times would find its pages cold, and be slower still.
    if (!stage.isLight()) {
      registry.speeds.record(outcome.times, runnerOf);
    }
    // A task ends a warm-up, so a node that still asks to be spared is stalling.
    List<PeerAddress> stalling = view.nodes.stream().filter(registry::asksToBeSpared).toList();
    stragglers
        .afterStage(view, outcome, scheduler.since(began).toNanos(), stalling)
        .ifPresent(this::removeAsSlow);
  }

  /** Says whether a node has left in the middle of the stage. */
  private boolean reviewStragglers() {
    List<Straggler> late = orders == null ? List.of() : orders.takeStragglers();
    if (late.isEmpty()) {
      return false;
    }
    Optional<Straggler> leaver;
    if (orders.isReplaying()) {
      leaver = late.stream().filter(it -> stragglers.shouldLeaveReplay(view, it)).findFirst();
    } else {
      late.forEach(it -> registry.speeds.recordLate(nameOf(it.node()), it.slowness()));
      leaver = late.stream().filter(it -> stragglers.shouldLeave(view, it)).findFirst();
    }
    leaver.ifPresent(it -> removeAsSlow(view.nodes.get(it.node())));
    return leaver.isPresent();
  }

  private String nameOf(int node) {
    return registry.nameOf(view.nodes.get(node));
  }

  private void removeAsSlow(PeerAddress node) {
    LOG.warn("{} is slow, and leaves in stage {}", registry.nameOf(node), past.size());
    stragglers.onMove();
    registry.drops.onSlow(node);
    registry.speeds.recordStarved(registry.nameOf(node));
    var unused = registry.probe(node); // It then notes that for a successor.
    remove(List.of(node), /* away= */ false);
  }

  private void remove(Collection<PeerAddress> nodes, boolean away) {
    int stage = history.size() - 1;
    nodes.forEach(node -> absent.onLeft(node, runners.shardsOf(node).toArray(), stage, away));
    runners.remove(nodes, profile.shareDone());
    runners.nodes().forEach(node -> registry.join(id, node));
    replayed = 0;
    viewChanged = true;
  }

  /** Brings all shards up to the present stage. */
  private Outcome catchUp() {
    long began = scheduler.nanoTime();
    int first = orders.firstStage();
    for (int number = first; number < past.size(); number++) {
      PastStage stage = past.get(number);
      Outcome outcome = order(number, stage.code, allNodes());
      if (outcome.failed()) {
        return outcome;
      }
      requireSameDigest(number, stage.report.name(), outcome);
    }
    if (first < past.size()) {
      BitSet behind = orders.shardsBehind(first);
      long millis = scheduler.since(began).toMillis();
      LOG.info("Shards {} caught up on {} stages in {} ms", behind, past.size() - first, millis);
    }
    viewChanged = false;
    return new Outcome();
  }

  private Outcome announce() {
    orders = null;
    GridSeats.Grid grid = registry.seats.seat(runners.nodes(), settings, registry::slownessNow);
    Map<PeerAddress, Integer> places = new HashMap<>();
    grid.nodes().forEach(node -> places.put(node, places.size()));
    int[] byShard = new int[runners.shards()];
    Arrays.setAll(byShard, shard -> places.get(runners.runner(shard)));
    int version = view == null ? 1 : view.id.version() + 1;
    view =
        new View(
            new View.Id(registry.term, id, version),
            grid.nodes(),
            grid.rows(),
            byShard,
            sharding().keyParts(),
            settings);
    byte[] encoded = new AttemptState(view, input, history, mailedStage).toBytes();
    ByteWriter[] byRow = new ByteWriter[view.rows()];
    Arrays.setAll(byRow, row -> new ByteWriter().string(registry.version).bytes(encoded));
    for (int shard : runners.moved.stream().toArray()) {
      ByteWriter stack = new ByteWriter();
      Segment.write(base.segments().get(shard), stack);
      byRow[view.rowOf(view.runner(shard))].varint(shard).bytes(stack);
    }
    OutcomeCollector all = new OutcomeCollector();
    for (int row = 0; row < view.rows(); row++) {
      all.expect(registry.callLeader(view, row, RpcMethod.ROW_VIEW, byRow[row].toBytes()));
    }
    long began = scheduler.nanoTime();
    Outcome outcome = await(all.close());
    if (scheduler.since(began).toSeconds() > 0) {
      LOG.info("View {} took {} ms", version, scheduler.since(began).toMillis());
    }
    if (!outcome.failed()) {
      runners.moved.clear();
      mailedStage = 0;
      orders = new StageOrders(registry, view, outcome.reached);
    }
    return outcome;
  }

  private BitSet allNodes() {
    BitSet all = new BitSet();
    all.set(0, view.nodes.size());
    return all;
  }

  private BitSet busyIn(Stage stage) {
    BitSet busy = new BitSet();
    (stage.needsMail() ? mailed.stream() : IntStream.range(0, view.shards()))
        .forEach(shard -> busy.set(view.runner(shard)));
    return busy;
  }

  private Outcome order(int stage, EncodedStage code, BitSet busy) {
    replayed = stage;
    byte[] changed = inputChanged ? input : new byte[0];
    Outcome outcome = await(orders.run(stage, history, code, changed, busy));
    if (!outcome.failed() && orders.isReplaying()) {
      stragglers.afterReplayedStage(view, outcome);
    }
    return outcome;
  }

  private Outcome await(CompletableFuture<Outcome> answer) {
    while (true) {
      CompletableFuture<Outcome> woken = answer.copy();
      scheduler.schedule(REVIEW_INTERVAL, () -> woken.complete(null));
      Outcome outcome = scheduler.await(woken);
      if (outcome != null) {
        registry.onProgress();
        return outcome;
      }
      if (reviewNodes() || reviewStragglers()) {
        return Outcome.of(Failure.ofCallee(Failure.Kind.WITHDRAWN, "the view has changed"));
      }
    }
  }

  private StageReport report(Stage stage, Outcome outcome, long began) {
    return new StageReport(
        stage.name(),
        scheduler.since(began).toMillis(),
        view.nodes.size(),
        NANOSECONDS.toMillis(outcome.taskNanos),
        NANOSECONDS.toMillis(outcome.exchangeNanos),
        NANOSECONDS.toMillis(outcome.slowestShardNanos),
        outcome.slowestShard,
        nameOf(outcome.lastNode),
        outcome.bytesSent);
  }

  @Override
  public List<StageReport> reports() {
    return past.stream().map(PastStage::report).toList();
  }

  /** A worker that misses this hears of it with its next heartbeat, or lets its lease expire. */
  @Override
  public void close() {
    registry.close(id);
    for (int row = 0; view != null && row < view.rows(); row++) {
      PeerAddress leader = view.nodes.get(view.leader(row));
      var unused = registry.transport.call(leader, RpcMethod.ROW_END, view.message(0).toBytes());
    }
  }
}
