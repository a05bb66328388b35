package coref.coordination.patches;

import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out what became of a list of voters whose leader died after proposing it.
 *
 * <p>Until a voter knows, it needs a quorum of both lists to end an election, even to join a leader
 * that serves. Neither need ever come: a voter that has heard of its own removal is stopped, and
 * one that waits to join a leader does not count itself.
 */
final class ProposedVoters {
  private static final Logger LOG = LoggerFactory.getLogger(ProposedVoters.class);

  private final QuorumPeer peer;
  private final VoterPoller voters;
  private volatile long abandonedVersion = -1;

  ProposedVoters(QuorumPeer peer, VoterPoller voters) {
    this.peer = peer;
    this.voters = voters;
  }

  boolean isAbandoned(QuorumVerifier list) {
    return list.getVersion() == abandonedVersion;
  }

  void settle() {
    try {
      QuorumVerifier list = peer.getLastSeenQuorumVerifier();
      if (!holdsUpElection(list)) {
        return;
      }
      if (voters.newestEnsemble().version() == list.getVersion()) {
        adopt(list);
      } else if (voters.poll().hasAbandoned(list.getVersion())) {
        LOG.info("A quorum serves without the change of voters that this one was proposed");
        abandonedVersion = list.getVersion();
      }
    } catch (RuntimeException e) {
      LOG.warn("Could not check on a proposed change of voters: {}", e.toString());
    }
  }

  private boolean holdsUpElection(QuorumVerifier list) {
    return peer.getPeerState() == ServerState.LOOKING
        && list.getVersion() > peer.getQuorumVerifier().getVersion();
  }

  /** As ZooKeeper does when another voter's vote tells of a committed list. */
  private void adopt(QuorumVerifier list) {
    synchronized (peer) {
      if (holdsUpElection(list)) {
        LOG.info("The change of voters that this one was proposed has been committed");
        peer.processReconfig(list, null, null, /* restartLE= */ true);
      }
    }
  }
}
