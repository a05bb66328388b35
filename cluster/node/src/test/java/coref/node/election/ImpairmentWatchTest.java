package coref.node.election;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.health.ImpairedNodes;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImpairmentWatchTest {
  private long now;
  private ClusterMembers members;
  private final ImpairmentWatch watch = new ImpairmentWatch(address(0), () -> now);

  private static NodeAddress address(int node) {
    return new NodeAddress("n" + node, 7700);
  }

  /** The first five nodes vote, and the very first has the distributor. */
  private ImpairedNodes report(int nodes, int... impaired) {
    List<ClusterMember> all =
        IntStream.range(0, nodes)
            .mapToObj(node -> new ClusterMember("n" + node, address(node), "", true, false))
            .toList();
    members = new ClusterMembers(all, all.stream().limit(5).map(ClusterMember::address).toList());
    ImpairedNodes reports =
        ImpairedNodes.parse(IntStream.of(impaired).mapToObj(it -> "DELAY@" + address(it)).toList());
    watch.update(reports, members);
    return reports;
  }

  @Test
  void aFewNodesAreAvoidedButAllAreNamed() {
    report(20, 7, 8);
    assertThat(watch.avoided()).containsOnlyKeys(address(7), address(8));

    assertThat(report(8, 0, 6, 7).warnings(members))
        .containsExactly("On [n0, n6, n7], packets are delayed. Check the network.");
    assertThat(watch.avoided()).isEmpty();
    assertThat(watch.reasonToMakeWay(ZERO)).isEmpty();
  }

  @Test
  void theDistributorMakesWayOnlyIfMostOtherCandidatesAreSound() {
    report(100, 0, 1);
    assertThat(watch.reasonToMakeWay(ZERO)).isPresent();
    report(100, 0, 1, 2);
    assertThat(watch.reasonToMakeWay(ZERO)).isEmpty();
    report(100, 1);
    assertThat(watch.reasonToMakeWay(ZERO)).isEmpty();
  }

  @Test
  void workThatASuccessorWouldRepeatIsGivenUpOnlyForAnImpairmentThatHasLastedAsLong() {
    report(5, 0);
    now += ofSeconds(20).toNanos();
    report(5, 0);
    assertThat(watch.reasonToMakeWay(ofSeconds(21))).isEmpty();
    assertThat(watch.reasonToMakeWay(ofSeconds(19))).isPresent();
  }

  @Test
  void theDistributorWaitsToSeeWhetherOtherNodesShareItsHungDisk() {
    report(5);
    watch.update(ImpairedNodes.parse(List.of("HUNG_DISK@" + address(0))), members);
    assertThat(watch.reasonToMakeWay(ZERO)).isEmpty();
    now += ofSeconds(3).toNanos();
    assertThat(watch.reasonToMakeWay(ZERO)).isPresent();
  }

  @Test
  void anImpairedNodeGetsNoNewFilesUnlessItIsNeededForTheThirdCopy() {
    report(4, 2);
    assertThat(watch.asOwners(members, members)).isEqualTo(members);
    now += ofSeconds(1).toNanos();
    assertThat(watch.asOwners(members, members).available())
        .extracting(ClusterMember::id)
        .containsExactly("n0", "n1", "n3");

    report(3, 2);
    assertThat(watch.asOwners(members, members)).isEqualTo(members);
  }
}
