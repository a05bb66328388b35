package coref.replication.storage;

import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.process.JvmOptions;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.node.LocalCluster;
import coref.node.voter.VoterMain;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZooKeeper;

/** Voters alone, known by their ids from 1 on. Nothing starts one again but the test. */
final class VoterTestCluster implements AutoCloseable {
  private final Class<?> main;
  private final List<NodeConfig> nodes;
  private final List<ZooKeeper> sessions = new ArrayList<>();
  private final Map<Integer, Process> processes = new HashMap<>();

  /** Starts them, and waits for nothing. */
  VoterTestCluster(Path dir, int count) throws IOException {
    this(dir, count, VoterMain.class);
  }

  VoterTestCluster(Path dir, int count, Class<?> main) throws IOException {
    this.main = main;
    LocalCluster cluster = new LocalCluster(dir);
    cluster.plan(new LocalCluster.Settings(count, Optional.empty(), 2, 1, 1024, 600, Map.of()));
    cluster.found();
    nodes =
        cluster.nodes().stream()
            .sorted(Comparator.comparing(node -> node.address().basePort()))
            .toList();
    for (int id = 1; id <= count; id++) {
      Files.createDirectories(Path.of(node(id).dir()));
      Files.copy(dir.resolve(node(id).id() + ".json"), node(id).path("node.json"));
      start(id);
    }
  }

  NodeConfig node(int id) {
    return nodes.get(id - 1);
  }

  void start(int id, String... options) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(JvmOptions.java(), JvmOptions.QUICK_COMPILER_ONLY, "-Xmx384m"));
    command.addAll(JvmOptions.options(node(id), "voter"));
    command.addAll(List.of(options));
    command.addAll(List.of("-cp", JvmOptions.classPath(), main.getName(), node(id).dir()));
    processes.put(
        id,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(node(id).path("output").toFile())
            .start());
  }

  boolean runs(int id) {
    return processes.get(id).isAlive();
  }

  void kill(int... ids) throws InterruptedException {
    for (int id : ids) {
      processes.get(id).destroyForcibly().waitFor();
    }
  }

  /** A signal takes effect only when the process next runs. */
  void pause(int id) throws Exception {
    long pid = processes.get(id).pid();
    StorageTestCluster.signal("STOP", pid);
    StorageTestCluster.await(
        "the pause", () -> Files.readString(Path.of("/proc/" + pid + "/stat")).contains(") T "));
  }

  void resume(int id) throws Exception {
    StorageTestCluster.signal("CONT", processes.get(id).pid());
  }

  Optional<VoterStatus> status(int id) throws IOException {
    return StatusClient.of(node(id))
        .ask(node(id).address(), NodePort.VOTER_STATUS, VoterStatus.class);
  }

  void awaitServing(int... ids) throws Exception {
    for (int id : ids) {
      StorageTestCluster.await(
          "voter " + id, () -> status(id).filter(VoterStatus::serving).isPresent());
    }
  }

  /** Returns the moment that a voter tells so. */
  int awaitAny(Predicate<VoterStatus> wanted) throws Exception {
    long deadline = System.nanoTime() + StorageTestCluster.TIMEOUT.toNanos();
    for (int id = 1; System.nanoTime() - deadline < 0; id = id % nodes.size() + 1) {
      if (status(id).filter(wanted).isPresent()) {
        return id;
      }
      Thread.sleep(2);
    }
    throw new IOException("Gave up waiting for such a voter");
  }

  int[] others(int id) {
    return IntStream.rangeClosed(1, nodes.size()).filter(other -> other != id).toArray();
  }

  /** A session that uses this voter only. */
  ZooKeeper session(int id) throws IOException {
    ZooKeeper session =
        ZooKeeperClients.session(node(id), 600_000, event -> {}, at -> at == id - 1);
    sessions.add(session);
    return session;
  }

  @Override
  public void close() throws InterruptedException {
    for (int id : processes.keySet()) {
      kill(id);
    }
    StorageTestCluster.closeAll(sessions);
  }
}
