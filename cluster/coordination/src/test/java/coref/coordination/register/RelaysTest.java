package coref.coordination.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelaysTest {
  private long now;

  @Test
  void aThousandGatewaysSpreadOverEightRelaysOfWhichNoneVotes() {
    ClusterMembers members = members(1000);
    Multiset<NodeAddress> first = HashMultiset.create();
    for (ClusterMember member : members.all()) {
      first.add(new Relays(member.address(), () -> members, () -> now).all().get(0));
    }
    assertThat(first.elementSet()).hasSize(8).doesNotContainAnyElementsOf(members.voters());
    assertThat(first.entrySet()).allMatch(relay -> relay.getCount() < 170);
    assertThat(relaysAmong(1000).intervalMillis()).isEqualTo(20);
    assertThat(relaysAmong(5).all()).isEmpty();
  }

  @Test
  void relaysAreUsedOnlyWhileTheClusterIsBusy() {
    Relays relays = relaysAmong(32);
    assertThat(afterReadingEvery(100, relays)).isEmpty();
    assertThat(afterReadingEvery(20, relays)).hasSize(3);
    assertThat(afterReadingEvery(100, relays)).isEmpty();
    assertThat(afterReadingEvery(500, relaysAmong(1000))).hasSize(8);
  }

  private List<NodeAddress> afterReadingEvery(long millis, Relays relays) {
    List<NodeAddress> chosen = null;
    for (int read = 0; read < 100; read++) {
      now += millis * 1_000_000;
      chosen = relays.forNextRead();
    }
    return chosen;
  }

  private Relays relaysAmong(int nodes) {
    ClusterMembers members = members(nodes);
    return new Relays(members.all().get(0).address(), () -> members, () -> now);
  }

  /** The last five vote. */
  private static ClusterMembers members(int nodes) {
    List<ClusterMember> all =
        IntStream.range(1000, 1000 + nodes)
            .mapToObj(
                i -> new ClusterMember("n" + i, new NodeAddress("h" + i, 7700), "", true, false))
            .toList();
    return new ClusterMembers(
        all, all.stream().skip(nodes - 5).map(ClusterMember::address).toList());
  }
}
