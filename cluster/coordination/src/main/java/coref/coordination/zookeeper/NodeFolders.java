package coref.coordination.zookeeper;

import coref.config.NodeConfig;
import coref.store.FolderIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;

/**
 * The folders by which a cluster tells itself from a copy: this node's, and those of the live
 * voters, which are replaced one at a time. Each node keeps its own in its live znode.
 */
public record NodeFolders(NodeConfig node, CuratorFramework curator, MembershipCache members)
    implements FolderIdentity.Source {
  static byte[] znodeDataOf(NodeConfig node) throws IOException {
    return new LiveZnode(identityOf(node), node.cores(), node.memoryMb()).toBytes();
  }

  private static long identityOf(NodeConfig node) throws IOException {
    return FolderIdentity.of(Path.of(node.dir()));
  }

  @Override
  public Set<Long> read() throws IOException {
    Set<Long> identities = new HashSet<>(Set.of(identityOf(node)));
    ClusterMembers cluster = members.get();
    for (ClusterMember member : cluster.all()) {
      if (cluster.voters().contains(member.address())) {
        ZooKeeperClients.call(() -> publishedBy(member)).ifPresent(identities::add);
      }
    }
    return identities;
  }

  @Override
  public boolean existedAt(long time) throws IOException {
    return FolderIdentity.hasFileUnchangedSince(Path.of(node.dir()), time);
  }

  private Optional<Long> publishedBy(ClusterMember member) throws Exception {
    try {
      byte[] data = curator.getData().forPath(MembershipCache.LIVE + "/" + member.znode());
      return LiveZnode.parse(data).map(LiveZnode::folder);
    } catch (KeeperException.NoNodeException e) {
      return Optional.empty();
    }
  }
}
