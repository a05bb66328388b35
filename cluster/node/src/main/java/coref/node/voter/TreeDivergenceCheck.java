package coref.node.voter;

import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.STRAYED;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.patches.RecoveringQuorumPeer;
import coref.coordination.patches.VoterFolder;
import coref.coordination.zookeeper.TreeDigests;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a voter whose tree differs from that of a quorum, so that it starts again with an empty
 * disk. The leader's digest does not count for more than another's: the wrong tree may be its own.
 */
final class TreeDivergenceCheck {
  private static final Logger LOG = LoggerFactory.getLogger(TreeDivergenceCheck.class);
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * A follower whose tree matches its leader's need not ask the others, but does now and then to
   * keep the connections open.
   */
  private static final int FORCED_CHECK_INTERVAL = 8;

  private final NodeConfig node;
  private final RecoveringQuorumPeer peer;
  private final VoterFolder folder;
  private long outvotedSince = NEVER;
  private long steps;

  TreeDivergenceCheck(NodeConfig node, RecoveringQuorumPeer peer, VoterFolder folder) {
    this.node = node;
    this.peer = peer;
    this.folder = folder;
  }

  void step() {
    try {
      boolean due = ++steps % FORCED_CHECK_INTERVAL == 0;
      if (peer.status().filter(it -> due || it.leads() || it.agreement() != SAME).isPresent()) {
        compare(peer.ensemble());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not compare the voters' trees: {}", e.toString());
    }
  }

  /** It takes two differences: a tree is not whole for the first moments after a snapshot. */
  private void compare(VoterEnsemble ensemble) throws IOException {
    Optional<TreeDigests> outvoting =
        contradictingDigests(
            node.address(), ensemble, VoterStatus.askAll(ensemble, StatusClient.of(node)));
    if (outvoting.isPresent() && outvoting.get().zxid() > outvotedSince) {
      folder.discardDataAndHalt("the others', in " + outvoting.get());
    }
    outvotedSince = outvoting.map(TreeDigests::zxid).orElse(NEVER);
  }

  /**
   * The digests, if they show this node to be wrong. Voters that have diverged prove nothing, since
   * one bad log may have been sent to them all. Against such a voter the leader's digest is enough.
   */
  static Optional<TreeDigests> contradictingDigests(
      NodeAddress self, VoterEnsemble ensemble, Map<NodeAddress, VoterStatus> heard) {
    List<NodeAddress> sound =
        ensemble.voters().stream()
            .filter(it -> heard.containsKey(it) && heard.get(it).agreement() != STRAYED)
            .toList();
    List<NodeAddress> leaders = sound.stream().filter(it -> heard.get(it).leads()).toList();
    boolean strayed = heard.containsKey(self) && heard.get(self).agreement() == STRAYED;
    return TreeDigests.of(heard)
        .filter(
            trees ->
                trees.outvote(self, sound, ensemble.quorum())
                    || (strayed && trees.outvote(self, leaders, 1)));
  }
}
