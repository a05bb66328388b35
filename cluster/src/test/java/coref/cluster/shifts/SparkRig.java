package coref.cluster.shifts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.cluster.node.Address;
import coref.cluster.node.FreePorts;
import coref.cluster.node.Jvm;
import coref.cluster.node.NodeConfig;
import coref.cluster.node.Secret;
import coref.cluster.placement.Placement;
import coref.cluster.placement.Placement.Copies;
import coref.store.Storage;
import coref.store.epoch.Site;
import coref.store.local.LocalStorage;
import coref.store.segment.SegmentFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;

/** A driver in this JVM and an executor process for each node, without ZooKeeper or BookKeeper. */
final class SparkRig implements AutoCloseable {
  /** The exit code of an executor that a test has killed. */
  static final int KILLED = 77;

  final Placement placement;
  SparkDriver driver;

  private final Properties propertiesBefore = (Properties) System.getProperties().clone();
  private final Path dir;
  private final List<Address> addresses;
  private final List<NodeConfig> nodes = new ArrayList<>();
  private final Map<String, Process> executors = new TreeMap<>();
  private int term;

  /** Nodes are called node_0 and so on. */
  SparkRig(Path dir, int nodeCount, int cores, int shards, Map<String, String> settings)
      throws IOException {
    this.dir = dir;
    Secret.readOrCreate(dir.resolve("secret"));
    addresses = FreePorts.blocks(nodeCount, Optional.empty(), List.of());
    for (int i = 0; i < nodeCount; i++) {
      Path folder = dir.resolve(name(i));
      Files.createDirectories(folder.resolve("tmp"));
      nodes.add(config(i, cores, shards, settings));
      new ObjectMapper().writeValue(folder.resolve("node.json").toFile(), nodes.get(i));
    }
    placement = placement(nodeCount, shards);
    startDriver(Map.of());
  }

  /** Executors that are running will join it. */
  void replaceDriver(Map<String, String> settings) throws IOException {
    driver.close();
    startDriver(settings);
  }

  private void startDriver(Map<String, String> more) throws IOException {
    NodeConfig node = nodes.get(0);
    Map<String, String> settings = new TreeMap<>(node.settings());
    settings.putAll(more);
    driver = new SparkDriver(config(0, node.cores(), node.shards(), settings));
    driver.follow(() -> placement);
    Files.writeString(dir.resolve("next-term"), String.valueOf(++term));
    Files.move(dir.resolve("next-term"), dir.resolve("term"), ATOMIC_MOVE);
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
        4096,
        60,
        settings);
  }

  /** Shard s runs on node s mod n, and a node's shards have different second holders. */
  static Placement placement(int nodes, int shards) {
    List<Copies> copies = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      int second = shard + 1 + (shard / nodes) % (nodes - 1);
      List<String> holders = List.of(name(shard % nodes), name(second % nodes));
      copies.add(new Copies(holders, holders));
    }
    return new Placement(copies);
  }

  static String name(int node) {
    return "node_" + node;
  }

  /** Starts those that are not running, and waits until all have joined. */
  void startExecutors(String... jvmOptions) throws IOException, InterruptedException {
    do {
      startMissing(jvmOptions);
      Thread.sleep(20);
    } while (driver.executors().size() < nodes.size());
  }

  private void startMissing(String... jvmOptions) throws IOException, InterruptedException {
    for (NodeConfig node : nodes) {
      Process last = executors.get(node.id());
      if (last != null && !last.isAlive()) {
        if (last.exitValue() != KILLED) {
          throw new IOException("An executor has exited; see " + node.dir());
        }
        forget(node.id());
      }
      if (!executors.containsKey(node.id())) {
        List<String> command = new ArrayList<>(List.of(Jvm.java(), "-Xmx600m"));
        command.addAll(Jvm.options(node, "executor"));
        command.addAll(List.of(jvmOptions));
        command.addAll(List.of("-cp", Jvm.classPath(), SparkRig.class.getName()));
        command.addAll(List.of(node.dir(), nodes.get(0).address().toString()));
        executors.put(
            node.id(),
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(node.path("executor.out").toFile())
                .start());
      }
    }
  }

  Map<String, Process> executors() {
    return Map.copyOf(executors);
  }

  /** Waits until the driver has noticed that the node's executor died, so that it starts anew. */
  private void forget(String node) throws InterruptedException {
    executors.remove(node).waitFor();
    while (driver.executors().contains(node)) {
      Thread.sleep(50);
    }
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
    executors.values().forEach(executor -> executor.destroyForcibly().onExit().join());
    driver.close();
    System.setProperties(propertiesBefore);
  }

  static Site localSite(Path dir, int shards) throws IOException {
    Storage storage = LocalStorage.open(dir.resolve("storage"), shards);
    return new Site(storage, new SegmentFolder(dir.resolve("segments"), storage.blobs()));
  }

  /** An executor. The file "term" stands in for ZooKeeper. */
  public static void main(String[] args) throws Exception {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    Path folder = Path.of(node.dir());
    SparkExecutor executor = new SparkExecutor(node, localSite(folder, node.shards()));
    ProcessHandle test = ProcessHandle.current().parent().orElseThrow();
    for (String served = ""; test.isAlive(); Thread.sleep(50)) {
      String term = Files.readString(folder.resolveSibling("term"));
      if (!term.equals(served)) {
        served = term;
        executor.serve(Address.parse(args[1]), () -> true);
      }
    }
    System.exit(0);
  }
}
