package coref.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import coref.coordination.placement.ShardPlacement.Replicas;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  private static final int SHARDS = 32;

  @Test
  void fullNodesServeOnlyWhatTheyOwnEvenIfThatLeavesOneZone() {
    Map<String, String> zones = Map.of("a1", "a", "a2", "a", "a3", "a", "b", "b", "c", "c");
    ShardPlacement before = loaded(PlacementPlanner.plan(ShardPlacement.unplaced(30), zones));
    int owned = before.shardsStoredOn("b").iterator().next();
    List<List<String>> preferred =
        before.copies().stream().map(ShardPlacement.Replicas::planned).toList();

    ShardPlacement after =
        loaded(
            PlacementPlanner.plan(
                before, preferred, zones, Set.of(), Map.of("b", Set.of(owned), "c", Set.of())));

    assertThat(after.shardsStoredOn("b")).containsExactly(owned);
    assertThat(after.shardsStoredOn("c")).isEmpty();
    assertThat(List.of("a1", "a2", "a3"))
        .allSatisfy(node -> assertThat(after.shardsStoredOn(node)).hasSizeBetween(19, 20));
    assertThat(loaded(PlacementPlanner.plan(after, zones)).shardsStoredOn("c"))
        .as("with room again")
        .isNotEmpty();
  }

  @Test
  void copiesAndTasksStayEvenWhileNodesComeAndGo() {
    long seed = new Random().nextLong();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    ShardPlacement placement = ShardPlacement.unplaced(1 + random.nextInt(100));
    List<String> nodes = nodes(5);
    for (int step = 0; step < 100; step++) {
      if (nodes.size() > 3 && random.nextBoolean()) {
        nodes.remove(random.nextInt(nodes.size()));
      } else {
        nodes.add("new" + step);
      }
      placement = loaded(plan(placement, nodes));

      assertThat(placement.copies())
          .allSatisfy(
              c -> assertThat(c.holders()).hasSize(2).doesNotHaveDuplicates().isSubsetOf(nodes));
      IntSummaryStatistics copies = counts(placement, Replicas::holders, nodes);
      assertThat(copies.getMax() - copies.getMin()).isLessThanOrEqualTo(1);
      assertThat(counts(placement, c -> c.planned().subList(0, 1), nodes).getMax())
          .isEqualTo((placement.shards() + nodes.size() - 1) / nodes.size());
    }
  }

  @Test
  void bothHalvesOfASplitShardAreServedAtOnceAndOlderSnapshotsFindTheirShards() {
    ShardPlacement before = settledOn(nodes(7));
    ShardPlacement after = plan(before.forShards(2 * SHARDS), nodes(7));
    for (int half = 0; half < 2 * SHARDS; half++) {
      assertThat(after.servingNodes(half))
          .hasSize(2)
          .hasSameElementsAs(before.servingNodes(half / 2))
          .hasSameElementsAs(before.servingNodes(half, 2 * SHARDS))
          .hasSameElementsAs(after.servingNodes(half / 2, SHARDS));
    }
  }

  @Test
  void aNewNodeTakesItsShareAndNothingElseMoves() {
    ShardPlacement before = settledOn(nodes(7));
    ShardPlacement after = plan(before, nodes(8));
    assertThat(after.byNode(Replicas::joining)).containsOnlyKeys("n7");
    assertThat(after.shardsStoredOn("n7")).hasSize(2 * SHARDS / 8);
  }

  @Test
  void onlyTheCopiesOfALostNodeAreFetchedAgain() {
    ShardPlacement before = settledOn(nodes(8));
    ShardPlacement after = plan(before, nodes(7));
    assertThat(after.byNode(Replicas::joining).values().stream().flatMap(Set::stream))
        .containsExactlyInAnyOrderElementsOf(before.shardsStoredOn("n7"));
  }

  @Test
  void aNodeThatReturnsBeforeItsShardsHaveMovedKeepsThem() {
    ShardPlacement away = plan(settledOn(nodes(8)), nodes(7));
    assertThat(plan(away, nodes(8)).byNode(Replicas::joining)).isEmpty();
  }

  @Test
  void aLostNodesTasksSpreadOverTheOthers() {
    List<List<String>> survivors =
        settledOn(nodes(8)).copies().stream()
            .map(copies -> copies.holders().stream().filter(node -> !node.equals("n0")).toList())
            .toList();
    List<String> runners =
        TaskAssigner.balance(survivors, node -> 1).stream().map(nodes -> nodes.get(0)).toList();
    for (String node : nodes(8)) {
      assertThat(runners.stream().filter(node::equals).count()).isLessThanOrEqualTo(5);
    }
  }

  @Test
  void aHolderGivesWayOnlyToANodeThatHasLoadedTheShard() {
    ShardPlacement placement =
        new ShardPlacement(List.of(new Replicas(List.of("a", "b"), List.of("a", "b"))));
    placement = plan(placement, List.of("c", "d"));
    assertThat(placement.servingNodes(0)).containsExactly("a", "b");

    placement = placement.loadedBy("d", Set.of(0), node -> !node.equals("a"));
    assertThat(placement.servingNodes(0)).containsExactly("d", "b");

    placement = placement.loadedBy("c", Set.of(0), node -> true);
    assertThat(placement.servingNodes(0)).containsExactlyInAnyOrder("c", "d");
    assertThat(placement.shardsStoredOn("b")).isEmpty();
  }

  @Test
  void aLargePlacementIsStoredInAFewBytesAShard() throws IOException {
    ShardPlacement large = loaded(plan(ShardPlacement.unplaced(1200), nodes(300)));
    byte[] bytes = PlacementCache.encode(large);
    assertThat(bytes).hasSizeLessThan(12 * large.shards());
    assertThat(PlacementCache.decode(bytes)).isEqualTo(large);
  }

  @Test
  void theLossOfOneNodeAmongManyIsStoredAsAFewChanges() throws IOException {
    ShardPlacement large = loaded(plan(ShardPlacement.unplaced(4000), nodes(1000)));
    byte[] whole = PlacementCache.encode(large);
    ShardPlacement after = plan(large, nodes(999));

    byte[] changes = PlacementChanges.between(whole, after).orElseThrow().toBytes();

    assertThat(changes).hasSizeLessThan(whole.length / 10);
    assertThat(PlacementChanges.apply(changes, whole)).contains(after);
    assertThat(PlacementChanges.apply(changes, PlacementCache.encode(after))).isEmpty();
    assertThat(PlacementChanges.between(whole, plan(large, nodes(500)))).isEmpty();
  }

  @Test
  void aShardsServersAreInDifferentZonesAndNodesStayEvenAlsoWhileAZoneIsLost() {
    Map<String, String> three = new TreeMap<>();
    nodes(12).forEach(node -> three.put(node, "zone" + three.size() / 4));
    Map<String, String> two = Maps.filterValues(three, zone -> !zone.equals("zone0"));
    ShardPlacement placement = settledOn(nodes(12));

    for (Map<String, String> zones : List.of(three, two, three)) {
      placement = loaded(PlacementPlanner.plan(placement, zones));
      assertThat(placement.copies())
          .allSatisfy(
              c ->
                  assertThat(c.holders().stream().map(zones::get).distinct())
                      .hasSize(2)
                      .doesNotContainNull());
      IntSummaryStatistics copies = counts(placement, Replicas::holders, zones.keySet());
      assertThat(copies.getMax() - copies.getMin()).isLessThanOrEqualTo(1);
    }
  }

  private static ShardPlacement plan(ShardPlacement old, List<String> nodes) {
    return PlacementPlanner.plan(old, Maps.toMap(nodes, node -> ""));
  }

  private static List<String> nodes(int count) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(i -> "n" + i).toList());
  }

  private static ShardPlacement settledOn(List<String> nodes) {
    return loaded(plan(ShardPlacement.unplaced(SHARDS), nodes));
  }

  private static ShardPlacement loaded(ShardPlacement placement) {
    for (var joining : placement.byNode(Replicas::joining).entrySet()) {
      placement = placement.loadedBy(joining.getKey(), joining.getValue(), node -> true);
    }
    return placement;
  }

  private static IntSummaryStatistics counts(
      ShardPlacement placement, Function<Replicas, List<String>> role, Collection<String> nodes) {
    Map<String, Set<Integer>> shards = placement.byNode(role);
    return nodes.stream()
        .mapToInt(n -> shards.getOrDefault(n, Set.of()).size())
        .summaryStatistics();
  }
}
