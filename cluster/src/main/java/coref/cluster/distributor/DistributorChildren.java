package coref.cluster.distributor;

import coref.cluster.node.Child;
import coref.cluster.node.NodeConfig;
import coref.cluster.spark.SparkDaemons;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The processes of a node that resolve: its executor, and on a voter's node a candidate. */
public final class DistributorChildren {
  private static final int EXECUTOR_PERCENT = 35;
  private static final int DISTRIBUTOR_PERCENT = 18;

  /** Spark refuses to start in less than 450 MB. A candidate touches little of it. */
  private static final int MIN_HEAP_MB = 512;

  // Loading a base or fitting a model fills a heap. Afterwards the shards' pages need the memory.
  private static final String GIVE_BACK_AT_ONCE = "-XX:-ShrinkHeapInSteps";
  private static final String KEEP_LITTLE_FREE = "-XX:MaxHeapFreeRatio=55";

  private DistributorChildren() {}

  private static int executorMb(NodeConfig node) {
    return Math.max(MIN_HEAP_MB, node.memoryMb() * EXECUTOR_PERCENT / 100);
  }

  /** What one task may hold on a node like this. The rest of the heap is for copies and garbage. */
  static long taskBytes(NodeConfig node) {
    return ((long) executorMb(node) << 20) / 4 / node.cores();
  }

  /**
   * The children of this node.
   *
   * @param candidateMain a class whose main method calls {@link Candidate#stand}
   */
  public static List<Child> of(NodeConfig node, Class<?> candidateMain) {
    int executorMb = executorMb(node);
    // A heap that starts small is collected in full, again and again, on its way up. Less
    // inlining halves the compiler's work, which shares the core, and the code is no slower.
    List<String> executorOptions =
        List.of(
            "-Xms" + executorMb * 2 / 5 + "m",
            "-Xmn" + executorMb / 5 + "m",
            GIVE_BACK_AT_ONCE,
            KEEP_LITTLE_FREE,
            "-XX:FreqInlineSize=100",
            "-XX:InlineSmallCode=1000");
    // Otherwise Spark searches the network interfaces for an address of its own.
    Map<String, String> environment = Map.of("SPARK_LOCAL_IP", node.address().host());
    List<Child> children =
        new ArrayList<>(
            !Driver.usesShifts(node)
                ? SparkDaemons.of(node)
                : List.of(
                    new Child(
                        "executor",
                        ExecutorMain.class,
                        executorMb,
                        executorOptions,
                        environment,
                        members -> true)));
    children.add(
        new Child(
            "distributor",
            candidateMain,
            Math.max(MIN_HEAP_MB, node.memoryMb() * DISTRIBUTOR_PERCENT / 100),
            node.cores() == 1 && !Driver.usesShifts(node)
                ? List.of(
                    "-Xmn48m",
                    GIVE_BACK_AT_ONCE,
                    KEEP_LITTLE_FREE,
                    coref.cluster.node.Jvm.QUICK_COMPILER_ONLY)
                : List.of("-Xmn48m", GIVE_BACK_AT_ONCE, KEEP_LITTLE_FREE),
            environment,
            members -> members.voters().contains(node.address())));
    return children;
  }
}
