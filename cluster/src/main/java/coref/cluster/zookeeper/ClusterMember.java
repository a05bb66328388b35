package coref.cluster.zookeeper;

import coref.cluster.config.NodeAddress;
import java.io.Serializable;

/**
 * A node of the cluster. One that stays away for too long stops being a member, until it returns.
 *
 * @param live whether its supervisor has a session with ZooKeeper. Its children may still be down
 * @param draining whether it is to leave, and so should be given no new work or data
 */
public record ClusterMember(String id, NodeAddress address, boolean live, boolean draining)
    implements Serializable {

  /** The name of its znode, which says all that a peer needs: listing a folder is one request. */
  static String znode(String id, NodeAddress address) {
    return id + "@" + address;
  }

  static String idOf(String znode) {
    return znode.substring(0, znode.indexOf('@'));
  }

  static NodeAddress addressOf(String znode) {
    return NodeAddress.parse(znode.substring(znode.indexOf('@') + 1));
  }
}
