package coref.cluster.replicas.store;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.config.NodeAddress;
import coref.cluster.placement.PlacementController;
import coref.cluster.replicas.ReplicaPlan;
import coref.cluster.zookeeper.ClusterMember;
import coref.cluster.zookeeper.ClusterMembers;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ServingPlanTest {
  private static final List<ClusterMember> MEMBERS =
      IntStream.range(0, 8)
          .mapToObj(i -> new ClusterMember("n" + i, new NodeAddress("n" + i, 1), "", true, false))
          .toList();

  @Test
  void aMemberWhoseStoreStaysDownOwnsNothing() {
    assertThat(ownersWithSilent(1)).hasSize(7).doesNotContain(MEMBERS.get(0).address());
  }

  @Test
  void aDistributorThatReachesFewNodesDoesNotGiveThemEverything() {
    assertThat(ownersWithSilent(5)).hasSize(8);
  }

  private static Set<NodeAddress> ownersWithSilent(int count) {
    List<List<String>> servers =
        IntStream.range(0, 8).mapToObj(i -> List.of("n" + i, "n" + (i + 1) % 8)).toList();
    Set<String> ids = MEMBERS.stream().map(ClusterMember::id).collect(toSet());
    Set<NodeAddress> silent =
        MEMBERS.stream().limit(count).map(ClusterMember::address).collect(toSet());
    return new ServingPlan(
            new ClusterMembers(MEMBERS, List.of()),
            new PlacementController.PlannedServers(servers, ids))
        .toReplicaPlan(ReplicaPlan.NONE, silent, false).owners().stream()
            .flatMap(List::stream)
            .collect(toSet());
  }
}
