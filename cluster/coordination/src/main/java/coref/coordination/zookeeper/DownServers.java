package coref.coordination.zookeeper;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;

/**
 * The live nodes whose shard server stays down, as their supervisors report. They keep their votes
 * and their ledgers, but hold no shards.
 */
public final class DownServers {
  private static final String ZNODE = "/coref/down-servers";

  private DownServers() {}

  /** A report ends with the supervisor's session. */
  static void report(CuratorFramework curator, String node, boolean down) throws Exception {
    String znode = ZNODE + "/" + node;
    if (!down) {
      curator.delete().quietly().forPath(znode);
    } else if (curator.checkExists().forPath(znode) == null) {
      curator.create().creatingParentsIfNeeded().withMode(CreateMode.EPHEMERAL).forPath(znode);
    }
  }

  /** The nodes' ids. */
  public static Set<String> read(CuratorFramework curator) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            return Set.copyOf(curator.getChildren().forPath(ZNODE));
          } catch (KeeperException.NoNodeException e) {
            return Set.<String>of();
          }
        });
  }

  /** The members as holders of shards: those that are down are not live. */
  public static ClusterMembers asHolders(ClusterMembers members, Set<String> down) {
    List<ClusterMember> holders =
        members.all().stream()
            .map(
                it ->
                    down.contains(it.id())
                        ? new ClusterMember(it.id(), it.address(), it.zone(), false, it.draining())
                        : it)
            .toList();
    return new ClusterMembers(holders, members.voters());
  }
}
