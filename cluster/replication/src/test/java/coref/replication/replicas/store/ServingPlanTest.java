package coref.replication.replicas.store;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.placement.FormerLayout;
import coref.coordination.placement.PlacementController;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.replication.replicas.ReplicaPlan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  @Test
  void ownersThatReturnGetTheirShardsBackAndAwaitedOnesKeepThem() {
    List<List<String>> servers =
        IntStream.range(0, 64).mapToObj(i -> List.of("n" + i % 8, "n" + (i + 1) % 8)).toList();
    Set<String> ids = MEMBERS.stream().map(ClusterMember::id).collect(toSet());
    ServingPlan all =
        new ServingPlan(
            new ClusterMembers(MEMBERS, List.of()),
            new PlacementController.PlannedServers(servers, ids));
    FormerLayout<NodeAddress> former = new FormerLayout<>();
    ReplicaPlan before = all.toReplicaPlan(ReplicaPlan.NONE, former, Set.of(), Map.of(), false);
    ReplicaPlan plan = before;
    for (int silent : List.of(1, 3, 2, 0)) {
      plan =
          all.toReplicaPlan(
              plan,
              former,
              MEMBERS.stream().limit(silent).map(ClusterMember::address).collect(toSet()),
              Map.of(),
              false);
    }
    assertThat(plan.owners()).isEqualTo(before.owners());

    ServingPlan awaitingOne =
        new ServingPlan(
            new ClusterMembers(MEMBERS.subList(1, 8), List.of()),
            new PlacementController.PlannedServers(
                servers, ids, MEMBERS.subList(0, 1), Duration.ofMinutes(1)));
    assertThat(awaitingOne.toReplicaPlan(plan, former, Set.of(), Map.of(), false).owners())
        .isEqualTo(before.owners());
  }

  @Test
  void aFullNodeKeepsWhatItHoldsAndLosesWhatItCannotHold() {
    NodeAddress full = MEMBERS.get(0).address();
    ReplicaPlan before = planFor(5, ReplicaPlan.NONE, Map.of());

    assertThat(ReplicaPlan.fromBytes(planFor(5, before, Map.of(full, Set.of())).toBytes()))
        .isEqualTo(
            new ReplicaPlan(
                before.version(),
                before.nodes(),
                before.owners(),
                before.hasLedgers(),
                Set.of(full)));
    assertThat(shardsOf(full, planFor(4, before, Map.of(full, Set.of()))))
        .as("when another node leaves")
        .isSubsetOf(shardsOf(full, before));
    assertThat(before.owners().get(0)).contains(full);
    assertThat(planFor(5, before, Map.of(full, Set.of(0))).owners().get(0))
        .hasSize(3)
        .doesNotContain(full);
  }

  @Test
  void aFullNodeIsStillNamedIfThereIsNoOther() {
    NodeAddress full = MEMBERS.get(0).address();
    ReplicaPlan before = planFor(4, ReplicaPlan.NONE, Map.of());

    assertThat(shardsOf(full, planFor(3, before, Map.of(full, Set.of(0))))).hasSize(20);
  }

  @Test
  void aShardIsPoorlySpreadWhileItsOwnersLeaveOutAZoneThatIsUp() {
    List<NodeAddress> at = MEMBERS.stream().map(ClusterMember::address).toList();
    List<List<NodeAddress>> owners = List.of(at.subList(0, 3), at.subList(1, 4));
    for (boolean up : List.of(true, false)) {
      List<ReplicaPlan.PlannedNode> nodes =
          IntStream.range(0, 4)
              .mapToObj(
                  i ->
                      new ReplicaPlan.PlannedNode(
                          at.get(i), "aabc".substring(i, i + 1), up || i < 3, false))
              .toList();
      assertThat(new ReplicaPlan(1, nodes, owners, false).poorlySpreadShards())
          .isEqualTo(up ? 1 : 0);
    }
  }

  private static ReplicaPlan planFor(
      int nodes, ReplicaPlan before, Map<NodeAddress, Set<Integer>> full) {
    List<ClusterMember> members = MEMBERS.subList(0, nodes);
    List<List<String>> servers =
        IntStream.range(0, 20)
            .mapToObj(i -> List.of("n" + i % nodes, "n" + (i + 1) % nodes))
            .toList();
    Set<String> ids = members.stream().map(ClusterMember::id).collect(toSet());
    return new ServingPlan(
            new ClusterMembers(members, List.of()),
            new PlacementController.PlannedServers(servers, ids))
        .toReplicaPlan(before, new FormerLayout<>(), Set.of(), full, false);
  }

  private static List<Integer> shardsOf(NodeAddress node, ReplicaPlan plan) {
    return IntStream.range(0, plan.shards())
        .filter(it -> plan.owners().get(it).contains(node))
        .boxed()
        .toList();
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
            .toReplicaPlan(ReplicaPlan.NONE, new FormerLayout<>(), silent, Map.of(), false)
            .owners()
            .stream()
            .flatMap(List::stream)
            .collect(toSet());
  }
}
