package coref.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import coref.config.NodeAddress;
import coref.coordination.placement.ShardPlacement.Replicas;
import coref.replication.replicas.coordinator.OwnerPlanner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planners of servers and of owners together, against the same nodes in random orders. */
final class AdjacentMachinesTest {
  private static final int SHARDS_PER_NODE = 4;
  private static final int ORDERS = 100;

  private List<String> nodes;
  private ShardPlacement placement;
  private List<List<NodeAddress>> owners = List.of();

  @ParameterizedTest
  @ValueSource(ints = {24, 200, 2000})
  void inANewClusterTheyAreNoWorseThanRandomOnes(int count) {
    placement = ShardPlacement.unplaced(SHARDS_PER_NODE * count);
    growTo(count);

    assertThat(separate()).as("steps that move shards").isZero();
    assertNoWorseThanRandom();
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 200})
  void norInOneThatHasGrownNodeByNode(int count) {
    placement = ShardPlacement.unplaced(SHARDS_PER_NODE * count);
    IntStream.rangeClosed(3, count).forEach(this::growTo);
    var unused = separate();

    assertNoWorseThanRandom();
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 200, 2000})
  void groupsOfEightAreTakenApartAFewShardsAtATime(int count) {
    List<Replicas> copies = new ArrayList<>();
    for (int shard = 0; shard < SHARDS_PER_NODE * count; shard++) {
      int node = shard / SHARDS_PER_NODE;
      int partner = node / 8 * 8 + (node + 1 + shard % SHARDS_PER_NODE) % 8;
      List<String> pair = List.of(name(node), name(partner));
      copies.add(new Replicas(pair, pair));
    }
    placement = new ShardPlacement(copies);
    growTo(count);
    assertThat(runsThatHoldAll(nodes, 2, 2)).isGreaterThan(count / 2);

    assertThat(separate()).isBetween(2, 50);

    assertNoWorseThanRandom();
  }

  private static String name(int node) {
    return "host%04d:7700".formatted(node);
  }

  private void growTo(int count) {
    nodes = IntStream.range(0, count).mapToObj(AdjacentMachinesTest::name).toList();
    var unused = follow(planned());
  }

  /** Returns the number of steps. */
  private int separate() {
    int steps = 0;
    for (Optional<List<List<String>>> next;
        (next = new NeighbourSeparation(zones()).step(planned())).isPresent();
        steps++) {
      assertThat(follow(next.get()).values())
          .hasSizeLessThanOrEqualTo(nodes.size() / 8 + 1)
          .allMatch(shards -> shards.size() == 1);
    }
    return steps;
  }

  /** Returns what each node has fetched to serve it. */
  private Map<String, Set<Integer>> follow(List<List<String>> preferred) {
    placement = PlacementPlanner.plan(placement, preferred, zones(), Set.of(), Map.of());
    Map<String, Set<Integer>> fetched = placement.byNode(Replicas::joining);
    fetched.forEach((node, shards) -> placement = placement.loadedBy(node, shards, any -> true));
    owners =
        OwnerPlanner.plan(
            owners,
            planned().stream().map(it -> Lists.transform(it, NodeAddress::parse)).toList(),
            Maps.toMap(Lists.transform(nodes, NodeAddress::parse), any -> ""));
    return fetched;
  }

  private List<List<String>> planned() {
    return placement.copies().stream().map(Replicas::planned).toList();
  }

  private Map<String, String> zones() {
    return Maps.toMap(nodes, any -> "");
  }

  private void assertNoWorseThanRandom() {
    for (int copies = 2; copies <= 3; copies++) {
      for (int length : List.of(copies, 4, Math.min(20, nodes.size() / 4))) {
        List<String> order = new ArrayList<>(nodes);
        Random random = new Random(1);
        long worst = 0;
        for (int i = 0; i < ORDERS; i++) {
          Collections.shuffle(order, random);
          worst = Math.max(worst, runsThatHoldAll(order, length, copies));
        }
        assertThat(runsThatHoldAll(nodes, length, copies))
            .as("runs of %d nodes with the first %d copies of a shard", length, copies)
            .isLessThanOrEqualTo(worst);
      }
    }
  }

  /** How many runs of so many nodes in this order have the first so many copies of some shard. */
  private long runsThatHoldAll(List<String> order, int length, int copies) {
    Map<NodeAddress, Integer> places =
        Maps.uniqueIndex(
            IntStream.range(0, order.size()).iterator(), i -> NodeAddress.parse(order.get(i)));
    return owners.stream()
        .map(it -> it.stream().limit(copies).mapToInt(places::get).summaryStatistics())
        .flatMapToInt(it -> IntStream.rangeClosed(it.getMax() - length + 1, it.getMin()))
        .filter(first -> first >= 0 && first + length <= order.size())
        .distinct()
        .count();
  }
}
