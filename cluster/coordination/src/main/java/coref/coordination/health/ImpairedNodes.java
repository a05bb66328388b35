package coref.coordination.health;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;

/**
 * The nodes that report an {@link Impairment}, each in an ephemeral znode. Only the two leaders and
 * the status read them. They are hints, and no safety rests on them.
 */
public record ImpairedNodes(Map<NodeAddress, Impairment> all) {
  public static final String FOLDER = "/coref/impaired";
  public static final ImpairedNodes NONE = new ImpairedNodes(Map.of());

  private static final int NODES_PER_AVOIDED = 4;

  static String znodeOf(NodeAddress node, Impairment impairment) {
    return FOLDER + "/" + impairment + "@" + node;
  }

  /** It skips the kinds that only a later release knows. */
  public static ImpairedNodes parse(Collection<String> children) {
    Map<NodeAddress, Impairment> all = new HashMap<>();
    for (Impairment impairment : Impairment.values()) {
      String prefix = impairment + "@";
      children.stream()
          .filter(name -> name.startsWith(prefix))
          .forEach(
              name ->
                  all.putIfAbsent(NodeAddress.parse(name.substring(prefix.length())), impairment));
    }
    return new ImpairedNodes(all);
  }

  public static ImpairedNodes read(CuratorFramework curator) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            return parse(curator.getChildren().forPath(FOLDER));
          } catch (KeeperException.NoNodeException e) {
            return NONE;
          }
        });
  }

  /** For the status: a line for each kind. */
  public List<String> warnings(ClusterMembers members) {
    List<String> warnings = new ArrayList<>();
    for (Impairment impairment : Impairment.values()) {
      List<String> ids =
          members.all().stream()
              .filter(member -> all.get(member.address()) == impairment)
              .map(ClusterMember::id)
              .toList();
      if (!ids.isEmpty()) {
        warnings.add(
            "On %s, %s. Check %s.".formatted(ids, impairment.description, impairment.part));
      }
    }
    return warnings;
  }

  /** Those to go around. If many report, the network or the load is at fault, and that is none. */
  public ImpairedNodes ifFewOf(int nodes) {
    return all.size() <= Math.max(1, nodes / NODES_PER_AVOIDED) ? this : NONE;
  }

  /**
   * Whether this voter's node should give up its posts, since most of the others would do better.
   */
  public boolean shouldMakeWay(NodeAddress voter, List<NodeAddress> voters) {
    return all.containsKey(voter)
        && 2 * voters.stream().filter(all::containsKey).count() < voters.size();
  }
}
