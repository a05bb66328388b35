package coref.cluster.voter;

import static coref.cluster.zookeeper.VoterStatus.Agreement.SAME;
import static coref.cluster.zookeeper.VoterStatus.Agreement.STRAYED;
import static coref.cluster.zookeeper.VoterStatus.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.node.Address;
import coref.cluster.zookeeper.Ensemble;
import coref.cluster.zookeeper.VoterStatus;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** As heard by voter 1 of five, after voter 5 was elected. */
class WitnessesTest {
  private static final Ensemble FIVE =
      Ensemble.founders(IntStream.range(0, 5).mapToObj(i -> new Address("h" + i, 100)).toList());

  private static VoterStatus voter(long id, long term, long zxid, long leader, boolean caughtUp) {
    return new VoterStatus(
        id, FIVE, term, zxid, leader, caughtUp, false, caughtUp, SAME, new TreeMap<>());
  }

  private static VoterStatus afterRollCall(long id) {
    return new VoterStatus(id, FIVE, 0, 0, NOBODY, false, true, false, SAME, new TreeMap<>());
  }

  private static VoterStatus running(long id) {
    return voter(id, 3, 30, 5, true);
  }

  private static VoterStatus restarted(long id) {
    return voter(id, 3, 30, NOBODY, false);
  }

  private static VoterStatus empty(long id) {
    return voter(id, 0, 0, NOBODY, false);
  }

  private static Witnesses heard(VoterStatus... voters) {
    return Witnesses.of(FIVE, 1, 5, List.of(voters));
  }

  @Test
  void threeRunningVotersAreEnoughAndTwoNeverAre() {
    assertThat(heard(running(3), running(4), running(5)).enough(false)).isTrue();
    assertThat(heard(restarted(1), running(4), running(5)).enough(true)).isFalse();
  }

  @Test
  void aClusterIsFoundedOnlyByAllItsVoters() {
    assertThat(heard(empty(2), empty(3), empty(4), empty(5)).enough(false)).isTrue();
    assertThat(heard(empty(3), empty(4), empty(5)).enough(true)).isFalse();
  }

  @Test
  void afterLosingPowerOneAbsentVoterIsGivenUpOnlyAfterAWait() {
    Witnesses three = heard(restarted(3), restarted(4), restarted(5));
    assertThat(three.enough(false)).isFalse();
    assertThat(three.enough(true)).isTrue();
    assertThat(heard(empty(3), restarted(4), restarted(5)).enough(true)).isFalse();
  }

  @Test
  void aRollCallNeedsAllAndNoLeader() {
    assertThat(heard(empty(2), restarted(3), empty(4), empty(5)).makeRollCall()).isTrue();
    assertThat(heard(restarted(3), restarted(4), restarted(5)).makeRollCall()).isFalse();
    assertThat(heard(empty(2), empty(3), empty(4), running(5)).makeRollCall()).isFalse();
  }

  @Test
  void foundersVoteOnlyOnceEachHasHeardAll() {
    VoterStatus[] three = {afterRollCall(3), afterRollCall(4), afterRollCall(5)};
    assertThat(heard(three).readyAfterRollCall()).isFalse();
    assertThat(heard(empty(2), three[0], three[1], three[2]).readyAfterRollCall()).isFalse();
    assertThat(heard(afterRollCall(2), three[0], three[1], three[2]).readyAfterRollCall()).isTrue();
    assertThat(heard(running(5)).readyAfterRollCall()).isTrue();
  }

  @Test
  void aDiskCanGoOnlyIfThreeOthersHaveSoundTrees() {
    var strayed =
        new VoterStatus(3, FIVE, 3, 30, NOBODY, false, true, false, STRAYED, new TreeMap<>());
    assertThat(heard(restarted(3), restarted(4), running(5)).canDoWithoutSelf()).isTrue();
    assertThat(heard(empty(2), strayed, restarted(4), running(5)).canDoWithoutSelf()).isFalse();
  }

  @Test
  void aNewcomerWithoutAVoteIsNoWitness() {
    assertThat(heard(running(4), running(5), running(77)).enough(true)).isFalse();
  }

  @Test
  void aFollowerOfAnotherLeaderIsNoWitness() {
    VoterStatus elsewhere = voter(3, 3, 30, 2, true);
    assertThat(heard(elsewhere, running(4), running(5)).enough(true)).isFalse();
  }

  @Test
  void noBallotIsCastWhileTheOthersAreInTwoCamps() {
    assertThat(heard(restarted(2), restarted(3), running(4), running(5)).ofOneMind()).isFalse();
    assertThat(heard(restarted(2), running(3), running(4), running(5)).ofOneMind()).isTrue();
  }

  @Test
  void aLeaderBehindAnyWitnessIsNotVouchedFor() {
    VoterStatus laterWrite = voter(2, 3, 31, NOBODY, false);
    assertThat(heard(laterWrite, restarted(3)).noneAheadOf(restarted(5))).isFalse();
    assertThat(heard(empty(2), restarted(3)).noneAheadOf(restarted(5))).isTrue();
  }
}
