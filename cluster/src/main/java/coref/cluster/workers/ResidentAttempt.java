package coref.cluster.workers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.cluster.rpc.RpcClient.PeerAddress;
import coref.cluster.rpc.RpcMethod;
import coref.cluster.workers.Outcome.Fault;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.WorkerFailure;
import coref.model.codec.ByteWriter;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.commons.lang3.SerializationUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The distributor's side of one attempt at an epoch. A stage is one call to each row of the grid.
 *
 * <p>There is one remedy for every fault. The node leaves the view, and each of its shards goes to
 * its other holder. Then the stages so far are ordered again: the moved shards run them, and all
 * others only send the moved ones what they sent before.
 */
final class ResidentAttempt implements EpochWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(ResidentAttempt.class);
  private static final SecureRandom IDS = new SecureRandom();
  private static final int SLOW_FACTOR = 3;
  private static final int MAX_SLOW = 3;
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(1000);

  /** A stage has failed on two nodes, or no node is left to run it. */
  static final class FailedException extends RuntimeException implements WorkerFailure {
    private static final long serialVersionUID = 1L;
    final Fault fault;

    FailedException(String stage, Outcome outcome) {
      super("Stage " + stage + " failed: " + outcome.error);
      fault = outcome.fault;
    }

    @Override
    public boolean isOutOfMemory() {
      return false;
    }

    @Override
    public boolean isBug() {
      return fault == Fault.BUG;
    }
  }

  private record Past(byte[] code, long digest) {}

  private final long id = IDS.nextLong();
  private final WorkerRegistry registry;
  private final List<List<Segment>> segments;
  private final List<List<PeerAddress>> holders;
  private final Function<PeerAddress, String> names;
  private final PeerAddress[] runners;

  /** The nodes of the view, and how many shards each runs. */
  private final Map<PeerAddress, Integer> loads = new LinkedHashMap<>();

  private final Map<PeerAddress, Long> delays = new HashMap<>();
  private final List<Past> past = new ArrayList<>();
  private final List<StageReport> reports = new ArrayList<>();

  /** The shards whose runners have yet to be told of them, and to catch up. */
  private final BitSet moved = new BitSet();

  private BitSet mailed = new BitSet();
  private View view;
  private boolean viewChanged = true;
  private int slowLeft = MAX_SLOW;
  private int versions;
  private long shardsRun;

  /**
   * @param nodes all that may take part
   * @param holders by shard, those of them that have its files, with the runner first
   */
  ResidentAttempt(
      WorkerRegistry registry,
      List<PeerAddress> nodes,
      List<List<PeerAddress>> holders,
      List<List<Segment>> segments,
      Function<PeerAddress, String> names) {
    this.registry = registry;
    this.holders = holders;
    this.segments = segments;
    this.names = names;
    runners = new PeerAddress[segments.size()];
    nodes.forEach(node -> loads.put(node, 0));
    IntStream.range(0, runners.length).forEach(this::place);
    registry.openAttempts.add(id);
  }

  private void place(int shard) {
    runners[shard] =
        holders.get(shard).stream()
            .filter(loads::containsKey)
            .findFirst()
            .or(() -> loads.keySet().stream().min(Comparator.comparing(loads::get)))
            .orElseThrow();
    loads.merge(runners[shard], 1, Integer::sum);
    moved.set(shard);
  }

  private void remove(PeerAddress node) {
    loads.remove(node);
    shardsOf(node).forEach(this::place);
    viewChanged = true;
  }

  private IntStream shardsOf(PeerAddress node) {
    return IntStream.range(0, runners.length).filter(shard -> runners[shard].equals(node));
  }

  @Override
  public Sharding sharding() {
    return new Sharding(runners.length);
  }

  @Override
  public Counters run(Stage stage) {
    long began = System.nanoTime();
    byte[] code = SerializationUtils.serialize(stage);
    for (int failedTasks = 0; ; ) {
      Outcome outcome = viewChanged ? catchUp() : new Outcome();
      if (!outcome.failed()) {
        outcome =
            order(
                past.size(),
                code,
                busyNodes(stage.needsMail()),
                new BitSet(),
                slowLeft > 0 ? NANOSECONDS.toMillis(costOfMoving()) : 0);
      }
      if (!outcome.failed()) {
        long sent = past.isEmpty() ? 0 : reports.get(past.size() - 1).bytesSent();
        if (outcome.bytesReceived != sent) {
          throw new IllegalStateException(
              "%s got %d bytes of mail, of %d sent"
                  .formatted(stage.name(), outcome.bytesReceived, sent));
        }
        past.add(new Past(code, outcome.digest));
        mailed = outcome.mailed;
        report(stage, System.nanoTime() - began, outcome);
        removeIfSlow(outcome);
        return outcome.counters();
      }
      PeerAddress node = view.nodes.get(outcome.faultyNode);
      if (outcome.fault == Fault.SLOW) {
        removeAsSlow(node);
        // Even if it stays, a new view ends the orders under way.
        viewChanged = true;
        continue;
      }
      LOG.warn("{} leaves in stage {}: {}", names.apply(node), past.size(), outcome.error);
      if (outcome.fault == Fault.UNREACHABLE) {
        registry.markAbsent(node);
      }
      if (loads.size() == 1 || (outcome.fault != Fault.UNREACHABLE && ++failedTasks == 2)) {
        throw new FailedException(stage.name(), outcome);
      }
      remove(node);
    }
  }

  /** Announces a new view, and brings the moved shards up to the present stage. */
  private Outcome catchUp() {
    long began = System.nanoTime();
    Outcome outcome = announce();
    for (int stage = 0; stage < past.size() && !moved.isEmpty() && !outcome.failed(); stage++) {
      outcome = order(stage, past.get(stage).code, busyNodes(false), moved, 0);
      if (!outcome.failed() && outcome.digest != past.get(stage).digest) {
        throw new IllegalStateException(
            "Stage %s is not deterministic: two runs on shards %s differ in their output"
                .formatted(reports.get(stage).name(), moved));
      }
    }
    if (!outcome.failed()) {
      if (!past.isEmpty()) {
        long millis = NANOSECONDS.toMillis(System.nanoTime() - began);
        LOG.info("Shards {} caught up on {} stages in {} ms", moved, past.size(), millis);
      }
      moved.clear();
      viewChanged = false;
    }
    return outcome;
  }

  private Outcome announce() {
    List<PeerAddress> nodes = registry.seat(loads.keySet());
    Map<PeerAddress, Integer> places = new HashMap<>();
    nodes.forEach(node -> places.put(node, places.size()));
    int[] byShard = Arrays.stream(runners).mapToInt(places::get).toArray();
    view = new View(registry.term, id, ++versions, nodes, byShard);
    byte[] encoded = view.toBytes();
    long[] open = registry.openAttempts.stream().mapToLong(attempt -> attempt).toArray();
    ByteWriter[] orders = new ByteWriter[view.rows()];
    Arrays.setAll(orders, row -> new ByteWriter().bytes(encoded).longs(open));
    for (int shard : moved.stream().toArray()) {
      ByteWriter stack = new ByteWriter();
      Segment.write(segments.get(shard), stack);
      orders[view.rowOf(view.runner(shard))].varint(shard).bytes(stack);
    }
    return ask(IntStream.range(0, view.rows()), RpcMethod.ROW_VIEW, row -> orders[row].toBytes());
  }

  private BitSet busyNodes(boolean onlyWithMail) {
    BitSet busy = new BitSet();
    if (onlyWithMail) {
      mailed.stream().forEach(shard -> busy.set(view.runner(shard)));
    } else {
      busy.set(0, view.nodes.size());
    }
    return busy;
  }

  private Outcome order(
      int stage, byte[] code, BitSet busy, BitSet recipients, long patienceMillis) {
    ByteWriter run = view.message(0).varint(stage).bytes(recipients.toByteArray()).bytes(code);
    byte[] order =
        view.message(0).bytes(busy.toByteArray()).varint(patienceMillis).bytes(run).toBytes();
    return ask(busy.stream().map(view::rowOf).distinct(), RpcMethod.ROW_RUN, row -> order);
  }

  private Outcome ask(IntStream rows, RpcMethod method, IntFunction<byte[]> order) {
    OutcomeCollector all = new OutcomeCollector();
    for (int row : rows.toArray()) {
      int leader = view.leader(row);
      all.expect(leader, registry.client.call(view.nodes.get(leader), method, order.apply(row)));
    }
    try {
      return all.close().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during a stage", e);
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Rent or buy: a node leaves once it has cost more than moving its shards would. A heavy shard
   * would be as slow elsewhere, so only time in which its tasks were kept from the CPU counts.
   */
  private void removeIfSlow(Outcome stage) {
    long others = (stage.nodeNanos - stage.lastNodeNanos) / Math.max(1, stage.nodesRun - 1);
    if (stage.nodesRun < 2
        || stage.lastNodeNanos <= SLOW_FACTOR * Math.max(others, stage.lastNodeCpuNanos)) {
      return;
    }
    PeerAddress node = view.nodes.get(stage.lastNode);
    long delay = delays.merge(node, stage.lastNodeNanos - others, Long::sum);
    if (slowLeft > 0 && delay > costOfMoving()) {
      removeAsSlow(node);
    }
  }

  /** A mean shard's work so far, and a little. */
  private long costOfMoving() {
    long millis = reports.stream().mapToLong(StageReport::taskMillis).sum();
    return MIN_DELAY_NANOS + MILLISECONDS.toNanos(millis) / runners.length;
  }

  private void removeAsSlow(PeerAddress node) {
    slowLeft--;
    if (shardsOf(node)
        .allMatch(shard -> holders.get(shard).stream().filter(loads::containsKey).count() > 1)) {
      LOG.warn("{} is slow, and leaves in stage {}", names.apply(node), past.size());
      registry.markSlow(node);
      remove(node);
    }
  }

  private void report(Stage stage, long nanos, Outcome outcome) {
    shardsRun += outcome.shardsRun;
    reports.add(
        new StageReport(
            stage.name(),
            NANOSECONDS.toMillis(nanos),
            view.nodes.size(),
            NANOSECONDS.toMillis(outcome.taskNanos),
            NANOSECONDS.toMillis(outcome.exchangeNanos),
            NANOSECONDS.toMillis(outcome.slowestShardNanos),
            outcome.slowestShard,
            names.apply(view.nodes.get(outcome.lastNode)),
            outcome.bytesSent));
  }

  @Override
  public List<StageReport> reports() {
    return List.copyOf(reports);
  }

  @Override
  public void close() {
    registry.openAttempts.remove(id);
    LOG.info("{} stages ran {} of {} tasks", past.size(), shardsRun, past.size() * runners.length);
    for (int row = 0; view != null && row < view.rows(); row++) {
      PeerAddress leader = view.nodes.get(view.leader(row));
      var unused = registry.client.call(leader, RpcMethod.ROW_END, view.message(0).toBytes());
    }
  }
}
