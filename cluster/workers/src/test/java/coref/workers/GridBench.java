package coref.workers;

import com.google.common.collect.Iterables;
import com.sun.management.OperatingSystemMXBean;
import coref.common.ThreadPools;
import coref.config.ClusterSecret;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.dataflow.Packet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.EventLoop;
import coref.rpc.RpcClient;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer;
import coref.rpc.Scheduler;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import coref.workers.executor.Machine;
import coref.workers.executor.Worker;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.StageHistory;
import coref.workers.protocol.Transport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times the coordination alone: many workers in each JVM, over TLS on loopback. See bench/grid. */
final class GridBench {
  private static final String HOST = "127.0.0.1";
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private GridBench() {}

  private static NodeConfig config(Path dir) throws IOException {
    ClusterSecret.readOrCreate(dir.resolve("secret"));
    List<NodeAddress> seeds =
        IntStream.of(1, 2, 3).mapToObj(i -> new NodeAddress(HOST, i)).toList();
    String secret = dir.resolve("secret").toString();
    return new NodeConfig("n", dir.toString(), seeds.get(0), seeds, secret, 1, 1, 1, 1, Map.of());
  }

  /** The workers of one JVM share its one core. */
  private record LightMachine(Executor cores, Executor mailThread, Path spillFolder)
      implements Machine {
    @Override
    public ShardTask.Result run(ShardTask task, List<StageWrites> earlier, List<Packet> received) {
      return task.runWithoutStorage(earlier, received);
    }

    @Override
    public long heapBytes() {
      return 1L << 32;
    }

    /** The wall clock, so that no worker counts as starved. */
    @Override
    public long processCpuNanos() {
      return System.nanoTime();
    }

    @Override
    public long threadCpuNanos() {
      return System.nanoTime();
    }

    @Override
    public long progress() {
      return 0;
    }
  }

  /** Each of a node's shards has another second holder. */
  private static ResidentAttempt attempt(
      WorkerRegistry registry, List<PeerAddress> nodes, Manifest base) {
    int shards = base.sharding().shards();
    int count = nodes.size();
    List<List<PeerAddress>> holders =
        IntStream.range(0, shards)
            .mapToObj(i -> List.of(nodes.get(i % count), nodes.get((i + 1 + i / count) % count)))
            .toList();
    return new ResidentAttempt(
        registry,
        new ShardRunners(nodes, holders, node -> 1),
        base,
        ExchangeSettings.STANDARD,
        new byte[0],
        StageHistory.EMPTY);
  }

