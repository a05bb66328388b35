package coref.cluster.spark;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.cluster.node.Address;
import coref.cluster.node.Jvm;
import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import coref.cluster.node.Secret;
import coref.cluster.placement.Placement;
import coref.cluster.placement.Placement.Copies;
import coref.store.Storage;
import coref.store.epoch.Site;
import coref.store.local.LocalStorage;
import coref.store.segment.SegmentFolder;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.TreeMap;

/** A driver in this JVM and an executor process for each node, without ZooKeeper or BookKeeper. */
final class SparkRig implements AutoCloseable {
  final SparkDriver driver;
  final Placement placement;

  private final Properties propertiesBefore = (Properties) System.getProperties().clone();
  private final List<NodeConfig> nodes = new ArrayList<>();
  private final Map<String, Process> executors = new TreeMap<>();

  /** Nodes are called node_0 and so on. Shard s runs on node s mod n. */
  SparkRig(Path dir, int nodeCount, int shards, Map<String, String> settings) throws IOException {
    Path secret = dir.resolve("secret");
    Secret.readOrCreate(secret);
    List<Address> addresses = freeAddresses(nodeCount);
    for (int i = 0; i < nodeCount; i++) {
      Path folder = dir.resolve(name(i));
      Files.createDirectories(folder.resolve("tmp"));
      nodes.add(
          new NodeConfig(
              name(i),
              folder.toString(),
              addresses.get(i),
              addresses,
              secret.toString(),
              shards,
              1,
              4096,
              60,
              settings));
      new ObjectMapper().writeValue(folder.resolve("node.json").toFile(), nodes.get(i));
    }
    List<Copies> copies = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      int second = shard + 1 + (shard / nodeCount) % (nodeCount - 1);
      List<String> holders = List.of(name(shard % nodeCount), name(second % nodeCount));
      copies.add(new Copies(holders, holders));
    }
    placement = new Placement(copies);
    driver = new SparkDriver(nodes.get(0), () -> placement);
  }

  private static String name(int node) {
    return "node_" + node;
  }

  private static List<Address> freeAddresses(int count) {
    List<Address> addresses = new ArrayList<>();
    for (int port = 25_000 + new Random().nextInt(5_000);
        addresses.size() < count;
        port += Port.BLOCK) {
      Address address = new Address("127.0.0.1", port);
      if (List.of(Port.SPARK_DRIVER, Port.DRIVER_BLOCKS, Port.EXECUTOR_BLOCKS).stream()
          .allMatch(p -> isFree(address.port(p)))) {
        addresses.add(address);
      }
    }
    return addresses;
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port)) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }

  /** Starts those that are not running, and waits until all have joined. */
  void startExecutors(String... jvmOptions) throws IOException, InterruptedException {
    for (NodeConfig node : nodes) {
      if (!driver.executors().contains(node.id())) {
        kill(node.id());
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
    while (driver.executors().size() < nodes.size()) {
      if (!executors.values().stream().allMatch(Process::isAlive)) {
        throw new IOException("An executor has exited; see " + nodes.get(0).dir());
      }
      Thread.sleep(50);
    }
  }

  List<Process> executors() {
    return List.copyOf(executors.values());
  }

  /** Also waits until the driver has noticed. */
  void kill(String node) throws InterruptedException {
    Process executor = executors.remove(node);
    if (executor != null) {
      executor.destroyForcibly().waitFor();
    }
    while (driver.executors().contains(node)) {
      Thread.sleep(50);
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

  /** An executor. */
  public static void main(String[] args) throws IOException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    new SparkExecutor(node, localSite(Path.of(node.dir()), node.shards()))
        .serve(Address.parse(args[1]));
    System.exit(0);
  }
}
