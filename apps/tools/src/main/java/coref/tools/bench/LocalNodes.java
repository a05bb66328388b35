package coref.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.config.NodeConfig;
import coref.node.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The processes of a cluster on this machine: what they may use, and what they have used. */
public final class LocalNodes {
  private static final int MAX_PIN_PASSES = 10;

  private final LocalCluster cluster;
  private final List<NodeConfig> nodes;
  private final Map<Long, Duration> cpuByPid = new HashMap<>();

  public LocalNodes(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    this.nodes = cluster.nodes();
  }

  public int cores() {
    return nodes.stream().mapToInt(NodeConfig::cores).sum();
  }

  /** Of every process so far. One that has ended counts as it was last seen. */
  public Duration cpu() {
    for (NodeConfig node : nodes) {
      for (ProcessHandle process : cluster.processes(node)) {
        process.info().totalCpuDuration().ifPresent(cpu -> cpuByPid.put(process.pid(), cpu));
      }
    }
    return cpuByPid.values().stream().reduce(Duration.ZERO, Duration::plus);
  }

  /** Confines each node to CPUs of its own. What it starts later inherits them. */
  public void pin(int firstCpu) throws IOException, InterruptedException {
    int cpu = firstCpu;
    for (NodeConfig node : nodes) {
      pin(node, cpu + "-" + (cpu + node.cores() - 1));
      cpu += node.cores();
    }
  }

  /**
   * One pass is not enough: a process or thread that starts during it may inherit all CPUs, and a
   * thread that ends makes {@code taskset} give up. So it takes two clean passes in a row over the
   * same processes.
   */
  private void pin(NodeConfig node, String range) throws IOException, InterruptedException {
    Set<ProcessHandle> pinned = Set.of();
    String complaints = "";
    for (int pass = 0; pass < MAX_PIN_PASSES; pass++) {
      Set<ProcessHandle> processes = Set.copyOf(cluster.processes(node));
      complaints = "";
      for (ProcessHandle process : processes) {
        complaints += taskset(process, range);
      }
      if (complaints.isEmpty() && processes.equals(pinned)) {
        return;
      }
      pinned = complaints.isEmpty() ? processes : Set.of();
    }
    throw new IOException(
        "cannot pin %s to CPUs %s: %s"
            .formatted(
                node.id(),
                range,
                complaints.isEmpty() ? "its processes keep changing" : complaints));
  }

  /** Returns why it failed, or nothing. */
  private static String taskset(ProcessHandle process, String range)
      throws IOException, InterruptedException {
    Process taskset =
        new ProcessBuilder("taskset", "-a", "-c", "-p", range, Long.toString(process.pid()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String complaint = new String(taskset.getErrorStream().readAllBytes(), UTF_8).strip();
    return taskset.waitFor() != 0 && process.isAlive() ? complaint + ". " : "";
  }
}
