package coref.cluster.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.cluster.config.ClusterSecret;
import coref.cluster.config.NodeAddress;
import coref.cluster.config.NodeConfig;
import coref.cluster.node.FreePorts;
import coref.cluster.placement.ShardPlacement;
import coref.cluster.placement.ShardPlacement.Replicas;
import coref.cluster.process.ChildMain;
import coref.cluster.process.ChildSpec;
import coref.cluster.process.JvmOptions;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.lsm.SegmentCache;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One master, a worker for each node, and a driver in this JVM, without ZooKeeper or BookKeeper.
 * Each node has an address of its own in 127/8, since Spark does not speculate within one host.
 */
final class SparkTestCluster implements AutoCloseable {
  final ShardPlacement placement;
  SparkDriver driver;

  private final Path dir;
  private final List<NodeAddress> addresses = new ArrayList<>();
  private final List<NodeConfig> nodes = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private final Map<String, Process> workers = new TreeMap<>();

  /** Keeps each executor's segments in a folder of its own. */
  public static final class LocalFiles extends NodePlugin {
    @Override
    protected TaskEnvironment openEnvironment(NodeConfig node) throws IOException {
      return localSite(Files.createTempDirectory(Path.of(node.dir()), "site"), node.shards());
    }
  }

  /** Nodes are called node_0 and so on. */
  SparkTestCluster(Path dir, int nodeCount, int cores, int shards, Map<String, String> more)
      throws IOException {
    this.dir = dir;
    ClusterSecret.readOrCreate(dir.resolve("secret"));
    for (NodeAddress free : FreePorts.blocks(nodeCount, Optional.empty(), List.of())) {
      addresses.add(new NodeAddress("127.0.0." + (addresses.size() + 1), free.basePort()));
    }
    Map<String, String> settings = new TreeMap<>(more);
    settings.put("spark.deploy.recoveryMode", "NONE");
    // No supervisor runs here, so the master's pages are reached directly, as an operator's are.
    settings.put("node-tls", "off");
    settings.put("spark.plugins", LocalFiles.class.getName());
    for (int i = 0; i < nodeCount; i++) {
      nodes.add(config(i, cores, shards, settings));
      Path folder = Files.createDirectories(dir.resolve(name(i)));
      new ObjectMapper().writeValue(folder.resolve("node.json").toFile(), nodes.get(i));
      for (ChildSpec child : SparkDaemons.of(nodes.get(i))) {
        if (child.main() == SparkWorkerMain.class) {
          workers.put(name(i), start(nodes.get(i), child));
        } else if (i == 0) {
          start(nodes.get(i), child);
        }
      }
    }
    placement = placement(nodeCount, shards);
    startDriver(Map.of());
  }

  private Process start(NodeConfig node, ChildSpec child) throws IOException {
    Files.createDirectories(JvmOptions.scratch(node, child.name()));
    List<String> command =
        new ArrayList<>(List.of(JvmOptions.java(), "-Xmx" + child.heapMb() + "m"));
    command.addAll(JvmOptions.options(node, child.name()));
    command.addAll(child.jvmOptions());
    command.addAll(List.of("-cp", JvmOptions.classPath(), ChildMain.class.getName()));
    command.addAll(List.of(child.main().getName(), node.dir()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(node.path(child.name() + ".out").toFile());
    builder.environment().putAll(child.environment());
    processes.add(builder.start());
    return processes.get(processes.size() - 1);
  }

  /** On the first node, with further settings. */
  void startDriver(Map<String, String> more) throws IOException {
    NodeConfig node = nodes.get(0);
    Map<String, String> settings = new TreeMap<>(node.settings());
    settings.putAll(more);
    driver = new SparkDriver(config(0, node.cores(), node.shards(), settings));
    driver.setPlacement(() -> placement);
  }

  /** Starts a driver on the last node, in a process of its own, and waits for its executors. */
  ProcessHandle startOtherDriver() throws IOException, InterruptedException {
    NodeConfig node = nodes.get(nodes.size() - 1);
    ChildSpec child =
        ChildSpec.everywhere("driver", SparkTestCluster.class, 512, JvmOptions.QUICK_COMPILER_ONLY);
    Process process = start(node, child);
    while (!Files.exists(node.path("has-executors"))) {
      Thread.sleep(50);
    }
    return process.toHandle();
  }

  /** That other driver. */
  public static void main(String[] args) throws Exception {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    SparkDriver driver = new SparkDriver(node);
    while (driver.executors().size() < node.seeds().size()) {
      Thread.sleep(50);
    }
    Files.createFile(node.path("has-executors"));
    Thread.currentThread().join();
  }

  NodeConfig node(int index) {
    return nodes.get(index);
  }

  private NodeConfig config(int node, int cores, int shards, Map<String, String> settings) {
    return new NodeConfig(
        name(node),
        dir.resolve(name(node)).toString(),
        addresses.get(node),
        addresses,
        dir.resolve("secret").toString(),
        shards,
        cores,
        1024,
        60,
        settings);
  }

  /** Shard s runs on node s mod n, and a node's shards have different second holders. */
  static ShardPlacement placement(int nodes, int shards) {
    List<Replicas> copies = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      int second = shard + 1 + (shard / nodes) % (nodes - 1);
      List<String> holders = List.of(name(shard % nodes), name(second % nodes));
      copies.add(new Replicas(holders, holders));
    }
    return new ShardPlacement(copies);
  }

  static String name(int node) {
    return "node_" + node;
  }

  /** Waits until each node has one executor, and the driver has heard from all. */
  void awaitExecutors() throws InterruptedException {
    while (driver.executors().size() < nodes.size()
        || workers.values().stream().anyMatch(worker -> worker.children().count() != 1)) {
      Thread.sleep(20);
    }
  }

  ProcessHandle executor(String node) {
    return workers.get(node).children().findAny().orElseThrow();
  }

  static void signal(ProcessHandle process, String signal)
      throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, process.pid()))
        .start()
        .waitFor();
  }

  static boolean isStopped(ProcessHandle process) {
    try {
      Process ps = new ProcessBuilder("ps", "-o", "state=", "-p", "" + process.pid()).start();
      return new String(ps.getInputStream().readAllBytes(), UTF_8).strip().startsWith("T");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    driver.close();
    for (Process process : processes) {
      List<ProcessHandle> executors = process.children().toList();
      process.destroyForcibly().onExit().join();
      executors.forEach(ProcessHandle::destroyForcibly);
    }
  }

  static TaskEnvironment localSite(Path dir, int shards) throws IOException {
    Storage storage = LocalStorage.open(dir.resolve("storage"), shards);
    return new TaskEnvironment(storage, new SegmentCache(dir.resolve("segments"), storage.blobs()));
  }
}
