package coref.coordination.zookeeper;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;

/**
 * The nodes that stopped being members by staying away, and not on an operator's order. The status
 * lists them as down until they return or are drained. Nothing else depends on them.
 */
public final class LostNodes {
  private static final String ZNODE = "/coref/lost-nodes";

  private LostNodes() {}

  static void add(CuratorFramework curator, ClusterMember node) throws IOException {
    ZooKeeperClients.ensure(curator, ZNODE + "/" + node.znode());
  }

  public static List<ClusterMember> read(CuratorFramework curator) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            return curator.getChildren().forPath(ZNODE).stream()
                .map(znode -> ClusterMember.parse(znode, Set.of(), Set.of()))
                .toList();
          } catch (KeeperException.NoNodeException e) {
            return List.<ClusterMember>of();
          }
        });
  }

  public static void removeIf(CuratorFramework curator, Predicate<ClusterMember> filter)
      throws IOException {
    for (ClusterMember node : read(curator)) {
      if (filter.test(node)) {
        ZooKeeperClients.call(() -> curator.delete().quietly().forPath(ZNODE + "/" + node.znode()));
      }
    }
  }
}
