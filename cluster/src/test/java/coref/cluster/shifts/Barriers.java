package coref.cluster.shifts;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.cluster.shifts.Crew.Seat;
import coref.inference.stage.Tally;
import coref.store.EpochReport.StageReport;
import coref.store.Manifest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A benchmark: the real distributor, and any number of one-core nodes that only let time pass. It
 * shows what barriers cost, and what a stage costs the distributor. See {@code bench/barriers}.
 */
final class Barriers implements Courier {
  private static final int STAGES = 20;
  private static final int EPOCHS = 2;
  private static final long STAGE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long EXCHANGE_NANOS = Duration.ofMillis(20).toNanos();

  // Standard deviations of the logarithm: between nodes, a node's tasks, and a task's shards.
  private static final double NODES_DIFFER = 0.2;
  private static final double TASKS_DIFFER = 0.12;
  private static final double SHARDS_DIFFER = 0.12;

  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private final Map<Seat, Double> paces = new ConcurrentHashMap<>();
  private final Random random = new Random(1);
  private final long nanosAShard;
  private long tasks;
  private long orderBytes;

  private Barriers(int shardsANode) {
    nanosAShard = STAGE_NANOS / shardsANode;
  }

  /** Arguments: nodes, and shards a node. */
  public static void main(String[] args) throws IOException {
    int nodes = Integer.parseInt(args[0]);
    int shards = nodes * Integer.parseInt(args[1]);
    Barriers courier = new Barriers(shards / nodes);
    var placement = SparkRig.placement(nodes, shards);
    Crew crew = new Crew(() -> placement, Duration.ofNanos(-1), () -> 0);
    for (int node = 0; node < nodes; node++) {
      crew.joined(new Seat(SparkRig.name(node), String.valueOf(1_000_000_000 + node), 1));
    }
    Manifest base = Manifest.empty(shards, 0);
    for (int epoch = 1; epoch <= EPOCHS; epoch++) {
      long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      courier.orderBytes = 0;
      Plan plan = Plan.of(base, 0, new Routes.Hops(64, 1 << 10));
      SparkWorkers workers = new SparkWorkers(courier, crew, new Lineage(base, plan), 0, () -> {});
      for (int stage = 0; stage < STAGES; stage++) {
        // Every other stage has mail enough for one hop.
        workers.run(new Gossip(stage % 2 == 0 ? 1 : 1 << 30));
      }
      long millis = workers.reports().stream().mapToLong(StageReport::millis).sum();
      long busy =
          workers.reports().stream().mapToLong(r -> r.taskMillis() + r.exchangeMillis()).sum();
      cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu;
      System.out.printf(
          "epoch %d, a stage: %d ms, %d%% at the barrier; the distributor's CPU %d ms, orders %d KB%n",
          epoch,
          millis / STAGES,
          100 - 100 * busy / (millis * nodes),
          NANOSECONDS.toMillis(cpu) / STAGES,
          courier.orderBytes / STAGES / 1024);
    }
    courier.clock.shutdownNow();
  }

  @Override
  public List<Errand> send(
      int shuffle, Work work, List<Task> all, BiConsumer<Integer, Reply> replies) {
    List<Errand> errands = new ArrayList<>();
    for (Task task : all) {
      int place = errands.size();
      orderBytes += task.order().mail().length;
      task.order().rows().forEach(rows -> orderBytes += rows.writes().length);
      Idler idler = new Idler(work, task, reply -> replies.accept(place, reply));
      idler.nextAfter(EXCHANGE_NANOS);
      errands.add(idler);
    }
    return errands;
  }

  private double noise(double deviation) {
    return Math.exp(deviation * random.nextGaussian());
  }

  private final class Idler implements Errand {
    private final Work work;
    private final Task task;
    private final Consumer<Reply> replies;
    private final double pace;
    private final BitSet filled = new BitSet();
    private final Set<Integer> passed = ConcurrentHashMap.newKeySet();
    private final List<Outcome> outcomes = new ArrayList<>();

    Idler(Work work, Task task, Consumer<Reply> replies) {
      this.work = work;
      this.task = task;
      this.replies = replies;
      this.pace =
          paces.computeIfAbsent(task.seat(), any -> noise(NODES_DIFFER)) * noise(TASKS_DIFFER);
    }

    void nextAfter(long nanos) {
      var unused = clock.schedule(this::next, nanos, NANOSECONDS);
    }

    private void next() {
      for (int shard : task.order().parts()) {
        if (work instanceof Work.RunStage run && passed.add(shard)) {
          long nanos = (long) (nanosAShard * pace * noise(SHARDS_DIFFER));
          outcomes.add(
              new Outcome(shard, new Tally(), 1, ((Gossip) run.stage()).messages(), nanos));
          Routes routes = run.routes();
          int from = routes.isRelayed(outcomes.get(0)) ? routes.relayPartition(0) : 0;
          filled.set(from, routes.writesPartition(outcomes.size()));
          replies.accept(new Reply.Reached(shard));
          nextAfter(nanos);
          return;
        }
      }
      if (work instanceof Work.Relay relay) {
        filled.set(0, relay.routes().shards());
      }
      Block.Holder holder = new Block.Holder(task.seat().executor(), "10.0.100.100", 7710);
      replies.accept(new Reply.Done(holder, ++tasks, filled, outcomes, EXCHANGE_NANOS));
    }

    @Override
    public void skip(int shard) {
      passed.add(shard);
    }

    @Override
    public void cancel() {
      passed.addAll(task.order().parts());
    }
  }
}
