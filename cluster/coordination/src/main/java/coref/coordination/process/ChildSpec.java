package coref.coordination.process;

import coref.coordination.zookeeper.ClusterMembers;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A JVM that the supervisor starts, and starts again whenever it exits. It has the supervisor's
 * class path and gets the node's folder as its one argument: see {@link
 * coref.config.NodeConfig#load}. It logs to {@code logs/NAME.log}, has its pid in {@code
 * pids/NAME.pid}, and ends when the supervisor dies or hangs, or the disk hangs.
 *
 * @param jvmOptions they follow the defaults in {@link JvmOptions}, and so override them. No
 *     secrets
 * @param wanted whether this node should run it now. When that turns false, it is stopped
 */
public record ChildSpec(
    String name,
    Class<?> main,
    int heapMb,
    List<String> jvmOptions,
    Predicate<ClusterMembers> wanted) {

  /** A child that every node runs, whether or not the cluster is within reach. */
  public static ChildSpec everywhere(String name, Class<?> main, int heapMb, String... jvmOptions) {
    return new ChildSpec(name, main, heapMb, List.of(jvmOptions), members -> true);
  }

  public ChildSpec onlyIf(BooleanSupplier allowed) {
    return new ChildSpec(name, main, heapMb, jvmOptions, wanted.and(any -> allowed.getAsBoolean()));
  }
}
