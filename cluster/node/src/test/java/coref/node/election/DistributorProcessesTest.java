package coref.node.election;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class DistributorProcessesTest {
  @Test
  void aVoterThatIsBeingDrainedLeavesTheElection() {
    assertThat(standing(node("a", true, true), node("b", true, false), node("spare", true, false)))
        .containsExactly("b");
  }

  @Test
  void itStaysWhileNoOtherVoterCouldLead() {
    assertThat(standing(node("a", true, true), node("b", true, true), node("spare", true, false)))
        .containsExactly("a", "b");
    assertThat(standing(node("a", true, true), node("b", false, false))).contains("a");
  }

  private static ClusterMember node(String id, boolean live, boolean draining) {
    return new ClusterMember(id, new NodeAddress(id, 7000), "", live, draining);
  }

  /** The first two are the voters. */
  private static List<String> standing(ClusterMember... all) {
    ClusterMembers members =
        new ClusterMembers(List.of(all), List.of(all[0].address(), all[1].address()));
    return Stream.of(all)
        .filter(it -> DistributorProcesses.stands(it.address(), members))
        .map(ClusterMember::id)
        .toList();
  }
}
