package coref.cluster.zookeeper;

import coref.cluster.node.Address;
import coref.cluster.node.Port;
import coref.cluster.node.Secret;
import coref.cluster.node.StatusPort;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;

/**
 * What a voter tells on its {@link StatusPort}.
 *
 * @param term what ZooKeeper calls its current epoch; 0 on an empty disk
 * @param zxid its last transaction. A follower tells the one that it had when it chose its leader
 * @param leader the id of the voter that it follows, its own if it leads, or {@link #NOBODY}
 * @param caughtUp whether it has been level with a leader since its process started. If not, its
 *     disk may be an old copy
 * @param heardAll whether it has heard every other voter at a time when none had a leader
 * @param serving whether it is level with its leader now, in a quorum, and has the leader's tree
 * @param digests of its tree, after some of the latest transactions
 */
public record VoterStatus(
    long id,
    Ensemble ensemble,
    long term,
    long zxid,
    long leader,
    boolean caughtUp,
    boolean heardAll,
    boolean serving,
    Agreement agreement,
    SortedMap<Long, Long> digests) {
  /** How a voter's tree compares with the digest in the last transaction that it applied. */
  public enum Agreement {
    SAME,
    /** It has differed since a leader's first transaction, so either of the two may be wrong. */
    DISPUTED,
    /** It began to differ within a term. That is normal for the first moments after a snapshot. */
    STRAYED
  }

  public static final long NOBODY = -1;

  /** The order in which ZooKeeper prefers leaders. */
  public static final Comparator<VoterStatus> BY_HISTORY =
      Comparator.comparingLong(VoterStatus::term).thenComparingLong(VoterStatus::zxid);

  /** Those that answer, joining ones too, under the ids that the ensemble gives them. */
  public static Map<Address, VoterStatus> askAll(Ensemble ensemble, Secret secret) {
    Map<Address, VoterStatus> answers =
        StatusPort.askAll(ensemble.all().values(), Port.VOTER_STATUS, secret, VoterStatus.class);
    answers.entrySet().removeIf(a -> !a.getKey().equals(ensemble.all().get(a.getValue().id())));
    return answers;
  }

  public boolean leads() {
    return follows(id);
  }

  public boolean follows(long voter) {
    return serving && leader == voter;
  }
}
