package coref.replication.replicas;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.replication.replicas.coordinator.OwnerPlanner;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OwnerPlannerTest {
  @ParameterizedTest
  @CsvSource({"6, 3, 1", "12, 3, 3", "50, 4, 2", "48, 6, 3", "4000, 500, 5"})
  void doubledNodesOwnEqualSharesInAsManyZonesAsThereAre(int shards, int nodes, int zoneCount) {
    var before = OwnerPlanner.plan(List.of(), serving(shards, nodes), zones(nodes, zoneCount));
    Map<NodeAddress, String> zones = zones(2 * nodes, zoneCount);
    List<List<NodeAddress>> serving = serving(shards, 2 * nodes);

    List<List<NodeAddress>> owners = OwnerPlanner.plan(before, serving, zones);

    Collection<Long> loads =
        owners.stream()
            .flatMap(List::stream)
            .collect(groupingBy(it -> it, Collectors.counting()))
            .values();
    assertThat(loads).hasSize(2 * nodes);
    assertThat(Collections.max(loads) - Collections.min(loads)).isLessThan(2);
    for (int shard = 0; shard < shards; shard++) {
      assertThat(owners.get(shard))
          .hasSize(3)
          .doesNotHaveDuplicates()
          .containsAll(serving.get(shard));
      assertThat(owners.get(shard).stream().map(zones::get).distinct())
          .hasSize(Math.min(3, zoneCount));
    }
    assertThat(OwnerPlanner.plan(owners, serving, zones)).as("planned again").isEqualTo(owners);
  }

  @Test
  void aLostNodeStaysAnOwnerWhileNoOtherCanTakeItsPlace() {
    var before = OwnerPlanner.plan(List.of(), serving(4, 3), zones(3, 1));

    assertThat(OwnerPlanner.plan(before, serving(4, 2), zones(2, 1)))
        .allSatisfy(owners -> assertThat(owners).containsOnly(node(0), node(1), node(2)));
  }

  private static List<List<NodeAddress>> serving(int shards, int nodes) {
    return IntStream.range(0, shards)
        .mapToObj(shard -> List.of(node(shard % nodes), node((shard + 1) % nodes)))
        .toList();
  }

  private static Map<NodeAddress, String> zones(int nodes, int zoneCount) {
    return IntStream.range(0, nodes)
        .boxed()
        .collect(Collectors.toMap(it -> node(it), it -> "zone" + it % zoneCount));
  }

  private static NodeAddress node(int number) {
    return new NodeAddress("node" + number, 1);
  }
}
