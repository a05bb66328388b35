package coref.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.config.ClusterSecret;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.config.RemovedSettings;
import coref.coordination.process.JvmOptions;
import coref.coordination.zookeeper.Founding;
import coref.coordination.zookeeper.NodeStatus;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.rpc.StatusClient;
import coref.rpc.tls.NodeTls;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Several nodes on this machine. Their folder holds the secret, {@code cluster.json}, and for each
 * node its settings and its own folder.
 */
public final class LocalCluster {
  private static final long POLL_MILLIS = 200;
  private static final long STOP_SECONDS = 15;
  private static final Duration FOUNDING_TIMEOUT = Duration.ofMinutes(2);

  /** There once the cluster has served. From then on, empty folders are lost ones. */
  private static final String FOUNDED = "founded";

  /**
   * What a new cluster is like. An existing one keeps its ports and shards.
   *
   * @param port the first node's; empty for any that are free
   */
  public record Settings(
      int nodes,
      Optional<Integer> port,
      int shards,
      int cores,
      int memoryMb,
      int lostAfterSeconds,
      Map<String, String> settings) {}

  /** The contents of {@code cluster.json}. */
  public record ClusterFile(String token, List<NodeEntry> nodes) {}

  /** One node of the listing. */
  public record NodeEntry(String id, long pid, String url, String data, List<String> command) {}

  private final Path dir;
  private final Map<String, Process> started = new HashMap<>();

