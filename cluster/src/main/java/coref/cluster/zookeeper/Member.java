package coref.cluster.zookeeper;

import coref.cluster.config.Address;
import java.io.Serializable;

/**
 * A node of the cluster. One that stays away for too long stops being a member, until it returns.
 *
 * @param live whether its supervisor has a session with ZooKeeper. Its children may still be down
 * @param draining whether it is to leave, and so should be given no new work or data
 */
public record Member(String id, Address address, boolean live, boolean draining)
    implements Serializable {

  /** The name of its znode, which says all that a peer needs: listing a folder is one request. */
  static String znode(String id, Address address) {
    return id + "@" + address;
  }

  static String idOf(String znode) {
    return znode.substring(0, znode.indexOf('@'));
  }

  static Address addressOf(String znode) {
    return Address.parse(znode.substring(znode.indexOf('@') + 1));
  }
}
