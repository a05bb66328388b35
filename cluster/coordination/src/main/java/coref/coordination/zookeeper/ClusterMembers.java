package coref.coordination.zookeeper;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Lists;
import coref.config.NodeAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The cluster's nodes as last heard. It may be stale, so nothing's safety may rest on it.
 *
 * @param all ordered by id
 * @param voters where ZooKeeper runs: up to five nodes, replaced when they are lost or drained
 */
public record ClusterMembers(List<ClusterMember> all, List<NodeAddress> voters) {
  static final ClusterMembers NONE = new ClusterMembers(List.of(), List.of());

  public ClusterMembers {
    all = all.stream().sorted(Comparator.comparing(ClusterMember::id)).toList();
  }

  public Optional<ClusterMember> get(String id) {
    int place = Collections.binarySearch(Lists.transform(all, ClusterMember::id), id);
    return place < 0 ? Optional.empty() : Optional.of(all.get(place));
  }

  /** The zone of each, which is empty for one that names none. */
  public Map<NodeAddress, String> zones() {
    return all.stream()
        .collect(toMap(ClusterMember::address, ClusterMember::zone, (first, second) -> second));
  }

  /** Those that can be given new work. */
  public List<ClusterMember> available() {
    return all.stream().filter(member -> member.live() && !member.draining()).toList();
  }
}
