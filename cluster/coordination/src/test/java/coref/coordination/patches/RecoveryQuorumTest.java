package coref.coordination.patches;

import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.STRAYED;
import static coref.coordination.zookeeper.VoterStatus.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.DigestAgreement;
import coref.coordination.zookeeper.VoterStatus.LogPosition;
import coref.coordination.zookeeper.VoterStatus.Memory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.Test;

/** As heard by voter 1 of five. {@link RecoveryModelTest} checks that the rule is safe. */
class RecoveryQuorumTest {
  private static final VoterEnsemble FIVE =
      VoterEnsemble.initial(
          IntStream.range(0, 5).mapToObj(i -> new NodeAddress("h" + i, 100)).toList());
  private static final LogPosition WRITTEN = new LogPosition(3, 30);
  private static final VoterEnsemble THREE = VoterEnsemble.initial(FIVE.voters().subList(0, 3));
  private static final LogPosition OLDER = new LogPosition(2, 20);
  private static final Optional<LogPosition> NO_ROLL_CALL = Optional.empty();

  private static VoterStatus looking(
      long id, LogPosition history, boolean heardAll, DigestAgreement tree) {
    return new VoterStatus(
        id, FIVE, history, 0, NOBODY, false, heardAll, false, tree, new TreeMap<>(), Memory.NONE);
  }

  private static VoterStatus restarted(long id) {
    return looking(id, WRITTEN, false, SAME);
  }

  private static VoterStatus empty(long id) {
    return looking(id, LogPosition.EMPTY, false, SAME);
  }

  private static VoterStatus afterRollCall(long id) {
    return looking(id, LogPosition.EMPTY, true, SAME);
  }

  /** Level with voter 5. */
  private static VoterStatus running(long id) {
    return new VoterStatus(
        id, FIVE, WRITTEN, 3, 5, true, false, true, SAME, new TreeMap<>(), Memory.NONE);
  }

  private static RecoveryQuorum heard(VoterStatus... voters) {
    return RecoveryQuorum.of(FIVE, 1, List.of(voters), Set.of());
  }

  @Test
  void aLeaderAndTwoOtherFollowersAreEnoughAndOneIsNot() {
    assertThat(heard(running(3), running(4), running(5)).allowsJoining(running(5), NO_ROLL_CALL))
        .isTrue();
    assertThat(heard(running(1), running(4), running(5)).allowsJoining(running(5), NO_ROLL_CALL))
        .isFalse();
  }

  @Test
  void aProposedListIsAbandonedOnlyOnceAQuorumServesALaterTermWithoutIt() {
    RecoveryQuorum served = heard(running(3), running(4), running(5));
    assertThat(served.hasAbandoned(ZxidUtils.makeZxid(2, 9))).isTrue();
    assertThat(served.hasAbandoned(ZxidUtils.makeZxid(3, 9))).as("of that term").isFalse();
    assertThat(served.hasAbandoned(FIVE.version())).as("committed").isFalse();
    assertThat(heard(running(4), running(5)).hasAbandoned(ZxidUtils.makeZxid(2, 9))).isFalse();
  }

  @Test
  void aNewcomerWithoutAVoteIsNoWitness() {
    assertThat(heard(running(4), running(5), running(77)).allowsJoining(running(5), NO_ROLL_CALL))
        .isFalse();
  }

  @Test
  void aFollowerOfAnotherLeaderIsNoWitness() {
    VoterStatus elsewhere =
        new VoterStatus(
            3, FIVE, WRITTEN, 3, 2, true, false, true, SAME, new TreeMap<>(), Memory.NONE);
    assertThat(heard(elsewhere, running(4), running(5)).allowsJoining(running(5), NO_ROLL_CALL))
        .isFalse();
  }

