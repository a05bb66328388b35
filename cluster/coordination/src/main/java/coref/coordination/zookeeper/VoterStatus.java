package coref.coordination.zookeeper;

import coref.config.NodeAddress;
import coref.config.NodePort;
import coref.rpc.StatusClient;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a voter tells a {@link StatusClient}.
 *
 * @param history its own as it is now if it leads a quorum, or else as it was when it last chose or
 *     lost a leader
 * @param promised the term that it has promised this leader since it chose it, or 0. ZooKeeper
 *     calls that its accepted epoch
 * @param leader the id of the voter that it follows, its own if it leads, or {@link #NOBODY}
 * @param caughtUp whether it has caught up with a leader since its process started. If not, its
 *     disk may be an old copy
 * @param heardAll whether it has heard every other voter at a time when none had a leader
 * @param level whether it has caught up with its leader now, in a quorum
 * @param digests of its tree, after some of the latest transactions. If it is not level, only after
 *     the last of its history
 * @param memory what its node knows besides that history
 */
public record VoterStatus(
    long id,
    VoterEnsemble ensemble,
    LogPosition history,
    long promised,
    long leader,
    boolean caughtUp,
    boolean heardAll,
    boolean level,
    DigestAgreement agreement,
    SortedMap<Long, Long> digests,
    Memory memory) {
  /** It matters only for a voter whose disk is empty. */
  public enum Memory {
    /** The cluster is being founded, so there was nothing to lose. */
    FOUNDER,
    /** It has kept its own list of the voters, so it would know if these had been replaced. */
    VOTERS,
    NONE
  }

  /** How a voter's tree compares with the digest in the last transaction that it applied. */
  public enum DigestAgreement {
    SAME,
    /** It has differed since a leader's first transaction, so either of the two may be wrong. */
    DISPUTED,
    /** It began to differ within a term. That is normal for the first moments after a snapshot. */
    STRAYED
  }

  public static final long NOBODY = -1;

  /**
   * How far a voter's log reaches, in the order in which ZooKeeper prefers leaders.
   *
   * @param term what ZooKeeper calls its current epoch; 0 on an empty disk
   * @param zxid its last transaction
   */
  public record LogPosition(long term, long zxid) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
      return term == other.term ? Long.compare(zxid, other.zxid) : Long.compare(term, other.term);
    }

    public boolean isAtLeast(LogPosition other) {
      return compareTo(other) >= 0;
    }
  }

  /** Those that answer, joining ones too, under the ids that the ensemble gives them. */
  public static Map<NodeAddress, VoterStatus> askAll(
      VoterEnsemble ensemble, StatusClient statuses) {
    return askAll(
        ensemble, voter -> statuses.askAsync(voter, NodePort.VOTER_STATUS, VoterStatus.class));
  }

  /** The same, by another way to ask. */
  public static Map<NodeAddress, VoterStatus> askAll(
      VoterEnsemble ensemble, Function<NodeAddress, CompletableFuture<Optional<VoterStatus>>> ask) {
    Map<NodeAddress, VoterStatus> answers = StatusClient.askAll(ensemble.all().values(), ask);
    answers.entrySet().removeIf(a -> !a.getKey().equals(ensemble.all().get(a.getValue().id())));
    return answers;
  }

  /** Whether it has caught up with its leader, and has the leader's tree. */
  public boolean serving() {
    return level && (leader == id || agreement == DigestAgreement.SAME);
  }

  public boolean leads() {
    return follows(id);
  }

  public boolean follows(long voter) {
    return serving() && leader == voter;
  }
}
