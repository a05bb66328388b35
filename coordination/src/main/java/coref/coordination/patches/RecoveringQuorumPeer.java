package coref.coordination.patches;

import static com.google.common.base.Preconditions.checkState;
import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.coordination.zookeeper.VoterStatus.NOBODY;
import static java.util.Comparator.comparingLong;
import static java.util.Comparator.naturalOrder;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.config.ClusterSecret;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.zookeeper.LostVoters;
import coref.coordination.zookeeper.VoterDisk;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.LogPosition;
import coref.coordination.zookeeper.VoterStatus.Memory;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import javax.security.sasl.SaslException;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server that counts towards no quorum until {@link RecoveryQuorum} allows it to join
 * the leader.
 *
 * <p>ZooKeeper assumes that a disk never forgets. An old copy of a disk looks just like a crash, so
 * every start is treated as one. The election itself is ZooKeeper's. Only its outcome is checked,
 * since a leader can do nothing until a quorum has connected to it.
 */
public final class RecoveringQuorumPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveringQuorumPeer.class);

  /**
   * How long a voter that has polled all the others withholds its vote, so that they can do the
   * same.
   */
  private static final long FULL_POLL_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private static final long LOG_AGAIN_NANOS = SECONDS.toNanos(30);
  private static final long ASK_AGAIN_MILLIS = 250;
  private static final int GATHER_TICKS = 5;

  /** For the others to notice the loss and elect one of themselves. Longer if packets are lost. */
  private static final long ABSTAIN_MILLIS = 2_500;

  private final NodeConfig node;
  private final StatusClient statuses;
  private final ClusterSecret secret;
  private final VoterFolder folder;
  private volatile boolean caughtUp;
  private volatile boolean resigned;
  private volatile Memory memory = Memory.NONE;

  /** The term in which this process first caught up with a leader, or 0. */
  private volatile long firstTerm;

  private volatile long lastLevelTerm;
  private volatile long acceptedVoters;

  /** Empty until it has made a {@link RecoveryQuorum#fullPoll}. */
  private volatile Optional<LogPosition> fullPoll = Optional.empty();

  private List<NodeAddress> polledVoters = List.of();
  private long fullPollNanos;
  private boolean hasVoted;

  /** Null until the disk has been read. */
  private volatile PeerState peerState;

  /** Replaced as a whole, so that no status mixes two leaders. */
  private record PeerState(
      LogPosition history, long digest, long promisedBefore, long leader, boolean level) {}

  public RecoveringQuorumPeer(NodeConfig node, VoterFolder folder) throws IOException {
    this.node = node;
    this.statuses = StatusClient.of(node);
    this.secret = node.secret();
    this.folder = folder;
  }

  /** Runs ZooKeeper's server with this peer in place of its own, until it ends. */
  public void serve(QuorumPeerConfig config) throws IOException, AdminServerException {
    new QuorumPeerMain() {
      @Override
      protected QuorumPeer getQuorumPeer() {
        return RecoveringQuorumPeer.this;
      }
    }.runFromConfig(config);
  }

  /**
   * A newcomer connects as a follower without a vote, though the list calls it an observer. It thus
   * logs and acknowledges its own promotion, which needs a quorum of the new list. An observer does
   * neither, so growing from three to four would need all three. ZooKeeper counts an
   * acknowledgement only for a list in which its sender votes.
   */
  @Override
  public LearnerType getLearnerType() {
    return LearnerType.PARTICIPANT;
  }

  /** It takes the plain one's place, which a change of voters expects to be filled. */
  @Override
  public void setSecureCnxnFactory(ServerCnxnFactory secure) {
    if (secure != null) {
      setCnxnFactory(secure);
    }
  }

  /** ZooKeeper calls this once all is set up, and before any port is open. */
  @Override
  public void initialize() throws SaslException {
    super.initialize();
    ShortLoginServer.install(this);
  }

  @Override
  public void setCnxnFactory(ServerCnxnFactory factory) {
    if (factory != null) {
      new ClientPortGuard(secret, ZooKeeperClients.sessionMillis(node)).install(factory);
    }
    super.setCnxnFactory(factory);
  }

  @Override
  public void setTxnFactory(FileTxnSnapLog usual) {
    try {
      super.setTxnFactory(new FailStopTxnLog(usual.getSnapDir().getParentFile()));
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
            return new DigestTrackingDataTree();
          }

          @Override
          public void deserializeSnapshot(InputArchive sent) throws IOException {
            ((FailStopTxnLog) getTxnFactory()).forgetLogged();
            super.deserializeSnapshot(sent);
          }

          /** Each read begins with this. */
          @Override
          public DataNode getNode(String path) {
            requireSoundTree();
            return super.getNode(path);
          }
        });
  }

  /** Fails a client's read, in the seconds before a follower with a wrong tree is ended. */
  private void requireSoundTree() {
    checkState(
        getPeerState() == ServerState.LEADING || tree().agreement() == SAME,
        "This voter's tree differs from the leader's");
  }

  public Optional<VoterStatus> status() {
    while (true) {
      PeerState now = peerState;
      Optional<VoterStatus> status = Optional.ofNullable(now).map(this::status);
      // Or else it could tell a promise to its next leader as one to its last.
      if (Objects.equals(now, peerState)) {
        return status;
      }
    }
  }

  private VoterStatus status(PeerState now) {
    DigestTrackingDataTree tree = tree();
    long promised = read(this::getAcceptedEpoch);
    boolean leads = now.level && now.leader == getMyId();
    return new VoterStatus(
        getMyId(),
        ensemble(),
        leads ? new LogPosition(term(), tree.lastProcessedZxid) : now.history,
        promised > now.promisedBefore ? promised : 0,
        now.leader,
        caughtUp,
        fullPoll.isPresent(),
        now.level,
        tree.agreement(),
        now.level ? tree.digests() : new TreeMap<>(Map.of(now.history.zxid(), now.digest)),
        memory);
  }

  /** Empty until this voter has caught up. */
  public Optional<VoterDisk> disk() {
    return firstTerm == 0
        ? Optional.empty()
        : Optional.of(
            new VoterDisk(getMyId(), ((FailStopTxnLog) getTxnFactory()).synced(), firstTerm));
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
  public void setLastSeenQuorumVerifier(QuorumVerifier voters, boolean writeToDisk) {
    acceptedVoters = voters.getVersion();
    super.setLastSeenQuorumVerifier(voters, writeToDisk);
  }

  /** The last transaction that changed the znode in this voter's own tree, or 0. */
  public long lastChangeOf(String znode) {
    DataNode found = tree().getNode(znode);
    return found == null ? 0 : found.stat.getMzxid();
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
      caughtUp = true;
      memory = Memory.NONE;
      folder.caughtUp();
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
    return caughtUp && getZabState() == ZabState.DISCOVERY ? GATHER_TICKS : super.getInitLimit();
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

  private void noteLeader(long leader) {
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
    boolean lostFollowers = caughtUp && peerState.leader == getMyId();
    long sitOutMillis = !lostFollowers ? 0 : resigned ? 3 * ABSTAIN_MILLIS : ABSTAIN_MILLIS;
    Election election =
        new ReachableLeaderElection(
            super.makeLEStrategy(), this, this::newestEnsemble, statuses, sitOutMillis);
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
    awaitSoundTree();
    if (!caughtUp) {
      folder.sync();
      // The log does not tell of a list of voters that was forced.
      initConfigInZKDatabase();
      awaitRecoveryQuorum();
    }
    dropFutilePromise();
    Vote vote = election.lookForLeader();
    if (vote == null || caughtUp || mayJoinLeader(vote.getId())) {
      return vote;
    }
    LOG.warn("Voter {} was elected, but may lack writes: voting again", vote.getId());
    setPeerState(ServerState.LOOKING);
    Thread.sleep(ASK_AGAIN_MILLIS);
    return new Vote(getMyId(), peerState.history.zxid(), peerState.history.term());
  }

  /**
   * A tree that is not as its log says has lost a part of that log, or of a snapshot. Elected, this
   * voter would serve it, and hand it to every follower that needs a snapshot.
   */
  private void awaitSoundTree() throws InterruptedException {
    for (boolean logged = false; tree().agreement() != SAME; logged = true) {
      RecoveryQuorum heard = pollVoters();
      if (heard.hasSoundTree(status(peerState))) {
        return;
      }
      if (heard.canDiscardOwnDisk()) {
        folder.discardDataAndHalt("its own log");
      }
      if (!logged) {
        LOG.error("This voter's files are damaged. It waits for voters with sound ones");
      }
      Thread.sleep(ASK_AGAIN_MILLIS);
    }
  }

  /**
   * A promise to a term that never began, or a damaged record of one, would keep this voter from a
   * leader that a quorum serves without it. Forgetting it is no more than an old disk does.
   */
  private void dropFutilePromise() throws InterruptedException {
    long promised = read(this::getAcceptedEpoch);
    Optional<Long> served = promised > term() ? pollVoters().servedTerm() : Optional.empty();
    if (served.filter(it -> term() <= it && it < promised).isPresent()) {
      LOG.warn("This voter has promised term {}, but a quorum serves {}", promised, served.get());
      caughtUp = false;
      fullPoll = Optional.empty();
      try {
        setAcceptedEpoch(served.get());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      noteLeader(NOBODY);
      awaitRecoveryQuorum();
    }
  }

  private DigestTrackingDataTree tree() {
    return (DigestTrackingDataTree) getZkDb().getDataTree();
  }

  /** Returns when a vote can be of use, however long that takes. */
  private void awaitRecoveryQuorum() throws InterruptedException {
    List<NodeAddress> logged = List.of();
    long loggedNanos = System.nanoTime();
    while (true) {
      memory = read(folder::memory);
      RecoveryQuorum heard = pollVoters();
      if (!heard.ensemble().voters().equals(polledVoters)) {
        polledVoters = heard.ensemble().voters();
        fullPoll = Optional.empty();
      }
      if (fullPoll.isEmpty()) {
        fullPollNanos = System.nanoTime();
      }
      // Each full poll is enough by itself, so the one that asks least of a leader is kept.
      fullPoll =
          Stream.concat(fullPoll.stream(), heard.fullPoll(status(peerState)).stream())
              .min(naturalOrder());
      if (heard.hasJoinableLeader(status(peerState), fullPoll)
          && (fullPoll.isEmpty()
              || hasVoted
              || heard.isReadyAfterFullPoll()
              || System.nanoTime() - fullPollNanos > FULL_POLL_TIMEOUT_NANOS)) {
        hasVoted = fullPoll.isPresent();
        return;
      }
      List<NodeAddress> awaited = heard.missingVoters();
      if (!awaited.isEmpty()
          && (!awaited.equals(logged) || System.nanoTime() - loggedNanos > LOG_AGAIN_NANOS)) {
        logWaiting(heard);
        logged = awaited;
        loggedNanos = System.nanoTime();
      } else if (awaited.isEmpty() && System.nanoTime() - loggedNanos > LOG_AGAIN_NANOS) {
        heard.tooManyEmpty(List.of(status(peerState))).ifPresent(LOG::warn);
        loggedNanos = System.nanoTime();
      }
      Thread.sleep(ASK_AGAIN_MILLIS);
    }
  }

  private static void logWaiting(RecoveryQuorum heard) {
    LOG.warn(
        "Waiting to vote: {} of {} other voters answer. Those on {} do not, and may hold the only"
            + " copy of acknowledged writes. Start them. If one is gone for good, see \"A voter"
            + " waits\" in docs/operations.md",
        heard.others().size(),
        heard.others().size() + heard.missingVoters().size(),
        heard.missingVoters());
  }

  private boolean mayJoinLeader(long leaderId) {
    RecoveryQuorum quorum = pollVoters();
    Optional<VoterStatus> elected =
        leaderId == getMyId()
            ? status()
            : quorum.others().stream().filter(it -> it.id() == leaderId).findAny();
    return elected
        .filter(it -> quorum.allowsJoining(it, fullPoll))
        // A voter that has been replaced must not come back under its old id.
        .filter(it -> node.address().equals(it.ensemble().all().get(getMyId())))
        .isPresent();
  }

  /**
   * One round of questions for {@link RecoveryQuorum#hasPromiseQuorum}. It does not wait for the
   * silent once enough have answered, since the last leader is often one of them.
   */
  boolean hasPromises() throws InterruptedException {
    VoterEnsemble ensemble = ensemble();
    BlockingQueue<Optional<VoterStatus>> answers = new LinkedBlockingQueue<>();
    for (NodeAddress voter : ensemble.voters()) {
      var unused =
          statuses
              .askAsync(voter, NodePort.VOTER_STATUS, VoterStatus.class)
              .thenAccept(answers::add);
    }
    List<VoterStatus> heard = new ArrayList<>();
    for (int left = ensemble.size(); left > 0; left--) {
      answers.take().ifPresent(heard::add);
      RecoveryQuorum quorum = RecoveryQuorum.of(ensemble, getMyId(), heard, Set.of());
      if (quorum.hasPromiseQuorum(status(peerState))) {
        return true;
      }
      if (quorum.isOutvoted(status(peerState))) {
        folder.discardDataAndHalt("that of most voters with the same log");
      }
    }
    return false;
  }

  private RecoveryQuorum pollVoters() {
    VoterEnsemble ensemble = newestEnsemble();
    while (true) {
      Collection<VoterStatus> heard = VoterStatus.askAll(ensemble, statuses).values();
      // After a loss of power, a voter may know of a change that no supervisor has heard of.
      Optional<VoterEnsemble> newest =
          heard.stream().map(VoterStatus::ensemble).max(comparingLong(VoterEnsemble::version));
      if (newest.isEmpty() || newest.get().version() <= ensemble.version()) {
        return RecoveryQuorum.of(ensemble, getMyId(), heard, read(() -> LostVoters.inForce(node)));
      }
      ensemble = newest.get();
    }
  }

  /** An old disk also names old voters. The supervisor may have heard of newer ones. */
  private VoterEnsemble newestEnsemble() {
    try {
      VoterEnsemble known = VoterEnsemble.known(node);
      return known.version() > ensemble().version() ? known : ensemble();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long term() {
    return read(this::getCurrentEpoch);
  }

  /** ZooKeeper reads an epoch from its file once, and then from memory. */
  private static <T> T read(Callable<T> value) {
    try {
      return ZooKeeperClients.call(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
