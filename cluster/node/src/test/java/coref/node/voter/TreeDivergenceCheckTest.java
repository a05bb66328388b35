package coref.node.voter;

import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.DISPUTED;
import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.STRAYED;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.DigestAgreement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TreeDivergenceCheckTest {
  private static final VoterEnsemble FIVE =
      VoterEnsemble.initial(
          IntStream.range(0, 5).mapToObj(i -> new NodeAddress("h" + i, 100)).toList());

  /** The ids of the voters that end. Each letter is a voter's tree, and voter 1 leads. */
  private static List<Long> ending(String trees, DigestAgreement ofThoseThatDiffer) {
    Map<NodeAddress, VoterStatus> heard = new HashMap<>();
    for (int id = 1; id <= trees.length(); id++) {
      long tree = trees.charAt(id - 1);
      boolean same = tree == trees.charAt(0);
      // Each is also ahead of the others at a transaction of its own.
      var digests = new TreeMap<>(Map.of(16L, tree, 16L * (id + 1), (long) id));
      DigestAgreement agreement = same ? SAME : ofThoseThatDiffer;
      heard.put(
          FIVE.voters().get(id - 1),
          new VoterStatus(
              id,
              FIVE,
              new VoterStatus.LogPosition(1, 0),
              1,
              1,
              true,
              true,
              true,
              agreement,
              digests,
              VoterStatus.Memory.NONE));
    }
    return FIVE.byId().keySet().stream()
        .filter(
            id ->
                TreeDivergenceCheck.contradictingDigests(FIVE.byId().get(id), FIVE, heard)
                    .isPresent())
        .toList();
  }

  @Test
  void aQuorumEndsThoseThatDifferFromItEvenTheLeader() {
    assertThat(ending("aaaaa", DISPUTED)).isEmpty();
    assertThat(ending("aabac", DISPUTED)).containsExactly(3L, 5L);
    assertThat(ending("abbb", DISPUTED)).containsExactly(1L);
  }

  @Test
  void withoutAQuorumThatAgreesNoneEnds() {
    assertThat(ending("aabb", DISPUTED)).isEmpty();
    assertThat(ending("abbcc", DISPUTED)).isEmpty();
  }

  @Test
  void votersThatStrayedTogetherDoNotEndTheirLeader() {
    assertThat(ending("abbba", STRAYED)).containsExactly(2L, 3L, 4L);
  }
}