  /** Its stacks are as deep as those of a large corpus, since each view brings them. */
  private static Manifest madeUpSnapshot(int shards) {
    Random random = new Random(1);
    Supplier<Segment> segment =
        () ->
            new Segment(
                TableFamily.RECORD,
                random.nextLong(1L << 40),
                1 << 20,
                random.nextInt(),
                random.nextInt(),
                0,
                1 << 20,
                List.of());
    return Manifest.empty(shards, 0)
        .withSegments(
            Stream.generate(
                    () ->
                        Stream.generate(segment).limit(Integer.getInteger("entries", 120)).toList())
                .limit(shards)
                .toList());
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  /** DIR PORT WORKERS JVMS, and then the number of this JVM, or "drive". */
  public static void main(String[] args) throws Exception {
    NodeConfig node = config(Path.of(args[0]));
    int port = Integer.parseInt(args[1]);
    int count = Integer.parseInt(args[2]);
    int jvms = Integer.parseInt(args[3]);
    EventLoop loop = new EventLoop();
    Scheduler scheduler = Scheduler.of(loop);
    if (args[4].equals("drive")) {
      Map<PeerAddress, String> live = new LinkedHashMap<>();
      IntStream.range(0, count).forEach(i -> live.put(new PeerAddress(HOST, port + i), "n" + i));
      Transport transport = new RpcClient(loop, node, PATIENCE, Duration.ZERO)::call;
      WorkerRegistry registry = new WorkerRegistry(1, 0, "", scheduler, transport, () -> live);
      Iterables.partition(live.keySet(), 64).forEach(some -> registry.probeAll(some).join());
      drive(registry, port, count, jvms);
      return;
    }
    Machine machine =
        new LightMachine(
            Executors.newSingleThreadExecutor(ThreadPools.daemons("task")),
            Executors.newSingleThreadExecutor(ThreadPools.daemons("mail")),
            Path.of(node.dir()));
    AtomicLong calls = new AtomicLong();
    for (int i = Integer.parseInt(args[4]); i < count; i += jvms) {
      RpcClient client = new RpcClient(loop, node, PATIENCE, Duration.ZERO);
      Transport counted =
          (peer, method, payload) -> {
            calls.incrementAndGet();
            return client.call(peer, method, payload);
          };
      Worker worker = new Worker(new PeerAddress(HOST, port + i), "", scheduler, counted, machine);
      boolean[] dead = {false};
      RpcServer.RpcHandler withStatus =
          (method, payload) -> {
            if (method == RpcMethod.FOUND || dead[0]) {
              dead[0] = true;
              throw new IllegalStateException("playing dead");
            }
            if (method != RpcMethod.STATUS) {
              return worker.answer(method, payload);
            }
            return CompletableFuture.completedFuture(
                new ByteWriter().varint(cpuNanos()).varint(calls.get()).toBytes());
          };
      new RpcServer(loop, node, withStatus).listen(new InetSocketAddress(HOST, port + i));
    }
    System.out.println("ready");
    Thread.currentThread().join();
  }

  private static long[] totals(WorkerRegistry registry, int port, int jvms) {
    long[] sums = {0, 0, cpuNanos(), System.nanoTime()};
    for (int jvm = 0; jvm < jvms; jvm++) {
      PeerAddress first = new PeerAddress(HOST, port + jvm);
      ByteReader in =
          new ByteReader(registry.transport.call(first, RpcMethod.STATUS, new byte[0]).join());
      sums[0] += in.varint();
      sums[1] += in.varint();
    }
    return sums;
  }

  private record Case(String name, int stages, int messages, boolean needsMail, int bytes) {
    Case(String name, int stages, int messages, boolean needsMail) {
      this(name, stages, messages, needsMail, 32);
    }
  }

  private static void drive(WorkerRegistry registry, int port, int count, int jvms) {
    List<PeerAddress> nodes =
        IntStream.range(0, count).mapToObj(i -> new PeerAddress(HOST, port + i)).toList();
    int shards = 4 * count;
    Manifest base = madeUpSnapshot(shards);
    List<Case> heavy =
        List.of(
            new Case("(warming)", 100, 0, false),
            new Case("connecting", 0, shards, false),
            new Case("(warming)", 10, shards, false, 256),
            new Case("1 KB a pair", 10, shards, false, 48),
            new Case("4 KB a pair", 6, shards, false, 240),
            new Case("15 KB a pair", 4, shards, false, 944),
            new Case("32 KB a pair", 3, shards, false, 2032));
    List<Case> cases =
        Boolean.getBoolean("heavy")
            ? heavy
            : List.of(
                new Case("(connecting)", 60, -8, false),
                new Case("(connecting)", 10, 4, false),
                new Case("(warming)", 20, 100, false),
                new Case("(warming)", 200, 0, false),
                new Case("only the view", 0, 0, false),
                new Case("only the view", 0, 0, false),
                new Case("only the view", 0, 0, false),
                new Case("no mail", 50, 0, false),
                new Case("16 messages in all", 200, -shards / 16, true),
                new Case("1 message a shard", 30, 1, true),
                new Case("10 a shard", 20, 10, false),
                new Case("100 a shard", 10, 100, false),
                new Case("2,000 a shard", 3, 2000, false));
    System.out.printf("%d workers; for each stage: wall ms, CPU ms of a worker,", count);
    System.out.println(" calls of a worker, CPU ms of the distributor, nodes left");
    for (Case one : cases) {
      long[] before = totals(registry, port, jvms);
      try (ResidentAttempt attempt = attempt(registry, nodes, base)) {
        long sent = attempt.run(new Scatter(0, one.messages, one.bytes, false, false)).get("sent");
        before = one.stages == 0 ? before : totals(registry, port, jvms);
        for (int stage = 1; stage <= one.stages; stage++) {
          var counters =
              attempt.run(new Scatter(stage, one.messages, one.bytes, false, one.needsMail));
          if (counters.get("received") != sent) {
            throw new AssertionError("mail was lost or repeated");
          }
          sent = counters.get("sent");
        }
        long[] after = totals(registry, port, jvms);
        double stages = Math.max(1, one.stages);
        System.out.printf(
            "%-20s %9.1f %8.3f %7.2f %7.2f %5d%n",
            one.name,
            (after[3] - before[3]) / 1e6 / stages,
            (after[0] - before[0]) / 1e6 / stages / count,
            (after[1] - before[1]) / stages / count,
            (after[2] - before[2]) / 1e6 / stages,
            attempt.reports().get(one.stages).cores());
      }
    }
    try (ResidentAttempt attempt = attempt(registry, nodes, base)) {
      IntStream.range(0, 10)
          .forEach(stage -> attempt.run(new Scatter(stage, 100, 32, true, false)));
      PeerAddress victim = nodes.get(count / 3);
      registry
          .transport
          .call(victim, RpcMethod.FOUND, new byte[0])
          .exceptionally(dead -> null)
          .join();
      long[] before = totals(registry, port, jvms);
      long received = attempt.run(new Scatter(10, 0, 32, true, false)).get("received");
      long[] after = totals(registry, port, jvms);
      System.out.printf(
          "losing a worker after 10 stages: %.0f ms, %.1f ms of each worker's CPU, mail is %s%n",
          (after[3] - before[3]) / 1e6,
          (after[0] - before[0]) / 1e6 / count,
          received == 100L * shards ? "whole" : "WRONG");
    }
  }
}
