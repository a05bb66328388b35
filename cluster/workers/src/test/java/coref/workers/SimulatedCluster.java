package coref.workers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.coordination.placement.ShardPlacement;
import coref.dataflow.Packet;
import coref.dataflow.codec.ByteReader;
import coref.replication.replicas.ReplicaPlan;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import coref.store.worker.TaskEnvironment;
import coref.workers.executor.Machine;
import coref.workers.executor.Worker;
import coref.workers.protocol.CheckedTransport;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.Transport;
import coref.workers.protocol.View;
import coref.workers.protocol.WorkerBudget;
import coref.workers.protocol.WorkerExit;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Real workers and distributors on a {@link SimulatedNetwork}, with simulated supervisors. */
final class SimulatedCluster {
  static final String VERSION = "1.0";
  static final String DISTRIBUTOR = "distributor";
  static final int KILLED = 137;
  private static final Duration RESTART_TIME = Duration.ofSeconds(4);

  final SimulatedNetwork network;
  final List<Node> nodes = new ArrayList<>();
  final int shards;
  ExchangeSettings settings = ExchangeSettings.STANDARD;

  ReplicaPlan plan = ReplicaPlan.NONE;

  /** Is called before each task. */
  BiConsumer<Node, ShardTask> beforeTask = (node, task) -> {};

  /** Is called when a node is ordered to run a stage. */
  BiConsumer<Node, RunOrder> beforeOrder = (node, order) -> {};

  /** Whether each wait is long enough for all that a node can compute ahead. */
  boolean fillsWaits;

  /** How many views the row leaders have been sent. */
  int views;

  /** Where tasks find storage; or null for stages that need none. */
  TaskEnvironment environment;

  /** The process of the one that was last elected. */
  SimulatedNetwork.Process distributor;

  private final Path folder;
  private long terms;

  SimulatedCluster(long seed, int nodeCount, int shards, Path folder) {
    this.network = new SimulatedNetwork(seed);
    this.shards = shards;
    this.folder = folder;
    IntStream.range(0, nodeCount).forEach(index -> nodes.add(new Node("n" + index)));
  }