  public LocalCluster(Path dir) {
    try {
      this.dir = asFounded(dir.toAbsolutePath().normalize());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The folder by the name that its nodes' settings and processes have, which may be through a
   * link. A copy is refused, since its settings lead to the original's data.
   */
  private static Path asFounded(Path dir) throws IOException {
    Path first = dir.resolve(id(0) + ".json");
    if (!Files.exists(first)) {
      return dir;
    }
    Path founded = Path.of(NodeConfig.read(first).secretFile()).toAbsolutePath().getParent();
    if (!Files.exists(founded) || !Files.isSameFile(founded, dir)) {
      throw new BadInputException(
          ("%s is a copy of the cluster in %s, or was moved from there. A cluster runs only in the"
                  + " folder where it was founded: put it back there, or use `coref export` and"
                  + " `coref restore`. Nothing was changed.")
              .formatted(dir, founded));
    }
    return founded;
  }

  /** The nodes' settings, in order. */
  public List<NodeConfig> nodes() throws IOException {
    List<NodeConfig> nodes = new ArrayList<>();
    while (Files.exists(configFile(id(nodes.size())))) {
      nodes.add(NodeConfig.read(configFile(id(nodes.size()))));
    }
    return nodes;
  }

  /** Changes the settings of the nodes that are there. Those that it changes have to be down. */
  public void reconfigure(UnaryOperator<NodeConfig> change) throws IOException {
    List<NodeConfig> changed = new ArrayList<>();
    for (NodeConfig node : nodes()) {
      NodeConfig next = change.apply(node);
      if (!next.equals(node)) {
        if (supervisor(node).isPresent()) {
          throw new BadInputException(
              "%s runs with other settings. To change them, run `coref cluster down` first. Nothing was changed."
                  .formatted(node.id()));
        }
        changed.add(next);
      }
    }
    for (NodeConfig node : changed) {
      node.write(configFile(node.id()));
    }
  }

  /** Migrates the stored settings, from which no option can remove one. Returns what it dropped. */
  public Set<String> dropRemovedSettings() throws IOException {
    Set<String> dropped = new TreeSet<>();
    for (NodeConfig node : nodes()) {
      List<String> removed = RemovedSettings.among(node.settings());
      if (!removed.isEmpty()) {
        node.without(removed).write(configFile(node.id()));
        dropped.addAll(removed);
      }
    }
    return dropped;
  }

  /** Writes the settings of the nodes that are not there yet. */
  public void plan(Settings settings) throws IOException {
    plan(settings, List.of());
  }

  /** The same, with the nodes in these zones, in turn. */
  public void plan(Settings settings, List<String> zones) throws IOException {
    List<NodeConfig> old = nodes();
    if (settings.nodes() < NodeConfig.REPLICATION_FACTOR) {
      throw new BadInputException(
          "--nodes is %d; a cluster needs %d, since each mention is kept on that many. For one process, use `coref serve`."
              .formatted(settings.nodes(), NodeConfig.REPLICATION_FACTOR));
    }
    if (settings.nodes() < old.size()) {
      throw new BadInputException(
          "--nodes is %d, but %s has %d. Give that number, or a larger one to add nodes."
              .formatted(settings.nodes(), dir, old.size()));
    }
    NodeConfig.requireUsable(dir.toString());
    Path secret = dir.resolve("secret");
    ClusterSecret.readOrCreate(secret);
    Optional<Integer> first = old.isEmpty() ? settings.port() : Optional.empty();
    List<NodeAddress> taken = old.stream().map(NodeConfig::address).toList();
    List<NodeAddress> added = FreePorts.blocks(settings.nodes() - old.size(), first, taken);
    List<NodeAddress> seeds =
        old.isEmpty() ? added.stream().limit(VoterEnsemble.VOTERS).toList() : old.get(0).seeds();
    // The first is written last, so that an interrupted plan counts as none.
    for (int i = settings.nodes() - 1; i >= old.size(); i--) {
      Map<String, String> own =
          new HashMap<>(old.isEmpty() ? settings.settings() : old.get(0).settings());
      own.putAll(settings.settings());
      if (!zones.isEmpty()) {
        own.put(NodeConfig.ZONE, zones.get(i % zones.size()));
      }
      new NodeConfig(
              id(i),
              dir.resolve(id(i)).toString(),
              added.get(i - old.size()),
              seeds,
              secret.toString(),
              old.isEmpty() ? settings.shards() : old.get(0).shards(),
              settings.cores(),
              settings.memoryMb(),
              settings.lostAfterSeconds(),
              own)
          .write(configFile(id(i)));
    }
  }

  /**
   * Starts the nodes that are not running, founds the cluster if it is new, and writes {@code
   * cluster.json}.
   *
   * @param main the main class and its first arguments. The file of a node's settings is the last
   */
  public ClusterFile start(List<String> main) throws IOException, InterruptedException {
    Path listingFile = dir.resolve("cluster.json");
    boolean isNew = nodes().stream().noneMatch(NodeIdentity::hasJoined);
    if (isNew && Files.exists(dir.resolve(FOUNDED))) {
      throw new BadInputException(
          "The cluster in %s has lost the folders of all its nodes. Put them back. Or, to found a new one there, delete %s."
              .formatted(dir, dir.resolve(FOUNDED)));
    }
    boolean startedByHand = nodes().stream().anyMatch(node -> supervisor(node).isPresent());
    if (isNew && !startedByHand) {
      found();
    }

    List<NodeEntry> entries = new ArrayList<>();
    for (NodeConfig node : nodes()) {
      Optional<ProcessHandle> running = supervisor(node);
      if (running.isEmpty()) {
        // The supervisor does so too, but this process must not go by an earlier certificate.
        NodeTls.renew(node);
      }
      long pid = running.isPresent() ? running.get().pid() : start(node, main).pid();
      entries.add(new NodeEntry(node.id(), pid, node.url(), node.dir(), command(node, main)));
    }
    ClusterFile listing =
        new ClusterFile(ClusterSecret.read(dir.resolve("secret")).adminToken(), entries);
    DurableFiles.replace(
        listingFile,
        new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsBytes(listing));
    if (isNew && startedByHand) {
      Founding.found(nodes().get(0), FOUNDING_TIMEOUT);
    }
    return listing;
  }

  /** Makes the seeds' folders those of a new cluster. None of the nodes may be running. */
  public void found() throws IOException {
    nodes().get(0).secret().requireRandom();
    String id = Founding.newClusterId();
    for (NodeConfig node : nodes()) {
      // An earlier attempt may have come as far as an election.
      String earlier = NodeIdentity.clusterOf(node);
      id = earlier.isEmpty() ? id : earlier;
    }
    for (NodeConfig node : nodes()) {
      NodeIdentity.found(node, id);
    }
  }

  public Process start(NodeConfig node, List<String> main) throws IOException {
    Process process =
        new ProcessBuilder(command(node, main))
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(outputFile(node).toFile())
            .start();
    started.put(node.id(), process);
    return process;
  }

  private List<String> command(NodeConfig node, List<String> main) {
    List<String> command = new ArrayList<>(List.of(JvmOptions.java()));
    command.addAll(
        List.of("-Xms8m", "-Xmx256m", "-XX:+UseSerialGC", JvmOptions.QUICK_COMPILER_ONLY));
    command.addAll(List.of("-XX:+ExitOnOutOfMemoryError", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(JvmOptions.classData());
    command.addAll(List.of("-D" + JvmOptions.ECHO_LEVEL + "=fatal", "-cp", JvmOptions.classPath()));
    command.addAll(main);
    command.add(configFile(node.id()).toString());
    return command;
  }

  /**
   * Waits until each node has joined and is ready, and the cluster can spare a voter.
   *
   * @param notReadyReason a sentence, or empty if the node is ready
   */
  public void await(Function<NodeConfig, Optional<String>> notReadyReason, Duration limit)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    List<NodeConfig> nodes = nodes();
    for (NodeConfig node : nodes) {
      Optional<String> reason;
      while ((reason = reasonToWait(node, nodes, notReadyReason)).isPresent()) {
        for (NodeConfig any : nodes) {
          failIfExited(any);
        }
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(
              "%s is not ready after %d s: %s Its logs are in %s"
                  .formatted(node.id(), limit.toSeconds(), reason.get(), node.path("logs")));
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
    DurableFiles.replace(dir.resolve(FOUNDED), new byte[0]);
  }

  private Optional<String> reasonToWait(
      NodeConfig node,
      List<NodeConfig> nodes,
      Function<NodeConfig, Optional<String>> notReadyReason)
      throws IOException {
    if (status(node).filter(NodeStatus::joined).isEmpty()) {
      return Optional.of("It has not joined the cluster.");
    }
    Optional<String> reason = notReadyReason.apply(node);
    return reason.isPresent() || hasSpareVoter(nodes)
        ? reason
        : Optional.of("The added nodes have not become voters.");
  }

  /**
   * Nodes that were added to three become voters a little later. Until then the loss of a voter
   * would stop all writes, since three voters replace none of their own unasked.
   */
  private static boolean hasSpareVoter(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      if (VoterEnsemble.known(node).size() > NodeConfig.REPLICATION_FACTOR) {
        return true;
      }
    }
    return nodes.size() <= NodeConfig.REPLICATION_FACTOR;
  }

  private void failIfExited(NodeConfig node) throws IOException {
    if (started.containsKey(node.id()) && !started.get(node.id()).isAlive()) {
      throw new IOException(node.id() + " exited: " + Files.readString(outputFile(node)).strip());
    }
  }

  public Optional<NodeStatus> status(NodeConfig node) throws IOException {
    return StatusClient.of(node).ask(node.address(), NodePort.SUPERVISOR, NodeStatus.class);
  }

  /** Stops every process of the nodes, also those that are paused or were started by hand. */
  public void stop() throws IOException, InterruptedException {
    List<NodeConfig> nodes = nodes();
    if (nodes.isEmpty()) {
      throw new BadInputException(dir + " holds no cluster. Give the --dir of `cluster up`.");
    }
    List<ProcessHandle> all = new ArrayList<>();
    for (NodeConfig node : nodes) {
      supervisor(node).ifPresent(all::add);
    }
    all.forEach(ProcessHandle::destroy);
    long deadline = System.nanoTime() + SECONDS.toNanos(STOP_SECONDS);
    while (all.stream().anyMatch(LocalCluster::runs) && System.nanoTime() - deadline < 0) {
      Thread.sleep(POLL_MILLIS);
    }
    for (NodeConfig node : nodes) {
      kill(node);
    }
  }

  /** Kills all of a node's processes at once. */
  public void kill(NodeConfig node) throws InterruptedException {
    for (var left = processes(node); !left.isEmpty(); left = processes(node)) {
      left.forEach(ProcessHandle::destroyForcibly);
      Thread.sleep(POLL_MILLIS / 10);
    }
  }

  /** The supervisor and its children, known by their last argument: pids may have been reused. */
  public List<ProcessHandle> processes(NodeConfig node) {
    String config = configFile(node.id()).toString();
    return ProcessHandle.allProcesses()
        .filter(it -> JvmOptions.runsWith(it, config) || JvmOptions.runsWith(it, node.dir()))
        .toList();
  }

  private Optional<ProcessHandle> supervisor(NodeConfig node) {
    String config = configFile(node.id()).toString();
    return ProcessHandle.allProcesses().filter(it -> JvmOptions.runsWith(it, config)).findAny();
  }

  /** A process that has ended, but that its parent has not reaped, has no command. */
  private static boolean runs(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }

  private static String id(int index) {
    return "node" + index;
  }

  private Path configFile(String id) {
    return dir.resolve(id + ".json");
  }

  private Path outputFile(NodeConfig node) {
    return dir.resolve(node.id() + ".out");
  }
}
