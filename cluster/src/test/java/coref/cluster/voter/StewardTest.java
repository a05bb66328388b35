package coref.cluster.voter;

import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.node.Address;
import coref.cluster.zookeeper.Ensemble;
import coref.cluster.zookeeper.Member;
import coref.cluster.zookeeper.Members;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each letter is a node. */
class StewardTest {
  private static List<Address> nodes(String letters) {
    return letters.chars().mapToObj(c -> new Address(Character.toString(c), 100)).toList();
  }

  private static String next(
      String voters, String up, String draining, String silent, String lost) {
    List<Member> members =
        nodes(up).stream()
            .map(node -> new Member(node.host(), node, true, draining.contains(node.host())))
            .toList();
    return Steward.next(
            Ensemble.founders(nodes(voters)),
            new Members(members, nodes(voters)),
            Set.copyOf(nodes(silent)),
            Set.copyOf(nodes(lost)))
        .voters()
        .stream()
        .map(Address::host)
        .collect(Collectors.joining());
  }

  @Test
  void votersAreAddedUpToFive() {
    assertThat(next("abc", "abcd", "", "", "")).isEqualTo("abcd");
    assertThat(next("abcde", "abcdef", "", "", "")).isEqualTo("abcde");
  }

  @Test
  void aLostOrDrainingVoterIsReplacedAndASilentOneIsNotYet() {
    assertThat(next("abcde", "bcdef", "", "a", "a")).isEqualTo("bcdef");
    assertThat(next("abcde", "abcdef", "a", "", "")).isEqualTo("bcdef");
    assertThat(next("abcde", "bcdef", "", "a", "")).isEqualTo("abcde");
  }

  @Test
  void withoutASpareTheVotersShrinkButNotBelowThree() {
    assertThat(next("abcde", "bcde", "", "a", "a")).isEqualTo("bcde");
    assertThat(next("abc", "bc", "", "a", "a")).isEqualTo("abc");
  }

  @Test
  void noChangeLeavesAQuorumThatNeedsTheNewcomer() {
    assertThat(next("abc", "bcd", "", "a", "")).isEqualTo("abc");
    assertThat(next("abcde", "abcf", "a", "de", "")).isEqualTo("abcde");
  }
}
