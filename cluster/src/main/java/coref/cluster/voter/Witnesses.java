package coref.cluster.voter;

import static coref.cluster.zookeeper.VoterStatus.Agreement.SAME;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.cluster.zookeeper.Ensemble;
import coref.cluster.zookeeper.VoterStatus;
import java.util.Collection;
import java.util.List;

/**
 * The other voters, as heard by one that has just started and cannot vouch for its own disk.
 *
 * <p>A write that it once acknowledged is on a quorum, so on {@code quorum - 1} of the others. Any
 * {@code size - quorum + 1} of the others include one of those. A leader that is behind none of
 * them therefore has the write, whether or not this voter still does.
 */
record Witnesses(Ensemble ensemble, long self, List<VoterStatus> others) {

  /** One that follows another leader is left out: it may hold more than it tells. */
  static Witnesses of(Ensemble ensemble, long self, long leader, Collection<VoterStatus> heard) {
    return new Witnesses(
        ensemble,
        self,
        heard.stream()
            .filter(voter -> voter.id() != self && ensemble.byId().containsKey(voter.id()))
            .filter(
                voter ->
                    leader == VoterStatus.NOBODY
                        || voter.leader() == VoterStatus.NOBODY
                        || voter.leader() == leader)
            .toList());
  }

  /**
   * Witnesses that have just started too may have old disks themselves, so then all are awaited.
   * That is how a cluster is founded, and how it returns from losing power.
   *
   * @param waitedLong whether to give up on the absent, so that one dead voter cannot keep the rest
   *     down. A write is then lost only if all of its copies are: on old disks or absent ones
   */
  boolean enough(boolean waitedLong) {
    int needed = needed();
    return others.stream().filter(VoterStatus::caughtUp).count() >= needed
        || absent() == 0
        || (waitedLong && others.stream().filter(voter -> voter.term() > 0).count() >= needed);
  }

  /**
   * Whether enough of them follow one leader, or look for one. Otherwise this voter's ballot could
   * elect a leader that it must then refuse, and keep the others apart in two hopeful minorities.
   */
  boolean ofOneMind() {
    return others.stream().collect(groupingBy(VoterStatus::leader, counting())).values().stream()
        .anyMatch(voters -> voters >= needed());
  }

  int absent() {
    return ensemble.size() - others.size() - (ensemble.byId().containsKey(self) ? 1 : 0);
  }

  /**
   * Whether all are here and none has a leader. No write is under way then, so what they tell
   * covers all that this voter ever acknowledged, and stays true when one of them is lost.
   */
  boolean makeRollCall() {
    return absent() == 0 && others.stream().allMatch(it -> it.leader() == VoterStatus.NOBODY);
  }

  /**
   * Whether an election now would leave no voter in need of all the others. A cluster that began to
   * serve earlier could be stalled by the loss of one node.
   */
  boolean readyAfterRollCall() {
    return others.stream().anyMatch(VoterStatus::caughtUp)
        || (absent() == 0 && others.stream().allMatch(VoterStatus::heardAll));
  }

  /** Whether this voter's disk can go: all that it acknowledged is in the sound tree of another. */
  boolean canDoWithoutSelf() {
    return others.stream().filter(it -> it.term() > 0 && it.agreement() == SAME).count()
        >= needed();
  }

  private int needed() {
    return ensemble.size() - ensemble.quorum() + 1;
  }

  boolean noneAheadOf(VoterStatus leader) {
    return others.stream().allMatch(voter -> VoterStatus.BY_HISTORY.compare(voter, leader) <= 0);
  }
}
