package coref.replication.replicas.store;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import coref.config.NodeAddress;
import coref.coordination.placement.FormerLayout;
import coref.coordination.placement.PlacementController;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.coordinator.OwnerPlanner;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the owners are planned from. */
public record ServingPlan(ClusterMembers members, PlacementController.PlannedServers planned) {

  /**
   * The plan that follows the given one, with the same version.
   *
   * @param silent members whose store stays down. They own nothing, even if they serve shards
   * @param full the nodes that are full, each with the shards that it cannot hold
   */
  ReplicaPlan toReplicaPlan(
      ReplicaPlan before,
      FormerLayout<NodeAddress> former,
      Set<NodeAddress> silent,
      Map<NodeAddress, Set<Integer>> full,
      boolean hasLedgers) {
    // If many are silent, the fault may be the distributor's, and the rest have no room anyway.
    long silentCount =
        members.available().stream().filter(it -> silent.contains(it.address())).count();
    Set<NodeAddress> givenUp = 2 * silentCount < members.available().size() ? silent : Set.of();
    Map<String, NodeAddress> addresses = new HashMap<>();
    Map<NodeAddress, String> zones = new HashMap<>();
    Map<NodeAddress, ReplicaPlan.PlannedNode> nodes = new LinkedHashMap<>();
    for (ClusterMember member : Iterables.concat(members.all(), planned.awaited())) {
      nodes.merge(
          member.address(),
          new ReplicaPlan.PlannedNode(
              member.address(), member.zone(), member.live(), member.draining()),
          (first, second) -> first.live() ? first : second);
      if (planned.nodes().contains(member.id()) && !givenUp.contains(member.address())) {
        addresses.put(member.id(), member.address());
        zones.put(member.address(), member.zone());
      }
    }
    List<List<NodeAddress>> servers =
        planned.byShard().stream()
            .map(ids -> ids.stream().filter(addresses::containsKey).map(addresses::get).toList())
            .toList();
    Set<NodeAddress> away = planned.awaited().stream().map(ClusterMember::address).collect(toSet());
    List<List<NodeAddress>> preferred =
        former.preferred(before.owners(), Sets.difference(zones.keySet(), away));
    Map<NodeAddress, Set<Integer>> heldByFull = new HashMap<>();
    full.forEach(
        (node, lacking) ->
            heldByFull.put(
                node,
                Sets.difference(
                    OwnerPlanner.shardsOf(node, before.owners(), servers.size()), lacking)));
    List<List<NodeAddress>> owners = OwnerPlanner.plan(preferred, servers, zones, away, heldByFull);
    owners.stream()
        .flatMap(List::stream)
        .forEach(
            owner ->
                nodes.putIfAbsent(owner, new ReplicaPlan.PlannedNode(owner, "", false, false)));
    return new ReplicaPlan(
        before.version(),
        List.copyOf(nodes.values()),
        owners,
        hasLedgers,
        Set.copyOf(Sets.intersection(full.keySet(), nodes.keySet())),
        before.derived());
  }
}
