package coref.coordination.placement;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Remembers which nodes each shard was on before some of them went away. When they return they get
 * their own shards back, whose files they still have. A planner by itself would give them any.
 *
 * @param <N> what names a node
 */
public final class FormerLayout<N> {
  /** The last plan that was in force while all of {@link #layoutNodes} were present. */
  private List<List<N>> layout = List.of();

  private Set<N> layoutNodes = Set.of();

  /** Null before the first call. */
  private Set<N> lastPresent;

  /**
   * The nodes that each shard should keep if it can, the most wanted first. Call it before each
   * plan.
   *
   * @param current the last plan
   * @param present the nodes that are up and in service
   */
  public List<List<N>> preferred(List<List<N>> current, Set<N> present) {
    Set<N> before =
        lastPresent == null ? current.stream().flatMap(List::stream).collect(toSet()) : lastPresent;
    lastPresent = Set.copyOf(present);
    // New nodes or a split call for a new layout anyway.
    if (layout.size() != current.size()
        || !layoutNodes.containsAll(present)
        || before.containsAll(layoutNodes)) {
      layout = current;
      layoutNodes = before;
      return current;
    }
    return before.containsAll(present)
        ? current
        : Streams.zip(
                layout.stream(),
                current.stream(),
                (former, now) -> Stream.concat(former.stream(), now.stream()).distinct().toList())
            .toList();
  }
}
