package coref.cluster.voter;

import coref.cluster.node.NodeConfig;
import coref.cluster.zookeeper.Ensemble;
import coref.cluster.zookeeper.TreeDigests;
import coref.cluster.zookeeper.VoterStatus;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a voter whose tree differs from that of a quorum, so that it starts again with an empty
 * disk. The leader's word does not count for more than another's: the wrong tree may be its own.
 */
final class TreeCheck {
  private static final Logger LOG = LoggerFactory.getLogger(TreeCheck.class);
  private static final long NEVER = Long.MAX_VALUE;

  private final NodeConfig node;
  private final CautiousPeer peer;
  private final VoterFolder folder;
  private long outvotedSince = NEVER;

  TreeCheck(NodeConfig node, CautiousPeer peer, VoterFolder folder) {
    this.node = node;
    this.peer = peer;
    this.folder = folder;
  }

  void step() {
    try {
      if (peer.status().isPresent()) {
        compare(peer.ensemble());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not compare the voters' trees: {}", e.toString());
    }
  }

  /** It takes two differences: a tree is not whole for the first moments after a snapshot. */
  private void compare(Ensemble ensemble) throws IOException {
    Optional<TreeDigests> outvoting =
        TreeDigests.of(VoterStatus.askAll(ensemble, node.secret()))
            .filter(digests -> digests.outvote(node.address(), ensemble));
    if (outvoting.isPresent() && outvoting.get().zxid() > outvotedSince) {
      LOG.error(
          "This voter's tree differs from the others': {}. It will copy theirs. Its files are"
              + " kept in {}: please report this",
          outvoting.get(),
          folder.differedPath());
      folder.setAside();
      Runtime.getRuntime().halt(1);
    }
    outvotedSince = outvoting.map(TreeDigests::zxid).orElse(NEVER);
  }
}
