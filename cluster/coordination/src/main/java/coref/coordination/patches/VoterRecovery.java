package coref.coordination.patches;

import static coref.coordination.patches.VoterPoller.read;
import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.coordination.zookeeper.VoterStatus.NOBODY;
import static java.util.Comparator.naturalOrder;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.LogPosition;
import coref.coordination.zookeeper.VoterStatus.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter from voting, and from joining a leader, until {@link RecoveryQuorum} allows it. The
 * election itself is ZooKeeper's. Only its outcome is checked, since a leader can do nothing until
 * a quorum has connected to it.
 */
final class VoterRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(VoterRecovery.class);

  /**
   * How long a voter that has polled all the others withholds its vote, so that they can do the
   * same.
   */
  private static final long FULL_POLL_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private static final long LOG_AGAIN_NANOS = SECONDS.toNanos(30);
  private static final long ASK_AGAIN_MILLIS = 250;

  private final NodeConfig node;
  private final RecoveringQuorumPeer peer;
  private final VoterFolder folder;
  private final VoterPoller voters;
  private volatile boolean caughtUp;
  private volatile Memory memory = Memory.NONE;

  /** Empty until it has made a {@link RecoveryQuorum#fullPoll}. */
  private volatile Optional<LogPosition> fullPoll = Optional.empty();

  private List<NodeAddress> polledVoters = List.of();
  private long fullPollNanos;
  private boolean hasVoted;

  VoterRecovery(
      NodeConfig node, RecoveringQuorumPeer peer, VoterFolder folder, VoterPoller voters) {
    this.node = node;
    this.peer = peer;
    this.folder = folder;
    this.voters = voters;
  }

  boolean hasCaughtUp() {
    return caughtUp;
  }

  boolean hasHeardAll() {
    return fullPoll.isPresent();
  }

  Memory memory() {
    return memory;
  }

  void onCaughtUp() {
    caughtUp = true;
    memory = Memory.NONE;
    folder.caughtUp();
  }

  /** Runs the election, but not before a vote can be of use, and checks its outcome. */
  Vote elect(Election election) throws InterruptedException {
    peer.noteLeader(NOBODY);
    awaitSoundTree();
    if (!caughtUp) {
      folder.sync();
      // The log does not tell of a list of voters that was forced.
      peer.initConfigInZKDatabase();
      awaitRecoveryQuorum();
    }
    dropFutilePromise();
    Vote vote = election.lookForLeader();
    if (vote == null) {
      return ownVote(); // The election was restarted for another list of voters.
    }
    if (caughtUp || mayJoinLeader(vote.getId())) {
      return vote;
    }
    LOG.warn("Voter {} was elected, but may lack writes: voting again", vote.getId());
    peer.setPeerState(ServerState.LOOKING);
    Thread.sleep(ASK_AGAIN_MILLIS);
    return ownVote();
  }

  /**
   * A tree that is not as its log says has lost a part of that log, or of a snapshot. Elected, this
   * voter would serve it, and hand it to every follower that needs a snapshot.
   */
  private void awaitSoundTree() throws InterruptedException {
    for (boolean logged = false; peer.tree().agreement() != SAME; logged = true) {
      RecoveryQuorum heard = voters.poll();
      if (heard.hasSoundTree(peer.ownStatus())) {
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
    long promised = read(peer::getAcceptedEpoch);
    Optional<Long> served = promised > peer.term() ? voters.poll().servedTerm() : Optional.empty();
    if (served.filter(it -> peer.term() <= it && it < promised).isPresent()) {
      LOG.warn("This voter has promised term {}, but a quorum serves {}", promised, served.get());
      caughtUp = false;
      fullPoll = Optional.empty();
      try {
        peer.setAcceptedEpoch(served.get());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      peer.noteLeader(NOBODY);
      awaitRecoveryQuorum();
    }
  }

  /** Returns when a vote can be of use, however long that takes. */
  private void awaitRecoveryQuorum() throws InterruptedException {
    List<NodeAddress> logged = List.of();
    long loggedNanos = System.nanoTime();
    while (true) {
      memory = read(folder::memory);
      RecoveryQuorum heard = voters.poll();
      if (!heard.ensemble().voters().equals(polledVoters)) {
        polledVoters = heard.ensemble().voters();
        fullPoll = Optional.empty();
      }
      if (fullPoll.isEmpty()) {
        fullPollNanos = System.nanoTime();
      }
      // Each full poll is enough by itself, so the one that asks least of a leader is kept.
      fullPoll =
          Stream.concat(fullPoll.stream(), heard.fullPoll(peer.ownStatus()).stream())
              .min(naturalOrder());
      if (heard.hasJoinableLeader(peer.ownStatus(), fullPoll)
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
        heard.tooManyEmpty(List.of(peer.ownStatus())).ifPresent(LOG::warn);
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
    RecoveryQuorum quorum = voters.poll();
    Optional<VoterStatus> elected =
        leaderId == peer.getMyId()
            ? peer.status()
            : quorum.others().stream().filter(it -> it.id() == leaderId).findAny();
    return elected
        .filter(it -> quorum.allowsJoining(it, fullPoll))
        // A voter that has been replaced must not come back under its old id.
        .filter(it -> node.address().equals(it.ensemble().all().get(peer.getMyId())))
        .isPresent();
  }

  private Vote ownVote() {
    LogPosition history = peer.ownStatus().history();
    return new Vote(peer.getMyId(), history.zxid(), history.term());
  }
}
