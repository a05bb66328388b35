package coref.node.election;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.process.ChildSpec;
import coref.coordination.process.JvmOptions;
import coref.coordination.zookeeper.ClusterMembers;
import coref.workers.executor.WorkerMain;
import java.util.ArrayList;
import java.util.List;

/** The processes of a node that resolve: the worker, and on a voter's node a candidate. */
public final class DistributorProcesses {
  /** The name of the child that stands for election. */
  public static final String CANDIDATE = "distributor";

  private static final int PERCENT_OF_MEMORY = 18;

  /** Fitting a model needs that much. A candidate touches little of it. */
  private static final int MIN_HEAP_MB = 512;

  private static final int YOUNG_MB_PER_CORE = 48;

  private DistributorProcesses() {}

  /**
   * The children of this node.
   *
   * @param candidateMain a class whose main method calls {@link DistributorCandidate#run}
   */
  public static List<ChildSpec> of(NodeConfig node, Class<?> candidateMain) {
    int heapMb = Math.max(MIN_HEAP_MB, node.memoryMb() * PERCENT_OF_MEMORY / 100);
    List<String> options = new ArrayList<>(JvmOptions.SHRINK_HEAP_AT_ONCE);
    // Every collection delays the stage under way.
    options.add("-Xmn" + Math.min(heapMb / 4, YOUNG_MB_PER_CORE * node.cores()) + "m");
    if (node.cores() == 1) {
      // The optimizing compiler would take its time from the worker's only core.
      options.add(JvmOptions.QUICK_COMPILER_ONLY);
    }
    List<ChildSpec> children = new ArrayList<>(List.of(WorkerMain.child(node)));
    children.add(
        new ChildSpec(
            CANDIDATE, candidateMain, heapMb, options, members -> stands(node.address(), members)));
    return children;
  }

  /** A voter's node stands, but one that is being drained leaves the post to those that stay. */
  static boolean stands(NodeAddress node, ClusterMembers members) {
    if (!members.voters().contains(node)) {
      return false;
    }
    return members.all().stream().noneMatch(it -> it.draining() && it.address().equals(node))
        || members.available().stream().noneMatch(it -> members.voters().contains(it.address()));
  }
}
