package coref.coordination.patches;

import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static org.assertj.core.api.Assertions.assertThat;

import coref.coordination.patches.MembershipModel.Bounds;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.Memory;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Checks {@link RecoveryQuorum} in every state of {@link MembershipModel}, and that weaker rules
 * fail there. For larger bounds, run {@link #main}.
 */
@Tag("slow")
class MembershipModelTest {
  private static List<String> withShippedRules(Bounds bounds) {
    return new MembershipModel(status -> status).counterexample(bounds);
  }

  /** As if every empty disk had this memory. */
  private static List<String> trusting(Memory memory, Bounds bounds) {
    return new MembershipModel(
            it ->
                new VoterStatus(
                    it.id(),
                    it.ensemble(),
                    it.history(),
                    0,
                    it.leader(),
                    false,
                    false,
                    false,
                    it.agreement(),
                    it.digests(),
                    memory))
        .counterexample(bounds);
  }

  @Test
  void noEmptyOrDamagedDisksLoseAWriteWhileTheVotersChange() {
    assertThat(withShippedRules(new Bounds(2, 3, 0))).isEmpty();
    assertThat(withShippedRules(new Bounds(1, 1, 2))).isEmpty();
  }

  /** The earlier rule: an empty disk is as good as a founder's. */
  @Test
  void aReplacedVoterAndTwoEmptyDisksWouldMakeAQuorumOfThePast() {
    List<String> run = trusting(Memory.FOUNDER, new Bounds(1, 2, 0));
    assertThat(run).filteredOn(step -> step.contains("loses its disk")).hasSize(2);
    assertThat(run).anyMatch(step -> step.endsWith("the voters"));
  }

  @Test
  void threeEmptySeedsWouldFoundASecondCluster() {
    assertThat(trusting(Memory.FOUNDER, new Bounds(0, 3, 0))).isNotEmpty();
  }

  @Test
  void aListOfVotersFromTheSeedsOrByHearsayIsNotEnough() {
    assertThat(trusting(Memory.VOTERS, new Bounds(1, 2, 0))).isNotEmpty();
  }

  /** The earlier rule: only a tree that strays within a term stands down. */
  @Test
  void aTreeThatDiffersFromTheStartOfATermWouldLead() {
    MembershipModel model =
        new MembershipModel(
            it ->
                new VoterStatus(
                    it.id(),
                    it.ensemble(),
                    it.history(),
                    0,
                    it.leader(),
                    false,
                    false,
                    false,
                    SAME,
                    new TreeMap<>(),
                    it.memory()));
    assertThat(model.counterexample(new Bounds(0, 0, 1))).first().asString().contains("damaged");
  }

  /** The arguments are the three {@link Bounds}. */
  public static void main(String[] args) {
    int[] numbers = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
    MembershipModel model = new MembershipModel(status -> status);
    List<String> run = model.counterexample(new Bounds(numbers[0], numbers[1], numbers[2]));
    System.out.println(model.states() + " states: " + run);
  }
}
