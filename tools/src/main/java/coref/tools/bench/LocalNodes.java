package coref.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.cluster.config.NodeConfig;
import coref.cluster.node.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The processes of a cluster on this machine: what they may use, and what they have used. */
public final class LocalNodes {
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
      String range = cpu + "-" + (cpu + node.cores() - 1);
      for (ProcessHandle process : cluster.processes(node)) {
        Process taskset =
            new ProcessBuilder("taskset", "-a", "-c", "-p", range, Long.toString(process.pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        String complaint = new String(taskset.getErrorStream().readAllBytes(), UTF_8).strip();
        if (taskset.waitFor() != 0 && process.isAlive()) {
          throw new IOException("cannot pin " + node.id() + " to CPUs " + range + ": " + complaint);
        }
      }
      cpu += node.cores();
    }
  }
}
