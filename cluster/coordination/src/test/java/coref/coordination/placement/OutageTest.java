package coref.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Some nodes are away for a while. */
class OutageTest {
  private static final int NODES = 64;
  private static final List<String> ALL = IntStream.range(0, NODES).mapToObj(i -> "n" + i).toList();

  private FormerLayout<String> former;
  private ShardPlacement placement;
  private long nanos;

  @Test
  void onlyShardsWithoutAServerMoveAtFirstAndNodesThatReturnGetTheirOwnBack() {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      former = new FormerLayout<>();
      placement = ShardPlacement.unplaced(4 * NODES);
      plan(List.of(), List.of());
      List<Set<String>> before = layout();
      for (int outage = 0; outage < 3; outage++) {
        List<String> away =
            new ArrayList<>(random.ints(0, NODES).distinct().limit(7).mapToObj(ALL::get).toList());
        for (int count = 1; count <= away.size(); count++) {
          plan(away.subList(0, count), List.of());
        }
        List<Set<String>> during = layout();
        for (int shard = 0; shard < before.size(); shard++) {
          assertThat(away.containsAll(during.get(shard))).isFalse();
          assertThat(!during.get(shard).equals(before.get(shard)))
              .isEqualTo(away.containsAll(before.get(shard)));
        }
        Collections.shuffle(away, random);
        for (int count = away.size(); count >= 0; count--) {
          List<String> left = away.subList(0, count);
          plan(outage == 0 ? left : List.of(), outage == 0 ? List.of() : left);
        }
        assertThat(layout()).as("seed %d", seed).isEqualTo(before);
      }
    }
  }

  @Test
  void aNodeThatHoldsMuchIsAwaitedBeyondItsMembership() {
    Absences absences = new Absences(Duration.ofSeconds(15), () -> nanos);
    assertThat(absences.grace(900L << 20)).isEqualTo(Duration.ofSeconds(15));
    assertThat(absences.grace(1L << 40)).isEqualTo(Duration.ofMinutes(5));
    Duration grace = absences.grace(4L << 30);
    ClusterMember down = new ClusterMember("a", NodeAddress.parse("a"), "", false, false);
    assertThat(absences.awaited(new ClusterMembers(List.of(down), List.of()), Set.of("a"), grace))
        .containsExactly(down);

    ClusterMembers none = new ClusterMembers(List.of(), List.of());
    nanos += Duration.ofSeconds(119).toNanos();
    assertThat(absences.awaited(none, Set.of("a"), grace)).containsExactly(down);
    nanos += Duration.ofSeconds(1).toNanos();
    assertThat(absences.awaited(none, Set.of("a"), grace)).isEmpty();
  }

  private void plan(List<String> awaited, List<String> givenUp) {
    Set<String> nodes = Sets.difference(Set.copyOf(ALL), Set.copyOf(givenUp));
    Set<String> away = Set.copyOf(awaited);
    List<List<String>> current =
        placement.copies().stream().map(ShardPlacement.Replicas::planned).toList();
    placement =
        PlacementPlanner.plan(
            placement,
            former.preferred(current, Sets.difference(nodes, away)),
            Maps.toMap(nodes, node -> ""),
            away,
            Map.of());
  }

  private List<Set<String>> layout() {
    return placement.copies().stream().map(it -> Set.copyOf(it.planned())).toList();
  }
}
