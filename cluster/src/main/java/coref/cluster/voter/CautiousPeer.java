package coref.cluster.voter;

import static coref.cluster.zookeeper.VoterStatus.Agreement.SAME;
import static coref.cluster.zookeeper.VoterStatus.Agreement.STRAYED;
import static coref.cluster.zookeeper.VoterStatus.NOBODY;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import coref.cluster.node.Secret;
import coref.cluster.node.StatusPort;
import coref.cluster.zookeeper.Ensemble;
import coref.cluster.zookeeper.VoterStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server that counts towards no quorum until {@link Witnesses} vouch for the leader.
 *
 * <p>ZooKeeper assumes that a disk never forgets. An old copy of a disk looks just like a crash, so
 * every start is treated as one. The election itself is ZooKeeper's. Only its outcome is checked,
 * since a leader can do nothing until a quorum has connected to it.
 */
final class CautiousPeer extends QuorumPeer {
  /** The operator's way out, when most voters are gone for good. */
  static final String TRUST_DISK = "trust-disk";

  private static final Logger LOG = LoggerFactory.getLogger(CautiousPeer.class);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(15);
  private static final long ASK_AGAIN_MILLIS = 250;
  private static final int GATHER_TICKS = 5;

  /** For the others to notice the loss and elect one of themselves. Longer if packets are lost. */
  private static final long SIT_OUT_MILLIS = 2_500;

  private final NodeConfig node;
  private final Secret secret;
  private final VoterFolder folder;
  private final long startedNanos = System.nanoTime();
  private volatile boolean caughtUp;
  private volatile boolean resigned;

  /** Null until the witnesses {@linkplain Witnesses#makeRollCall make one}. */
  private volatile Witnesses rollCall;

  private long rollCallNanos;
  private boolean hasVoted;

  /** As of the last change of leader. Null until the disk has been read. */
  private volatile VoterStatus atLastChange;

  CautiousPeer(NodeConfig node, VoterFolder folder) throws IOException {
    this.node = node;
    this.secret = node.secret();
    this.folder = folder;
  }