  @Test
  void aLeaderBehindAnyWitnessIsNotVouchedFor() {
    VoterStatus laterWrite = looking(2, new LogPosition(3, 31), false, SAME);
    RecoveryQuorum ahead = heard(laterWrite, restarted(3), restarted(4), restarted(5));
    assertThat(ahead.allowsJoining(restarted(5), ahead.fullPoll(restarted(1)))).isFalse();
    RecoveryQuorum behind = heard(empty(2), restarted(3), restarted(4), restarted(5));
    assertThat(behind.allowsJoining(restarted(5), behind.fullPoll(restarted(1)))).isTrue();
  }

  @Test
  void aRollCallNeedsAllAndNoLeader() {
    assertThat(heard(empty(2), restarted(3), empty(4), restarted(5)).fullPoll(restarted(1)))
        .contains(WRITTEN);
    assertThat(heard(empty(2), restarted(3), empty(4), running(5)).fullPoll(restarted(1)))
        .isEmpty();

    RecoveryQuorum three = heard(restarted(3), restarted(4), restarted(5));
    assertThat(three.fullPoll(restarted(1))).isEmpty();
    assertThat(three.missingVoters()).containsExactly(FIVE.byId().get(2L));
  }

  @Test
  void aVoterThatIsDeclaredLostIsNotAwaitedButIsBelievedIfItAnswers() {
    Set<NodeAddress> lost = Set.of(FIVE.byId().get(2L));
    VoterStatus old = looking(4, OLDER, false, SAME);
    VoterStatus alsoOld = looking(5, OLDER, false, SAME);
    assertThat(
            RecoveryQuorum.of(FIVE, 1, List.of(empty(3), old, alsoOld), lost)
                .fullPoll(restarted(1)))
        .contains(OLDER);
    List<VoterStatus> all = List.of(restarted(2), empty(3), old, alsoOld);
    assertThat(RecoveryQuorum.of(FIVE, 1, all, lost).fullPoll(restarted(1))).contains(WRITTEN);
  }

  private static VoterStatus empty(long id, Memory memory) {
    return new VoterStatus(
        id, FIVE, LogPosition.EMPTY, 0, NOBODY, false, false, false, SAME, new TreeMap<>(), memory);
  }

  @Test
  void emptyDisksFoundAClusterOnlyIfTheyWereToldTo() {
    for (Memory memory : Memory.values()) {
      List<VoterStatus> others = List.of(empty(2, memory), empty(3, memory));
      assertThat(
              RecoveryQuorum.of(THREE, 1, others, Set.copyOf(THREE.voters()))
                  .fullPoll(empty(1, memory))
                  .isPresent())
          .isEqualTo(memory == Memory.FOUNDER);
    }
  }

  @Test
  void threeEmptyDisksOfFiveWaitUntilTheOperatorNamesThemAll() {
    List<VoterStatus> others =
        List.of(restarted(2), empty(3, Memory.VOTERS), empty(4, Memory.VOTERS), empty(5));
    for (int named = 0; named <= 3; named++) {
      Set<NodeAddress> lost = Set.copyOf(FIVE.voters().subList(5 - named, 5));
      assertThat(RecoveryQuorum.of(FIVE, 1, others, lost).fullPoll(restarted(1)).isPresent())
          .isEqualTo(named == 3);
    }
  }

  @Test
  void twoEmptyDisksOfThreeGoOnOnlyIfOneStillKnowsTheVoters() {
    assertThat(
            RecoveryQuorum.of(THREE, 1, List.of(restarted(2), empty(3)), Set.of())
                .fullPoll(empty(1)))
        .isEmpty();
    List<VoterStatus> others = List.of(restarted(2), empty(3, Memory.VOTERS));
    assertThat(RecoveryQuorum.of(THREE, 1, others, Set.of()).fullPoll(empty(1))).contains(WRITTEN);
  }

  /** It has promised to follow voter 1. */
  private static VoterStatus withTree(long id, long zxid, long digest, DigestAgreement agreement) {
    var digests = new TreeMap<>(Map.of(zxid, digest));
    return new VoterStatus(
        id,
        THREE,
        new LogPosition(3, zxid),
        4,
        1,
        false,
        true,
        false,
        agreement,
        digests,
        Memory.NONE);
  }