  /** Elects a new distributor. Each of a node's shards has another second holder. */
  ResidentEngine elect() {
    SimulatedNetwork.Process process = network.new Process(DISTRIBUTOR);
    distributor = process;
    Map<PeerAddress, String> live = new LinkedHashMap<>();
    nodes.forEach(node -> live.put(node.address, node.name));
    terms++;
    ResidentEngine engine =
        new ResidentEngine(
            new WorkerRegistry(terms, terms << 32, VERSION, process, process, () -> live),
            settings);
    int count = nodes.size();
    List<ShardPlacement.Replicas> copies = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      List<String> holders =
          List.of(nodes.get(shard % count).name, nodes.get(secondHolder(shard, count)).name);
      copies.add(new ShardPlacement.Replicas(holders, holders));
    }
    ShardPlacement placement = new ShardPlacement(copies);
    engine.setPlacement(() -> placement);
    engine.setReplicaPlan(() -> plan);
    return engine;
  }

  static int secondHolder(int shard, int nodes) {
    return (shard + 1 + shard / nodes % Math.max(1, nodes - 1)) % nodes;
  }

  /** Ends the test's call into a distributor that has died. No distributor catches an error. */
  static final class DistributorDied extends Error {
    private static final long serialVersionUID = 1L;
  }

  /** Call it from an event, while the test's thread waits in that distributor. */
  void killDistributor() {
    distributor.kill();
    throw new DistributorDied();
  }

  int tasksRun() {
    return nodes.stream().mapToInt(node -> node.tasksRun).sum();
  }

  EpochWorkers begin(ResidentEngine engine) {
    return engine.begin(Manifest.empty(shards, 0), 0);
  }

  /** Cuts a node off from all others and from the distributor, both ways; or heals that. */
  void isolate(Node node, boolean cut) {
    BiConsumer<String, String> change = cut ? network::cut : network::heal;
    List<String> hosts = new ArrayList<>(List.of(DISTRIBUTOR));
    nodes.stream().filter(other -> !other.equals(node)).forEach(other -> hosts.add(other.name));
    for (String host : hosts) {
      change.accept(node.name, host);
      change.accept(host, node.name);
    }
  }

  final class Node implements Machine {
    WorkerBudget budget = WorkerBudget.UNLIMITED;
    final String name;
    final PeerAddress address;
    String version = VERSION;
    long heapBytes = 1L << 30;
    long taskNanos = MILLISECONDS.toNanos(10);

    /** By what factor other processes keep its tasks from the CPU. */
    int slowness = 1;

    /** So many of its next tasks take no time, as if they were answered from memory. */
    int repeatedTasks;

    /** Its calls to other workers fail at once, as behind a firewall. Their calls to it do not. */
    Predicate<PeerAddress> reaches = peer -> true;

    long mostUnacknowledgedBytes;
    int tasksBegun;
    boolean cold;
    int stealPercent;
    int tasksRun;
    int exits;
    SimulatedNetwork.Process process;
    Worker worker;
    private Executor core;
    private Executor mailThread;
    private long unacknowledgedBytes;
    long cpuNanos;
    private Duration exitedAt;
    private int exitCode;

    Node(String name) {
      this.name = name;
      address = new PeerAddress(name, 7008);
      network.new Process(name)
          .listen(
              Transport.supervisorOf(address),
              (method, question) -> completedFuture(WorkerExit.answer(question, this::exitCode)));
      start();
    }

    private OptionalInt exitCode(Duration within) {
      return exits > 0 && network.now().minus(exitedAt).compareTo(within) <= 0
          ? OptionalInt.of(exitCode)
          : OptionalInt.empty();
    }

    /** Replaces the worker at once, with this node's present settings. */
    void start() {
      if (process != null) {
        process.kill();
      }
      spilled().forEach(File::delete);
      process = network.new Process(name);
      core = process.thread(() -> repeatedTasks-- > 0 ? 0 : taskNanos * slowness);
      mailThread = process.thread(() -> network.random.nextInt(200_000));
      worker =
          new Worker(address, version, process, new CheckedTransport(this::call, process), this);
      process.listen(address, this::answer);
    }

    private CompletableFuture<byte[]> answer(RpcMethod method, byte[] payload) {
      views += method == RpcMethod.ROW_VIEW ? 1 : 0;
      if (method == RpcMethod.RUN || method == RpcMethod.ROW_RUN) {
        ByteReader in = new ByteReader(payload);
        if (method == RpcMethod.ROW_RUN) { // A leader's order to itself does not pass here.
          View.Id.read(in);
          in.skipBytes();
          in.varint();
          in.count();
          in = new ByteReader(in.bytes());
        }
        View.Id.read(in);
        beforeOrder.accept(this, RunOrder.read(in));
      }
      return worker.answer(method, payload);
    }

    private CompletableFuture<byte[]> call(PeerAddress peer, RpcMethod method, byte[] payload) {
      if (!reaches.test(peer)) {
        return CompletableFuture.failedFuture(new IOException("cannot be reached"));
      }
      unacknowledgedBytes += payload.length;
      mostUnacknowledgedBytes = Math.max(mostUnacknowledgedBytes, unacknowledgedBytes);
      return process
          .call(peer, method, payload)
          .whenComplete((answer, failure) -> unacknowledgedBytes -= payload.length);
    }

    /** It closes no connection, so each peer finds that out with its next call. */
    void losePower() {
      process.vanish();
      exit(KILLED);
    }

    /** Its supervisor starts it again. */
    void exit(int code) {
      if (!process.isDead()) {
        process.kill();
        exits++;
        exitedAt = network.now();
        exitCode = code;
        network.after(RESTART_TIME, this::start);
      }
    }

    List<File> spilled() {
      File[] files = folder.resolve(name).toFile().listFiles();
      return files == null ? List.of() : List.of(files);
    }

    boolean holdsData() {
      return worker.bufferedBytes() > 0 || !spilled().isEmpty();
    }

    @Override
    public Executor cores() {
      return core;
    }

    @Override
    public WorkerBudget budget() {
      return budget;
    }

    @Override
    public Executor spareThreads() {
      return process.thread(() -> taskNanos * slowness);
    }

    @Override
    public Executor idleThreads() {
      return fillsWaits ? Runnable::run : work -> {};
    }

    @Override
    public Executor mailThread() {
      return mailThread;
    }

    @Override
    public ShardTask.Result run(ShardTask task, List<StageWrites> earlier, List<Packet> received) {
      tasksBegun++;
      beforeTask.accept(this, task);
      tasksRun++;
      cpuNanos += taskNanos;
      ShardTask.Result result =
          environment == null
              ? task.runWithoutStorage(earlier, received)
              : task.run(environment, earlier, received);
      return new ShardTask.Result(
          result.writes(), result.packets(), result.counters(), taskNanos * slowness);
    }

    @Override
    public long heapBytes() {
      return heapBytes;
    }

    @Override
    public Path spillFolder() {
      folder.resolve(name).toFile().mkdirs();
      return folder.resolve(name);
    }

    @Override
    public long processCpuNanos() {
      return cpuNanos;
    }

    @Override
    public long threadCpuNanos() {
      return cpuNanos;
    }

    @Override
    public int stealPercent() {
      return stealPercent;
    }

    @Override
    public boolean asksToBeSpared() {
      return cold;
    }

    @Override
    public long progress() {
      return cpuNanos;
    }
  }
}
