package coref.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.process.JvmOptions;
import coref.node.LocalCluster;
import coref.node.LocalCluster.ClusterFile;
import coref.node.LocalCluster.NodeEntry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster as its user sees it: through commands, {@code cluster.json} and HTTP. */
final class RunningCluster {
  private final Path dir;
  private ClusterFile listing;

  /** Taken while they run: a handle, unlike a killed node's pid, never comes to mean another. */
  private List<ProcessHandle> supervisors;

  RunningCluster(Path dir) {
    this.dir = dir;
  }

  void up(Object... options) throws IOException, InterruptedException {
    coref(Stream.concat(Stream.of("cluster", "up", "--dir", dir), Stream.of(options)).toArray());
    listing = new ObjectMapper().readValue(dir.resolve("cluster.json").toFile(), ClusterFile.class);
    supervisors = nodes().stream().map(node -> ProcessHandle.of(node.pid()).orElseThrow()).toList();
  }

  void down() throws IOException, InterruptedException {
    coref("cluster", "down", "--dir", dir);
  }

  List<NodeEntry> nodes() {
    return listing.nodes();
  }

  String token() {
    return listing.token();
  }

  CorefClient client(NodeEntry node) {
    return client(node, token());
  }

  CorefClient client(NodeEntry node, String token) {
    return new CorefClient(List.of(URI.create(node.url())), token, Duration.ofMinutes(3));
  }

  /** Runs a command in a process of its own, which has to succeed, and returns its output. */
  String coref(Object... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of(JvmOptions.java(), JvmOptions.QUICK_COMPILER_ONLY));
    command.addAll(List.of("-cp", JvmOptions.classPath(), Main.class.getName()));
    Stream.of(arguments).forEach(argument -> command.add(argument.toString()));
    Path out = dir.resolveSibling("command.out");
    Path err = dir.resolveSibling("command.err");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(err.toFile());
    if (listing != null) {
      builder.environment().put("COREF_TOKEN", token());
      builder
          .environment()
          .put("COREF_URL", nodes().stream().map(NodeEntry::url).collect(Collectors.joining(",")));
    }
    Process process = builder.start();
    try {
      int code = process.waitFor();
      assertThat(code).as("coref %s: %s", List.of(arguments), Files.readString(err)).isZero();
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(out);
  }

  /** Kills the node's process group. */
  void kill(NodeEntry node) throws IOException, InterruptedException {
    Process kill = new ProcessBuilder("bash", "-c", "kill -KILL -- -" + node.pid()).start();
    assertThat(kill.waitFor()).isZero();
  }

  /** Signals the process of the node's gateway alone. */
  void signalServer(String signal, NodeEntry node) throws IOException, InterruptedException {
    signal(signal, node, "server");
  }

  ProcessHandle signal(String signal, NodeEntry node, String role)
      throws IOException, InterruptedException {
    ProcessHandle child =
        ProcessHandle.of(node.pid()).stream()
            .flatMap(ProcessHandle::descendants)
            .filter(it -> it.info().commandLine().orElse("").contains("-Dcoref.role=" + role + " "))
            .findAny()
            .orElseThrow();
    Process kill = new ProcessBuilder("bash", "-c", "kill -" + signal + " " + child.pid()).start();
    assertThat(kill.waitFor()).isZero();
    return child;
  }

  interface PortAttack {
    void on(UnauthenticatedClient stranger, NodePort port) throws Throwable;
  }

  /** Fails unless every open port is a known one on loopback, and every kind of port is open. */
  void attackEveryPort(PortAttack attack) throws Throwable {
    Map<InetSocketAddress, NodePort> known = new HashMap<>();
    for (NodeConfig node : new LocalCluster(dir).nodes()) {
      Stream.of(NodePort.values()).forEach(port -> known.put(node.address().socket(port), port));
    }

    Set<NodePort> attacked = EnumSet.noneOf(NodePort.class);
    for (InetSocketAddress address : ListeningSockets.of(processes())) {
      assertThat(address.getAddress().isLoopbackAddress()).as("%s", address).isTrue();
      assertThat(known).containsKey(address);
      NodePort port = known.get(address);
      attack.on(new UnauthenticatedClient(address), port);
      attacked.add(port);
    }

    assertThat(attacked).isEqualTo(EnumSet.allOf(NodePort.class));
  }

  /** The nodes' supervisors and all that they have started. */
  List<ProcessHandle> processes() {
    return supervisors.stream()
        .filter(ProcessHandle::isAlive)
        .flatMap(node -> Stream.concat(Stream.of(node), node.descendants()))
        .toList();
  }
}
