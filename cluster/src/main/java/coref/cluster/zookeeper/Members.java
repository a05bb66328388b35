package coref.cluster.zookeeper;

import coref.cluster.config.Address;
import java.util.List;
import java.util.Optional;

/**
 * The cluster's nodes as last heard. It may be stale, so nothing's safety may rest on it.
 *
 * @param all ordered by id
 * @param voters where ZooKeeper runs: up to five nodes, replaced when they are lost or drained
 */
public record Members(List<Member> all, List<Address> voters) {
  static final Members NONE = new Members(List.of(), List.of());

  public Optional<Member> get(String id) {
    return all.stream().filter(member -> member.id().equals(id)).findAny();
  }

  /** Those that can be given new work. */
  public List<Member> available() {
    return all.stream().filter(member -> member.live() && !member.draining()).toList();
  }
}
