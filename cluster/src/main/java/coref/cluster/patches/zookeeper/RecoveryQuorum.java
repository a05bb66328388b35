package coref.cluster.patches.zookeeper;

import static coref.cluster.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.cluster.zookeeper.VoterStatus.NOBODY;

import coref.cluster.config.NodeAddress;
import coref.cluster.zookeeper.VoterEnsemble;
import coref.cluster.zookeeper.VoterStatus;
import coref.cluster.zookeeper.VoterStatus.LogPosition;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The other voters' answers to one round of questions, and the rule by which a voter that has just
 * started decides from them which leader it may join. Its disk may be an old copy, or empty, so it
 * may have forgotten what it acknowledged and promised. It joins a leader only if
 *
 * <ol>
 *   <li>a quorum has caught up with that leader already, without this voter, as in the recovery
 *       protocol of Viewstamped Replication (Liskov and Cowling, 2012); or
 *   <li>it has heard <i>every</i> other voter at a time when none had a leader (a full poll), and
 *       the leader is behind none of them. That is how a cluster is founded, and how it returns
 *       from a loss of power.
 * </ol>
 *
 * <p>And a new leader begins its term only once it has {@linkplain #hasPromiseQuorum asked again}
 * for the promises that it was given. No timeout weakens any of this. An acknowledged write then
 * survives for as long as fewer voters than a quorum have old or empty disks at once. {@code
 * RecoveryModelTest} checks that.
 *
 * @param lost the voters whose disks the operator has declared gone. If silent, each counts as a
 *     voter with an empty disk
 */
public record RecoveryQuorum(
    VoterEnsemble ensemble, long self, List<VoterStatus> others, Set<NodeAddress> lost) {

  /** Leaves out the voter itself, and those that have no vote yet. */
  public static RecoveryQuorum of(
      VoterEnsemble ensemble, long self, Collection<VoterStatus> heard, Set<NodeAddress> lost) {
    return new RecoveryQuorum(
        ensemble,
        self,
        heard.stream()
            .filter(voter -> voter.id() != self && ensemble.byId().containsKey(voter.id()))
            .toList(),
        lost);
  }

  /**
   * Whether a voter that has not caught up since it started may join this leader, or be it.
   *
   * @param rollCall the result of its {@link #fullPoll}, if it has made one
   */
  boolean allowsJoining(VoterStatus leader, Optional<LogPosition> rollCall) {
    return isServedByQuorum(leader.id())
        || rollCall.filter(leader.history()::isAtLeast).isPresent();
  }

  /**
   * The newest history, if all have answered and none has a leader. No write is under way then, so
   * it covers all that this voter ever acknowledged, and still does when one of them is lost later.
   */
  Optional<LogPosition> fullPoll() {
    return missingVoters().isEmpty() && others.stream().allMatch(voter -> voter.leader() == NOBODY)
        ? Optional.of(
            others.stream()
                .map(VoterStatus::history)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY))
        : Optional.empty();
  }

  /**
   * Whether this voter, as a new leader, still has a quorum's promises. ZooKeeper counts them as
   * they come, so the first may have been forgotten when the last arrives, and its sender may be
   * acknowledging the old leader's writes again.
   */
  boolean hasPromiseQuorum(VoterStatus leader) {
    long keeping =
        others.stream()
            .filter(it -> it.leader() == self && it.promised() == leader.promised())
            .filter(it -> leader.history().isAtLeast(it.history()))
            .count();
    return keeping + 1 >= ensemble.quorum();
  }

  /** Those that a full poll lacks. */
  List<NodeAddress> missingVoters() {
    return ensemble.byId().entrySet().stream()
        .filter(voter -> voter.getKey() != self && !lost.contains(voter.getValue()))
        .filter(voter -> others.stream().noneMatch(other -> other.id() == voter.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * Whether an election could end in a leader that this voter would join. If not, its vote would
   * only help to elect one that it must then refuse.
   */
  boolean hasJoinableLeader(VoterStatus self, Optional<LogPosition> rollCall) {
    return allowsJoining(self, rollCall)
        || others.stream().anyMatch(it -> allowsJoining(it, rollCall));
  }

  /**
   * Whether an election now would leave no voter in need of all the others. A cluster that began to
   * serve earlier could be stalled by the loss of one node.
   */
  boolean isReadyAfterFullPoll() {
    return others.stream().anyMatch(VoterStatus::caughtUp)
        || (missingVoters().isEmpty() && others.stream().allMatch(VoterStatus::heardAll));
  }

  /** Whether this voter's disk can go: all that it acknowledged is in the sound tree of another. */
  public boolean canDiscardOwnDisk() {
    return others.stream().filter(it -> it.history().term() > 0 && it.agreement() == SAME).count()
        > ensemble.size() - ensemble.quorum();
  }

  private boolean isServedByQuorum(long leader) {
    List<Long> level =
        others.stream()
            .filter(voter -> voter.level() && voter.leader() == leader)
            .map(VoterStatus::id)
            .toList();
    return level.contains(leader) && level.size() >= ensemble.quorum();
  }
}
