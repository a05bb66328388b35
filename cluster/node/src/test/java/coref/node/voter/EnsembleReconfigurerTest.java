package coref.node.voter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.VoterEnsemble;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each letter is a node. One after a plus is joining the voters, and "a" leads. */
class EnsembleReconfigurerTest {
  private static List<NodeAddress> nodes(String letters) {
    return letters.chars().mapToObj(c -> new NodeAddress(Character.toString(c), 100)).toList();
  }

  /** By the letter of the node. */
  private List<String> zones = Collections.nCopies(26, "");

  private String large = "";
  private String steady = "";
  private String failed = "";

  private String next(String voters, String up, String draining, String silent, String lost) {
    List<ClusterMember> members =
        nodes(up).stream()
            .map(
                node ->
                    new ClusterMember(
                        node.host(),
                        node,
                        zones.get(node.host().charAt(0) - 'a'),
                        true,
                        draining.contains(node.host())))
            .toList();
    String[] parts = voters.split("\\+", -1);
    VoterEnsemble now = VoterEnsemble.initial(nodes(parts[0]));
    if (parts.length > 1) {
      now = now.joinedBy(nodes(parts[1]).get(0));
    }
    Set<NodeAddress> serving = new HashSet<>(now.all().values());
    serving.removeAll(nodes(silent));
    ClusterMembers cluster = new ClusterMembers(members, now.voters());
    Map<NodeAddress, VoterChoice.Rank> ranks =
        Maps.toMap(
            nodes(up), it -> VoterChoice.Rank.of(large.contains(it.host()) ? 4 : 1, 4096, false));
    VoterEnsemble next =
        EnsembleReconfigurer.next(
            now,
            nodes("a").get(0),
            cluster,
            new VoterChoice(
                cluster.zones(), ranks, Set.copyOf(nodes(steady)), Set.copyOf(nodes(failed))),
            serving,
            Set.copyOf(nodes(lost)));
    assertThat(VoterEnsemble.parse(String.join("\n", next.servers()))).isEqualTo(next);
    return letters(next.byId()) + (next.joining().isEmpty() ? "" : "+" + letters(next.joining()));
  }

  private static String letters(Map<Long, NodeAddress> nodes) {
    return nodes.values().stream().map(NodeAddress::host).collect(Collectors.joining());
  }

  @Test
  void votersAreAddedUpToFive() {
    assertThat(next("abc", "abcd", "", "", "")).isEqualTo("abc+d");
    assertThat(next("abc+d", "abcd", "", "", "")).isEqualTo("abcd");
    assertThat(next("abcde", "abcdef", "", "", "")).isEqualTo("abcde");
  }

  @Test
  void aLostOrDrainingVoterIsReplacedAndASilentOneIsNotYet() {
    assertThat(next("abcde", "bcdef", "", "a", "a")).isEqualTo("abcde+f");
    assertThat(next("abcde+f", "bcdef", "", "a", "a")).isEqualTo("bcdef");
    assertThat(next("abcde", "abcdef", "a", "", "")).isEqualTo("abcde+f");
    assertThat(next("abcde+f", "abcdef", "a", "", "")).isEqualTo("bcdef");
    assertThat(next("abcde", "bcdef", "", "a", "")).isEqualTo("abcde");
  }

  @Test
  void aZoneWithTooManyVotersGivesOneUpButNotTheLeader() {
    zones = List.of("x", "x", "x", "y", "y", "z", "x");
    assertThat(next("abcde", "abcdefg", "", "", "")).isEqualTo("abcde+f");
    assertThat(next("abcde+f", "abcdefg", "", "", "")).isEqualTo("acdef");
    assertThat(next("acdef", "abcdefg", "", "", "")).isEqualTo("acdef");
    assertThat(next("abcde", "abcdefg", "", "e", "")).as("while one is silent").isEqualTo("abcde");
  }

  @Test
  void aLostVoterIsReplacedFromTheZoneThatThenHasFewest() {
    zones = List.of("x", "x", "y", "y", "z", "x", "y", "z");
    for (int i = 0; i < 20; i++) {
      assertThat(next("abcde", "abcdfgh", "", "e", "e")).isEqualTo("abcde+h");
    }
  }

  @Test
  void aVacancyGoesToTheLargestSpareAtOnceUnlessItsVoterHasFailed() {
    large = "g";
    assertThat(next("abcde", "abcdfgh", "", "e", "e")).isEqualTo("abcde+g");
    failed = "gh";
    assertThat(next("abcde", "abcdfgh", "", "e", "e")).isEqualTo("abcde+f");
    assertThat(next("abcde", "abcdg", "", "e", "e")).isEqualTo("abcde+g");
  }

  @Test
  void aLargerNodeTakesAVoteOnceItIsSteadyAndAllVotersServe() {
    large = "bcdef";
    assertThat(next("abcde", "abcdef", "", "", "")).isEqualTo("abcde");
    assertThat(next("abcde+f", "abcdef", "", "", "")).as("under a new leader").isEqualTo("bcdef");
    steady = "f";
    assertThat(next("abcde", "abcdef", "", "", "")).isEqualTo("abcde+f");
    assertThat(next("abcde", "abcdef", "", "e", "")).isEqualTo("abcde");
    failed = "f";
    assertThat(next("abcde", "abcdef", "", "", "")).isEqualTo("abcde");
  }

  @Test
  void aNewcomerGetsNoVoteBeforeItServes() {
    assertThat(next("abc+d", "abcde", "", "d", "")).isEqualTo("abc+d");
  }

  @Test
  void aNewcomerThatIsDownOrStuckOrNoLongerNeededIsDropped() {
    assertThat(next("abc+d", "abc", "", "d", "")).isEqualTo("abc");
    assertThat(next("abc+d", "abcd", "", "d", "d")).isEqualTo("abc");
    assertThat(next("abcde+f", "abcdef", "", "", "")).isEqualTo("abcde");
  }

  @Test
  void withoutASpareTheVotersShrinkButNotBelowThree() {
    assertThat(next("abcde", "bcde", "", "a", "a")).isEqualTo("bcde");
    assertThat(next("abc", "bc", "", "a", "a")).isEqualTo("abc");
  }

  @Test
  void aVoterStaysWhileItMayHoldTheThirdCopyOfAWrite() {
    assertThat(next("abcd", "abd", "d", "c", "")).isEqualTo("abcd");
    assertThat(next("abcd", "abcd", "d", "", "")).isEqualTo("abc");
  }

  @Test
  void threeVotersChangeOnlyWithAllThreeOrOnceTheThirdIsDeclaredLost() {
    assertThat(awaited("abc", "ab", "")).containsExactlyElementsOf(nodes("c"));
    assertThat(awaited("abc", "ab", "d")).containsExactlyElementsOf(nodes("c"));
    assertThat(awaited("abc", "ab", "c")).isEmpty();
    assertThat(awaited("abc", "abc", "")).isEmpty();
    assertThat(awaited("abcd", "abc", "")).isEmpty();
  }

  private static Set<NodeAddress> awaited(String voters, String serving, String declaredLost) {
    return EnsembleReconfigurer.awaited(
        VoterEnsemble.initial(nodes(voters)),
        Set.copyOf(nodes(serving)),
        Set.copyOf(nodes(declaredLost)));
  }

  @Test
  void noChangeLeavesAQuorumThatNeedsTheNewcomer() {
    assertThat(next("abc+d", "bcd", "", "a", "")).isEqualTo("abc+d");
    assertThat(next("abcde+f", "abcf", "a", "de", "")).isEqualTo("abcde+f");
  }
}
