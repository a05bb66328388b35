package coref.coordination.patches;

import static coref.coordination.zookeeper.VoterStatus.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;

import coref.coordination.patches.RecoveryModel.Bounds;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.LogPosition;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Checks {@link RecoveryQuorum} in every state of {@link RecoveryModel}, and that weaker rules fail
 * there. For larger bounds, run {@link #main}.
 */
@Tag("slow")
class RecoveryModelTest {
  /** The shipped code, called as {@link VoterRecovery} calls it. */
  private static class ShippedRule implements RecoveryModel.JoinRule {
    @Override
    public Optional<LogPosition> rollCall(
        VoterEnsemble ensemble, long self, List<VoterStatus> heard) {
      return RecoveryQuorum.of(ensemble, self, heard, Set.of())
          .fullPoll(heard.stream().filter(it -> it.id() == self).findAny().orElseThrow());
    }

    @Override
    public boolean mayJoin(
        long self, VoterStatus leader, List<VoterStatus> heard, Optional<LogPosition> rollCall) {
      return RecoveryQuorum.of(leader.ensemble(), self, heard, Set.of())
          .allowsJoining(leader, rollCall);
    }

    @Override
    public boolean mayBeginTerm(VoterStatus leader, List<VoterStatus> heard) {
      return RecoveryQuorum.of(leader.ensemble(), leader.id(), heard, Set.of())
          .hasPromiseQuorum(leader);
    }
  }

  /** The earlier rule: a leader that is behind none of three witnesses will do. */
  private static class ThreeRepliesRule extends ShippedRule {
    private final boolean givesUp;

    /** One that has given up on the absent also believes voters that have just restarted. */
    ThreeRepliesRule(boolean givesUp) {
      this.givesUp = givesUp;
    }

    @Override
    public boolean mayJoin(
        long self, VoterStatus leader, List<VoterStatus> heard, Optional<LogPosition> rollCall) {
      List<VoterStatus> witnesses =
          heard.stream().filter(it -> it.id() != self && it.leader() == NOBODY).toList();
      long believed =
          witnesses.stream()
              .filter(it -> it.caughtUp() || (givesUp && it.history().term() > 0))
              .count();
      return super.mayJoin(self, leader, heard, rollCall)
          || (believed >= 3
              && witnesses.stream().allMatch(it -> leader.history().isAtLeast(it.history())));
    }
  }

  /** ZooKeeper's own way. */
  private static class CountsPromisesOnce extends ShippedRule {
    @Override
    public boolean mayBeginTerm(VoterStatus leader, List<VoterStatus> heard) {
      return true;
    }
  }

  private static final Bounds TWO_OLD_DISKS = new Bounds(5, 1, 2, 2);
  private static final Bounds ONE_OLD_DISK = new Bounds(5, 1, 1, 1);

  private static List<String> counterexample(RecoveryModel.JoinRule rule, Bounds bounds) {
    return new RecoveryModel(rule, bounds).search().counterexample();
  }

  @Test
  void fiveVotersLoseNoWriteToTwoOldOrEmptyDisks() {
    assertThat(counterexample(new ShippedRule(), TWO_OLD_DISKS)).isEmpty();
  }

  @Test
  void threeVotersLoseNoWriteToOneButMayToTwo() {
    assertThat(counterexample(new ShippedRule(), new Bounds(3, 2, 1, 1))).isEmpty();
    assertThat(counterexample(new ShippedRule(), new Bounds(3, 1, 2, 2)))
        .anyMatch(step -> step.contains("roll call"));
  }

  /** Two of the write's three holders return with old disks, and the third is not heard. */
  @Test
  void givingUpOnAnAbsentVoterLosesAWrite() {
    assertThat(counterexample(new ThreeRepliesRule(true), TWO_OLD_DISKS))
        .filteredOn(step -> step.contains("restarts with"))
        .hasSize(2);
  }

  /** The old leader goes unheard, and still counts the acknowledgement that was forgotten. */
  @Test
  void threeRunningWitnessesWithoutALeaderAreNotEnough() {
    assertThat(counterexample(new ThreeRepliesRule(false), ONE_OLD_DISK)).isNotEmpty();
  }

  @Test
  void aLeaderThatCountsAForgottenPromiseLosesAWrite() {
    assertThat(counterexample(new CountsPromisesOnce(), ONE_OLD_DISK)).isNotEmpty();
  }

  /** The arguments are the four {@link Bounds}. */
  public static void main(String[] args) {
    int[] numbers = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
    Bounds bounds = new Bounds(numbers[0], numbers[1], numbers[2], numbers[3]);
    System.out.println(bounds + ": " + new RecoveryModel(new ShippedRule(), bounds).search());
  }
}
