package coref.node.voter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Sets;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.node.voter.VoterChoice.Rank;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VoterChoiceTest {
  private static final int ZONES = 3;
  private static final List<Rank> RANKS =
      List.of(Rank.of(1, 4096, false), Rank.of(1, 4096, true), Rank.of(2, 4096, false));
  private static final List<NodeAddress> NODES =
      IntStream.range(0, 7).mapToObj(i -> new NodeAddress("n" + i, 100)).toList();
  private static final Set<NodeAddress> ALL = Set.copyOf(NODES);

  @Test
  void coresCountBeforeMemoryAndASeedOnlyAmongEqualMachines() {
    assertThat(Rank.of(2, 2048, false)).isGreaterThan(Rank.of(1, 65536, true));
    assertThat(Rank.of(1, 8000, false)).isGreaterThan(Rank.of(1, 4096, true));
    assertThat(Rank.of(1, 3900, true)).isGreaterThan(Rank.of(1, 4100, false));
  }

  /**
   * Every cluster of seven nodes in up to three zones and of three ranks, from every five voters.
   * The oracle tries all sets of five.
   */
  @Test
  void theVotersBecomeTheBestFiveAndThenStay() {
    assertThat(checkAllClusters(new ArrayList<>())).isEqualTo(6435);
  }

  /** A node's kind is its zone and its rank. Their order does not matter. */
  private static int checkAllClusters(List<Integer> kinds) {
    if (kinds.size() == NODES.size()) {
      check(kinds);
      return 1;
    }
    int clusters = 0;
    int least = kinds.isEmpty() ? 0 : kinds.get(kinds.size() - 1);
    for (int kind = least; kind < ZONES * RANKS.size(); kind++) {
      kinds.add(kind);
      clusters += checkAllClusters(kinds);
      kinds.remove(kinds.size() - 1);
    }
    return clusters;
  }

  private static void check(List<Integer> kinds) {
    List<ClusterMember> all = new ArrayList<>();
    Map<NodeAddress, Rank> ranks = new HashMap<>();
    for (int i = 0; i < NODES.size(); i++) {
      NodeAddress node = NODES.get(i);
      all.add(new ClusterMember(node.host(), node, "z" + kinds.get(i) % ZONES, true, false));
      ranks.put(node, RANKS.get(kinds.get(i) / ZONES));
    }
    ClusterMembers members = new ClusterMembers(all, List.of());
    VoterChoice choice = new VoterChoice(members.zones(), ranks, ALL, Set.of());
    Set<Set<NodeAddress>> fives = Sets.combinations(ALL, VoterEnsemble.VOTERS);
    int best = fives.stream().mapToInt(five -> worth(five, choice)).max().orElseThrow();
    for (Set<NodeAddress> five : fives) {
      VoterEnsemble now = VoterEnsemble.initial(List.copyOf(five));
      while (true) {
        NodeAddress leader = now.voters().get(0);
        VoterEnsemble joined =
            EnsembleReconfigurer.next(now, leader, members, choice, ALL, Set.of());
        if (joined.equals(now)) {
          break;
        }
        VoterEnsemble next =
            EnsembleReconfigurer.next(joined, leader, members, choice, ALL, Set.of());
        assertThat(next.size()).isEqualTo(VoterEnsemble.VOTERS);
        assertThat(worth(next.voters(), choice)).isGreaterThan(worth(now.voters(), choice));
        now = next;
      }
      assertThat(worth(now.voters(), choice)).as("%s from %s", kinds, five).isEqualTo(best);
    }
  }

  private static int worth(Collection<NodeAddress> voters, VoterChoice choice) {
    int crowding =
        HashMultiset.create(Collections2.transform(voters, choice.zones()::get)).entrySet().stream()
            .mapToInt(zone -> zone.getCount() * zone.getCount())
            .sum();
    return voters.stream().mapToInt(it -> 1 << 3 * RANKS.indexOf(choice.ranks().get(it))).sum()
        - 1000 * crowding;
  }
}
