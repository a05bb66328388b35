package coref.coordination.patches;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.config.NodeAddress;
import coref.config.NodePort;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.rpc.StatusClient;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZooKeeper's election, kept from choosing a leader that cannot be reached. A leader that hears
 * nobody has the newest history and can still send its vote, so it would win again and again.
 *
 * <p>All of this only withholds or repeats votes, which is always safe.
 */
final class ReachableLeaderElection implements Election {
  private static final Logger LOG = LoggerFactory.getLogger(ReachableLeaderElection.class);

  private static final long ASK_AGAIN_MILLIS = 1_000;
  private static final long SUCCESSOR_POLL_MILLIS = 250;

  private final Election election;
  private final QuorumPeer peer;
  private final Supplier<VoterEnsemble> voters;
  private final StatusClient statuses;
  private final long abstainMillis;

  ReachableLeaderElection(
      Election election,
      QuorumPeer peer,
      Supplier<VoterEnsemble> voters,
      StatusClient statuses,
      long abstainMillis) {
    this.election = election;
    this.peer = peer;
    this.voters = voters;
    this.statuses = statuses;
    this.abstainMillis = abstainMillis;
  }

  @Override
  public Vote lookForLeader() throws InterruptedException {
    if (abstainMillis > 0) {
      LOG.warn("This voter has lost its followers, and lets the others vote first");
      abstain();
    }
    while (true) {
      while (!hearsQuorum()) {
        // After a long split, TCP would take as long again to deliver a vote on these.
        peer.getQuorumCnxManager().softHalt();
      }
      Vote vote = election.lookForLeader();
      if (vote == null || vote.getId() == peer.getMyId() || answers(vote.getId())) {
        return vote;
      }
      LOG.warn("Voter {} was elected, but does not answer: voting again", vote.getId());
      peer.setPeerState(ServerState.LOOKING);
    }
  }

  /** Ends early once another leads, since writes may need this voter's disk as their third. */
  private void abstain() throws InterruptedException {
    CountDownLatch replaced = new CountDownLatch(1);
    long deadline = System.nanoTime() + MILLISECONDS.toNanos(abstainMillis);
    while (!replaced.await(SUCCESSOR_POLL_MILLIS, MILLISECONDS)
        && System.nanoTime() - deadline < 0) {
      countAnswers(voters.get(), VoterStatus::leads, replaced);
    }
  }

  /** Does not wait for the silent once enough have answered. */
  private boolean hearsQuorum() throws InterruptedException {
    VoterEnsemble ensemble = voters.get();
    CountDownLatch missing = new CountDownLatch(ensemble.quorum());
    countAnswers(ensemble, any -> true, missing);
    return missing.await(ASK_AGAIN_MILLIS, MILLISECONDS);
  }

  private void countAnswers(
      VoterEnsemble ensemble, Predicate<VoterStatus> wanted, CountDownLatch missing) {
    for (NodeAddress voter : ensemble.voters()) {
      var unused =
          statuses
              .askAsync(voter, NodePort.VOTER_STATUS, VoterStatus.class)
              .thenAccept(status -> status.filter(wanted).ifPresent(heard -> missing.countDown()));
    }
  }

  private boolean answers(long id) {
    NodeAddress voter = voters.get().byId().get(id);
    return voter == null
        || statuses.ask(voter, NodePort.VOTER_STATUS, VoterStatus.class).isPresent();
  }

  @Override
  public void shutdown() {
    election.shutdown();
  }
}
