package coref.coordination.patches;

import static coref.coordination.patches.VoterPoller.read;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.VoterDisk;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.LogPosition;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server that counts towards no quorum until {@link RecoveryQuorum} allows it to join
 * the leader.
 *
 * <p>ZooKeeper assumes that a disk never forgets. An old copy of a disk looks just like a crash, so
 * every start is treated as one. This class follows ZooKeeper's states, and {@link VoterRecovery}
 * does the waiting.
 */
public final class RecoveringQuorumPeer extends GuardedQuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveringQuorumPeer.class);

  private static final int GATHER_TICKS = 5;

  /** For the others to notice the loss and elect one of themselves. Longer if packets are lost. */
  private static final long ABSTAIN_MILLIS = 2_500;

  private final StatusClient statuses;

  private final VoterFolder folder;
  private final VoterPoller voters;
  private final VoterRecovery recovery;
  private final ProposedVoters proposed;
  private volatile boolean resigned;

  /** The term in which this process first caught up with a leader, or 0. */
  private volatile long firstTerm;

  private volatile long lastLevelTerm;
  private volatile long acceptedVoters;

  /** Null until the disk has been read. */
  private volatile PeerState peerState;

  /** Replaced as a whole, so that no status mixes two leaders. */
  private record PeerState(
      LogPosition history, long digest, long promisedBefore, long leader, boolean level) {}

  public RecoveringQuorumPeer(NodeConfig node, VoterFolder folder) throws IOException {
    super(node);
    this.statuses = StatusClient.of(node);
    this.folder = folder;
    this.voters = new VoterPoller(node, this, statuses);
    this.recovery = new VoterRecovery(node, this, folder, voters);
    this.proposed = new ProposedVoters(this, voters);
  }

  /**
   * A newcomer connects as a follower without a vote, though the list calls it an observer. It thus
   * logs and acknowledges its own promotion, which needs a quorum of the new list. An observer does
   * neither, so growing from three to four would need all three. ZooKeeper counts an
   * acknowledgement only for a list in which its sender votes.
   *
   * <p>In an election it is an observer, which backs the best of the candidates. It cannot stand
   * itself, so it must not hold out for one with as long a log as its own.
   */
  @Override
  public LearnerType getLearnerType() {
    return getPeerState() == ServerState.LOOKING && !hasVote(getMyId())
        ? LearnerType.OBSERVER
        : LearnerType.PARTICIPANT;
  }

  @Override
  public synchronized void setPeerState(ServerState state) {
    super.setPeerState(state == ServerState.OBSERVING ? ServerState.FOLLOWING : state);
  }

  /** By the last list that this voter knows to be committed. */
  boolean hasVote(long id) {
    return getQuorumVerifier().getVotingMembers().containsKey(id);
  }

  public Optional<VoterStatus> status() {
    while (true) {
      PeerState now = peerState;
      Optional<VoterStatus> status = Optional.ofNullable(now).map(this::statusAt);
      // Or else it could tell a promise to its next leader as one to its last.
      if (Objects.equals(now, peerState)) {
        return status;
      }
    }
  }

  /** For those who run after the disk has been read. */
  VoterStatus ownStatus() {
    return statusAt(peerState);
  }

  private VoterStatus statusAt(PeerState now) {
    DigestTrackingDataTree tree = tree();
    long promised = read(this::getAcceptedEpoch);
    boolean leads = now.level && now.leader == getMyId();
    return new VoterStatus(
        getMyId(),
        ensemble(),
        leads ? new LogPosition(term(), tree.lastProcessedZxid) : now.history,
        promised > now.promisedBefore ? promised : 0,
        now.leader,
        recovery.hasCaughtUp(),
        recovery.hasHeardAll(),
        now.level,
        tree.agreement(),
        now.level ? tree.digests() : new TreeMap<>(Map.of(now.history.zxid(), now.digest)),
        recovery.memory());
  }

  /** Empty until this voter has caught up. */
  public Optional<VoterDisk> disk() {
    return firstTerm == 0
        ? Optional.empty()
        : Optional.of(new VoterDisk(getMyId(), txnLog().synced(), firstTerm));
  }

  /** The last term in which this process has caught up with a leader, or 0. */
  public long lastLevelTerm() {
    return lastLevelTerm;
  }

  /** The version of the last list of voters that this one has been proposed. */
  public long acceptedVoters() {
    return acceptedVoters;
  }

  /** ZooKeeper calls this before it acknowledges a change of the voters, or a new leader. */
  @Override
  public void setLastSeenQuorumVerifier(QuorumVerifier list, boolean writeToDisk) {
    acceptedVoters = list.getVersion();
    super.setLastSeenQuorumVerifier(list, writeToDisk);
  }

  @Override
  public QuorumVerifier getLastSeenQuorumVerifier() {
    QuorumVerifier seen = super.getLastSeenQuorumVerifier();
    return seen != null && proposed.isAbandoned(seen) ? getQuorumVerifier() : seen;
  }

  /** To be called every few seconds, beside the election. See {@link ProposedVoters}. */
  public void settleProposedVoters() {
    if (peerState != null) {
      proposed.settle();
    }
  }

  public VoterEnsemble ensemble() {
    return VoterEnsemble.parse(getQuorumVerifier().toString());
  }

  @Override
  public void setZabState(ZabState state) {
    if (state == ZabState.BROADCAST && leader instanceof PromiseCheckingLeader self) {
      self.requireConfirmedPromises();
    }
    super.setZabState(state);
    if (state == ZabState.DISCOVERY) {
      // Not at the end of an election: a leader that leaves names its successor without one.
      noteLeader(getCurrentVote().getId());
    } else if (state == ZabState.BROADCAST) {
      lastLevelTerm = term();
      firstTerm = firstTerm == 0 ? term() : firstTerm;
      recovery.onCaughtUp();
      LOG.info("Level with the leader, voter {}", getCurrentVote().getId());
    }
    if (peerState != null) {
      peerState =
          new PeerState(
              peerState.history,
              peerState.digest,
              peerState.promisedBefore,
              peerState.leader,
              state == ZabState.BROADCAST);
    }
  }

  /** An election can end in a winner whom too few follow. It should not wait long for them. */
  @Override
  public int getInitLimit() {
    return recovery.hasCaughtUp() && getZabState() == ZabState.DISCOVERY
        ? GATHER_TICKS
        : super.getInitLimit();
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
    resigned = false;
    return new PromiseCheckingLeader(
        this,
        new LeaderZooKeeperServer(log, this, getZkDb()) {
          /** The leader looks at this four times a second. */
          @Override
          public boolean isRunning() {
            return super.isRunning() && !resigned;
          }
        });
  }

  public void resign() {
    resigned = true;
  }

  boolean hasPromises() throws InterruptedException {
    return voters.hasPromises(folder);
  }

  void noteLeader(long leader) {
    peerState =
        new PeerState(
            new LogPosition(term(), getLastLoggedZxid()),
            tree().getTreeDigest(),
            read(this::getAcceptedEpoch),
            leader,
            false);
  }

  @Override
  protected Election makeLEStrategy() {
    boolean lostFollowers = recovery.hasCaughtUp() && peerState.leader == getMyId();
    long sitOutMillis = !lostFollowers ? 0 : resigned ? 3 * ABSTAIN_MILLIS : ABSTAIN_MILLIS;
    Election election =
        new ReachableLeaderElection(
            super.makeLEStrategy(), this, voters::newestEnsemble, statuses, sitOutMillis);
    return new Election() {
      @Override
      public Vote lookForLeader() throws InterruptedException {
        return recovery.elect(election);
      }

      @Override
      public void shutdown() {
        election.shutdown();
      }
    };
  }

  long term() {
    return read(this::getCurrentEpoch);
  }
}
