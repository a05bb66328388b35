package coref.replication.storage;

import static coref.replication.storage.StorageTestCluster.retry;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.register.RpcRegisters;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;

/** Begins changes of a cluster's voters, and checks their outcome. */
final class VoterChanges {
  static final int NEVER_LOST_SECONDS = 3_600;

  enum Role {
    LEADER,
    FOLLOWER,
    LEAVING,
    NEWCOMER
  }

  private final StorageTestCluster fixture;
  private int deaths;

  VoterChanges(StorageTestCluster fixture) {
    this.fixture = fixture;
  }

  /** The registers must answer, and a write must be committed beside those of all earlier calls. */
  void requireProgress(NodeConfig survivor) throws Exception {
    retry(() -> RpcRegisters.reader(survivor).announce().get());
    String znode = "/deaths/" + deaths++;
    try (CuratorFramework curator = ZooKeeperClients.connect(survivor)) {
      List<String> written =
          retry(
              () -> {
                ZooKeeperClients.ensure(curator, znode);
                return ZooKeeperClients.call(() -> curator.getChildren().forPath("/deaths"));
              });
      assertThat(written).hasSize(deaths);
    }
  }

  void setDraining(int index, boolean draining) throws Exception {
    NodeConfig node = fixture.node(index);
    try (CuratorFramework curator = ZooKeeperClients.connect(node);
        MembershipCache members = new MembershipCache(curator)) {
      retry(
          () -> {
            members.setDraining(node.id(), draining);
            return null;
          });
    }
  }

  /** Waits until there are so many and all serve. Returns the index of a node for each role. */
  Map<Role, Integer> awaitVoters(int count) throws Exception {
    List<NodeAddress> nodes = fixture.cluster.nodes().stream().map(NodeConfig::address).toList();
    StatusClient statuses = StatusClient.of(fixture.node(0));
    return retry(
        () -> {
          Map<NodeAddress, VoterStatus> heard =
              statuses.askAll(nodes, NodePort.VOTER_STATUS, VoterStatus.class);
          heard.values().removeIf(it -> !it.serving());
          VoterStatus leader =
              heard.values().stream()
                  .filter(it -> it.leads() && it.ensemble().joining().isEmpty())
                  .filter(it -> it.ensemble().size() == count)
                  .filter(it -> heard.keySet().equals(Set.copyOf(it.ensemble().voters())))
                  .findAny()
                  .orElseThrow(() -> new IOException("Gave up waiting for " + count + " voters"));
          NodeAddress leading = leader.ensemble().byId().get(leader.id());
          List<NodeAddress> followers = leader.ensemble().without(leading).voters();
          Map<Role, Integer> roles = new EnumMap<>(Role.class);
          roles.put(Role.LEADER, nodes.indexOf(leading));
          roles.put(Role.FOLLOWER, nodes.indexOf(followers.get(0)));
          roles.put(Role.LEAVING, nodes.indexOf(followers.get(1)));
          nodes.stream()
              .filter(it -> !heard.containsKey(it))
              .forEach(spare -> roles.put(Role.NEWCOMER, nodes.indexOf(spare)));
          return roles;
        });
  }

  VoterEnsemble votersOf(NodeConfig voter) throws IOException {
    return StatusClient.of(voter)
        .ask(voter.address(), NodePort.VOTER_STATUS, VoterStatus.class)
        .orElseThrow(() -> new IOException("no answer"))
        .ensemble();
  }
}
