package coref.coordination.zookeeper;

import coref.config.NodeAddress;
import java.io.Serializable;
import java.util.Set;

/**
 * A node of the cluster. One that stays away for too long stops being a member, until it returns.
 *
 * @param zone its rack or zone, or empty
 * @param live whether its supervisor has a session with ZooKeeper. Its children may still be down
 * @param draining whether it is to leave, and so should be given no new work or data
 */
public record ClusterMember(
    String id, NodeAddress address, String zone, boolean live, boolean draining)
    implements Serializable {

  /** The name of its znode, which says all that a peer needs: listing a folder is one request. */
  String znode() {
    return id + "@" + address + (zone.isEmpty() ? "" : "@" + zone);
  }

  static ClusterMember parse(String znode, Set<String> liveZnodes, Set<String> drainingIds) {
    String[] parts = znode.split("@", -1);
    return new ClusterMember(
        parts[0],
        NodeAddress.parse(parts[1]),
        parts.length > 2 ? parts[2] : "",
        liveZnodes.contains(znode),
        drainingIds.contains(parts[0]));
  }
}