  @Override
  public void setTxnFactory(FileTxnSnapLog usual) {
    try {
      super.setTxnFactory(new FailStopLog(usual.getSnapDir().getParentFile()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void setZKDatabase(ZKDatabase usual) {
    super.setZKDatabase(
        new ZKDatabase(getTxnFactory()) {
          @Override
          public DataTree createDataTree() {
            return new DigestedTree();
          }
        });
  }

  Optional<VoterStatus> status() {
    VoterStatus then = atLastChange;
    if (then == null) {
      return Optional.empty();
    }
    return Optional.of(
        then.leader() == getMyId()
            ? status(term(), getZkDb().getDataTreeLastProcessedZxid(), getMyId())
            : status(then.term(), then.zxid(), then.leader()));
  }

  private VoterStatus status(long term, long zxid, long leader) {
    DigestedTree tree = tree();
    boolean level = getZabState() == ZabState.BROADCAST;
    return new VoterStatus(
        getMyId(),
        ensemble(),
        term,
        zxid,
        leader,
        caughtUp,
        rollCall != null,
        level && (leader == getMyId() || tree.agreement() == SAME),
        tree.agreement(),
        level ? tree.digests() : new TreeMap<>());
  }

  Ensemble ensemble() {
    return Ensemble.parse(getQuorumVerifier().toString());
  }

  @Override
  public void setZabState(ZabState state) {
    super.setZabState(state);
    if (state == ZabState.DISCOVERY) {
      // Not at the end of an election: a leader that leaves names its successor without one.
      noteLeader(getCurrentVote().getId());
    } else if (state == ZabState.BROADCAST) {
      caughtUp = true;
      LOG.info("Level with the leader, voter {}", getCurrentVote().getId());
    }
  }

  /** An election can end in a winner whom too few follow. It should not wait long for them. */
  @Override
  public int getInitLimit() {
    return caughtUp && getZabState() == ZabState.DISCOVERY ? GATHER_TICKS : super.getInitLimit();
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
    resigned = false;
    return new ImpatientLeader(
        this,
        new LeaderZooKeeperServer(log, this, getZkDb()) {
          /** The leader looks at this four times a second. */
          @Override
          public boolean isRunning() {
            return super.isRunning() && !resigned;
          }
        });
  }

  void resign() {
    resigned = true;
  }

  private void noteLeader(long leader) {
    atLastChange = status(term(), getLastLoggedZxid(), leader);
  }

  @Override
  protected Election makeLEStrategy() {
    boolean lostFollowers = caughtUp && atLastChange.leader() == getMyId();
    long sitOutMillis = !lostFollowers ? 0 : resigned ? 3 * SIT_OUT_MILLIS : SIT_OUT_MILLIS;
    Election election =
        new ReachableElection(
            super.makeLEStrategy(), this, this::newestEnsemble, secret, sitOutMillis);
    return new Election() {
      @Override
      public Vote lookForLeader() throws InterruptedException {
        return elect(election);
      }

      @Override
      public void shutdown() {
        election.shutdown();
      }
    };
  }

  private Vote elect(Election election) throws InterruptedException {
    noteLeader(NOBODY);
    boolean trusted = caughtUp || node.setting(TRUST_DISK).isPresent();
    if (!trusted) {
      folder.sync();
      awaitWitnesses();
    }
    standDownIfStrayed();
    Vote vote = election.lookForLeader();
    if (vote == null || trusted || vouchedFor(vote.getId())) {
      return vote;
    }
    LOG.warn("Voter {} was elected, but may lack writes: voting again", vote.getId());
    setPeerState(ServerState.LOOKING);
    Thread.sleep(ASK_AGAIN_MILLIS);
    return new Vote(getMyId(), atLastChange.zxid(), atLastChange.term());
  }

  /** Elected, it would hand its tree to every follower that needs a snapshot. */
  private void standDownIfStrayed() {
    if (tree().agreement() == STRAYED && witnesses(newestEnsemble(), NOBODY).canDoWithoutSelf()) {
      folder.setAsideAndHalt("its own log");
    }
  }

  private DigestedTree tree() {
    return (DigestedTree) getZkDb().getDataTree();
  }

  private void awaitWitnesses() throws InterruptedException {
    int reported = -1;
    while (true) {
      Witnesses heard = witnesses(newestEnsemble(), NOBODY);
      if (rollCall == null && heard.makeRollCall()) {
        rollCall = heard;
        rollCallNanos = System.nanoTime();
      }
      if (rollCall == null
          ? heard.enough(waitedLong(startedNanos)) && heard.ofOneMind()
          : hasVoted || heard.readyAfterRollCall() || waitedLong(rollCallNanos)) {
        hasVoted = rollCall != null;
        return;
      }
      if (heard.others().size() != reported) {
        reported = heard.others().size();
        LOG.info(
            "Waiting to vote: {} of {} other voters answer", reported, reported + heard.absent());
      }
      Thread.sleep(ASK_AGAIN_MILLIS);
    }
  }

  private boolean vouchedFor(long leaderId) {
    Ensemble ensemble = newestEnsemble();
    Witnesses witnesses = witnesses(ensemble, leaderId);
    // The leader is asked last, so that writes made meanwhile cannot put it behind.
    Optional<VoterStatus> leader =
        leaderId == getMyId()
            ? status()
            : Optional.ofNullable(ensemble.byId().get(leaderId))
                .flatMap(at -> StatusPort.ask(at, Port.VOTER_STATUS, secret, VoterStatus.class));
    return leader
        .filter(witnesses::noneAheadOf)
        .filter(
            it ->
                witnesses.enough(waitedLong(startedNanos))
                    || (rollCall != null && rollCall.noneAheadOf(it)))
        .filter(it -> node.address().equals(it.ensemble().all().get(getMyId())))
        .isPresent();
  }

  private Witnesses witnesses(Ensemble ensemble, long leader) {
    return Witnesses.of(ensemble, getMyId(), leader, VoterStatus.askAll(ensemble, secret).values());
  }

  /** An old disk also names old voters. The supervisor may have heard of newer ones. */
  private Ensemble newestEnsemble() {
    try {
      Ensemble known = Ensemble.known(node);
      return known.version() > ensemble().version() ? known : ensemble();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean waitedLong(long sinceNanos) {
    return System.nanoTime() - sinceNanos > PATIENCE_NANOS;
  }

  private long term() {
    try {
      return getCurrentEpoch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
