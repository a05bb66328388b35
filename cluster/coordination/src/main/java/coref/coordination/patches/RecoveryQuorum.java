package coref.coordination.patches;

import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.coordination.zookeeper.VoterStatus.NOBODY;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.LogPosition;
import coref.coordination.zookeeper.VoterStatus.Memory;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * The other voters' answers to one round of questions, and the rule by which a voter that has just
 * started decides from them which leader it may join. Its disk may be an old copy, or empty, so it
 * may have forgotten what it acknowledged and promised. It joins a leader only if
 *
 * <ol>
 *   <li>a quorum has caught up with that leader already, without this voter, as in the recovery
 *       protocol of Viewstamped Replication (Liskov and Cowling, 2012); or
 *   <li>it has heard <i>every</i> other voter at a time when none had a leader (a full poll), and
 *       the leader is behind none of them. That is how a cluster returns from a loss of power. It
 *       does not count if {@linkplain #tooManyEmpty too many} have empty disks.
 * </ol>
 *
 * <p>And a new leader begins its term only once it has {@linkplain #hasPromiseQuorum asked again}
 * for the promises that it was given. No timeout weakens any of this. An acknowledged write then
 * survives for as long as fewer voters than a quorum have old or empty disks at once. {@code
 * RecoveryModelTest} checks that.
 *
 * @param silentNewcomers those that are joining the voters, and have not answered
 * @param lost the voters whose disks the operator has declared gone. If silent, each counts as a
 *     voter with an empty disk
 */
public record RecoveryQuorum(
    VoterEnsemble ensemble,
    long self,
    List<VoterStatus> others,
    List<NodeAddress> silentNewcomers,
    Set<NodeAddress> lost) {

  /** Leaves out the voter itself, and those that have no vote yet. */
  public static RecoveryQuorum of(
      VoterEnsemble ensemble, long self, Collection<VoterStatus> heard, Set<NodeAddress> lost) {
    return new RecoveryQuorum(
        ensemble,
        self,
        heard.stream()
            .filter(voter -> voter.id() != self && ensemble.byId().containsKey(voter.id()))
            .toList(),
        silentAmong(ensemble.joining(), self, heard).toList(),
        lost);
  }

  private static Stream<NodeAddress> silentAmong(
      Map<Long, NodeAddress> asked, long self, Collection<VoterStatus> heard) {
    return asked.entrySet().stream()
        .filter(
            it -> it.getKey() != self && heard.stream().noneMatch(one -> one.id() == it.getKey()))
        .map(Map.Entry::getValue);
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
  Optional<LogPosition> fullPoll(VoterStatus own) {
    return missingVoters().isEmpty()
            && others.stream().allMatch(voter -> voter.leader() == NOBODY)
            && others.stream().allMatch(voter -> !hasOtherVoters(voter))
            && tooManyEmpty(List.of(own)).isEmpty()
        ? Optional.of(
            others.stream()
                .map(VoterStatus::history)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY))
        : Optional.empty();
  }

  private boolean hasOtherVoters(VoterStatus voter) {
    return voter.ensemble().version() > ensemble.version()
        && !voter.ensemble().byId().equals(ensemble.byId());
  }

  /**
   * Why hearing all of these voters proves nothing, if so. A quorum of empty disks may have logged
   * writes that no other has, or its own replacement by voters who have gone on since.
   *
   * <p>Two of three are no such loss if one of them still knows that they are the voters, since
   * nothing is acknowledged before three disks have it.
   *
   * @param own this voter's status, unless it is among the others
   */
  public Optional<String> tooManyEmpty(List<VoterStatus> own) {
    List<VoterStatus> heard = Stream.concat(own.stream(), others.stream()).toList();
    Map<Long, NodeAddress> empty = new TreeMap<>(ensemble.byId());
    heard.stream()
        .filter(it -> it.history().term() > 0 || it.memory() == Memory.FOUNDER)
        .forEach(it -> empty.remove(it.id()));
    boolean votersAreCurrent =
        ensemble.joining().isEmpty()
            && heard.stream()
                .anyMatch(it -> empty.containsKey(it.id()) && it.memory() == Memory.VOTERS);
    if (empty.size() < ensemble.quorum()
        || (empty.size() < NodeConfig.REPLICATION_FACTOR && votersAreCurrent)
        || (empty.size() < ensemble.size() && lost.containsAll(empty.values()))) {
      return Optional.empty();
    }
    return Optional.of(
        ("ZooKeeper's voters on %s have empty disks, and are too many to go on without. Start all"
                + " other nodes of the cluster, or put those disks back. If they are gone for good,"
                + " see \"A voter waits\" in docs/operations.md.")
            .formatted(empty.values()));
  }

  /**
   * Whether this voter's tree is as its log says. One that is not neither votes nor leads. If all
   * voters have the very same, it is the logged digest that is wrong.
   */
  boolean hasSoundTree(VoterStatus own) {
    return own.agreement() == SAME || countTwins(own) == ensemble.size() - 1;
  }

  /** Whether a quorum has another tree than this voter's, and one and the same, at its position. */
  boolean isOutvoted(VoterStatus own) {
    return rivalsOf(own).anyMatch(rival -> countTwins(rival) >= ensemble.quorum());
  }

  private long countTwins(VoterStatus voter) {
    return others.stream()
        .filter(
            it -> !it.level() && !it.digests().isEmpty() && it.digests().equals(voter.digests()))
        .count();
  }

  /** Those whose logs end with the same transaction, and lead to another tree. */
  private Stream<VoterStatus> rivalsOf(VoterStatus own) {
    return others.stream()
        .filter(it -> !it.level() && it.agreement() == SAME)
        .filter(it -> it.digests().keySet().equals(own.digests().keySet()))
        .filter(it -> !it.digests().equals(own.digests()));
  }

  /** The term of a leader that a quorum serves without this voter. */
  Optional<Long> servedTerm() {
    return others.stream()
        .filter(it -> isServedByQuorum(it.id()))
        .map(it -> it.history().term())
        .max(Comparator.naturalOrder());
  }

  /**
   * Whether the list of voters that was proposed with this version will never be committed. The
   * leader of a later term commits such a list before it serves, if it has it.
   */
  boolean hasAbandoned(long version) {
    return others.stream()
        .anyMatch(
            it ->
                isServedByQuorum(it.id())
                    && it.history().term() > ZxidUtils.getEpochFromZxid(version)
                    && it.ensemble().version() < version);
  }

  /**
   * Whether this voter, as a new leader, still has a quorum's promises. ZooKeeper counts them as
   * they come, so the first may have been forgotten when the last arrives, and its sender may be
   * acknowledging the old leader's writes again.
   *
   * <p>And its tree, which it may hand to its followers, must be sound, and shared by more voters
   * than contradict it.
   */
  boolean hasPromiseQuorum(VoterStatus leader) {
    long keeping =
        others.stream()
            .filter(it -> it.leader() == self && it.promised() == leader.promised())
            .filter(it -> leader.history().isAtLeast(it.history()))
            .count();
    return keeping + 1 >= ensemble.quorum()
        && hasSoundTree(leader)
        && rivalsOf(leader).count() <= countTwins(leader);
  }

  /**
   * Those that a full poll lacks. A newcomer may have been promoted without one of the voters, and
   * be the only one whose disk still tells of that.
   */
  List<NodeAddress> missingVoters() {
    return Stream.concat(silentAmong(ensemble.byId(), self, others), silentNewcomers.stream())
        .filter(it -> !lost.contains(it))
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

  /** Whether this voter's disk can go: what clients were told is in the sound tree of another. */
  public boolean canDiscardOwnDisk() {
    return others.stream().filter(it -> it.history().term() > 0 && it.agreement() == SAME).count()
        > ensemble.size() - Math.max(ensemble.quorum(), NodeConfig.REPLICATION_FACTOR);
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