  @Test
  void aLeaderWhoseTreeIsDamagedOrContradictedBeginsNoTerm() {
    VoterStatus behind = withTree(3, 20, 5, SAME);
    RecoveryQuorum oneRival =
        RecoveryQuorum.of(THREE, 1, List.of(withTree(2, 30, 7, SAME), behind), Set.of());
    assertThat(oneRival.hasPromiseQuorum(withTree(1, 30, 7, SAME))).isTrue();
    assertThat(oneRival.hasPromiseQuorum(withTree(1, 30, 8, SAME))).isFalse();
    assertThat(oneRival.hasPromiseQuorum(withTree(1, 31, 8, DigestAgreement.DISPUTED))).isFalse();
    assertThat(oneRival.isOutvoted(withTree(1, 30, 8, SAME))).isFalse();

    List<VoterStatus> twins = List.of(withTree(2, 30, 7, SAME), withTree(3, 30, 7, SAME));
    assertThat(RecoveryQuorum.of(THREE, 1, twins, Set.of()).isOutvoted(withTree(1, 30, 8, SAME)))
        .isTrue();
  }

  @Test
  void noBallotIsCastWhileTheVoterWithTheNewestHistoryIsAway() {
    Optional<LogPosition> rollCall = Optional.of(WRITTEN);
    assertThat(heard(empty(2), empty(3), empty(4)).hasJoinableLeader(empty(1), rollCall)).isFalse();
    assertThat(heard(empty(2), restarted(5)).hasJoinableLeader(empty(1), rollCall)).isTrue();
    assertThat(heard(empty(2), empty(3)).hasJoinableLeader(restarted(1), rollCall)).isTrue();
  }

  @Test
  void foundersVoteOnlyOnceEachHasHeardAll() {
    VoterStatus[] three = {afterRollCall(3), afterRollCall(4), afterRollCall(5)};
    assertThat(heard(three).isReadyAfterFullPoll()).isFalse();
    assertThat(heard(empty(2), three[0], three[1], three[2]).isReadyAfterFullPoll()).isFalse();
    assertThat(heard(afterRollCall(2), three[0], three[1], three[2]).isReadyAfterFullPoll())
        .isTrue();
    assertThat(heard(running(5)).isReadyAfterFullPoll()).isTrue();
  }

  @Test
  void aDiskCanGoOnlyIfThreeOthersHaveSoundTrees() {
    VoterStatus strayed = looking(3, WRITTEN, true, STRAYED);
    assertThat(heard(restarted(3), restarted(4), running(5)).canDiscardOwnDisk()).isTrue();
    assertThat(heard(empty(2), strayed, restarted(4), running(5)).canDiscardOwnDisk()).isFalse();
  }

  @Test
  void aFullPollNeedsTheNewcomerUnlessItIsDeclaredLost() {
    NodeAddress newcomer = new NodeAddress("new", 100);
    VoterEnsemble growing = THREE.joinedBy(newcomer);
    List<VoterStatus> voters = List.of(restarted(2), restarted(3));
    List<VoterStatus> all =
        List.of(restarted(2), restarted(3), empty(growing.joining().firstKey()));

    RecoveryQuorum silent = RecoveryQuorum.of(growing, 1, voters, Set.of());
    assertThat(silent.fullPoll(restarted(1))).isEmpty();
    assertThat(silent.missingVoters()).containsExactly(newcomer);
    assertThat(RecoveryQuorum.of(growing, 1, all, Set.of()).fullPoll(restarted(1)))
        .contains(WRITTEN);
    assertThat(RecoveryQuorum.of(growing, 1, voters, Set.of(newcomer)).fullPoll(restarted(1)))
        .contains(WRITTEN);
  }
}
