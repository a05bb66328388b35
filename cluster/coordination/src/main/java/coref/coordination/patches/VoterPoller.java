package coref.coordination.patches;

import static java.util.Comparator.comparingLong;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.zookeeper.LostVoters;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;

/** Asks the other voters for their status, on behalf of one. Thread-safe. */
final class VoterPoller {
  private final NodeConfig node;
  private final RecoveringQuorumPeer peer;
  private final StatusClient statuses;

  VoterPoller(NodeConfig node, RecoveringQuorumPeer peer, StatusClient statuses) {
    this.node = node;
    this.peer = peer;
    this.statuses = statuses;
  }

  /**
   * One round of questions for {@link RecoveryQuorum#hasPromiseQuorum}. It does not wait for the
   * silent once enough have answered, since the last leader is often one of them.
   */
  boolean hasPromises(VoterFolder folder) throws InterruptedException {
    VoterEnsemble ensemble = peer.ensemble();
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
      RecoveryQuorum quorum = RecoveryQuorum.of(ensemble, peer.getMyId(), heard, Set.of());
      if (quorum.hasPromiseQuorum(peer.ownStatus())) {
        return true;
      }
      if (quorum.isOutvoted(peer.ownStatus())) {
        folder.discardDataAndHalt("that of most voters with the same log");
      }
    }
    return false;
  }

  RecoveryQuorum poll() {
    VoterEnsemble ensemble = newestEnsemble();
    while (true) {
      Collection<VoterStatus> heard = VoterStatus.askAll(ensemble, statuses).values();
      // After a loss of power, a voter may know of a change that no supervisor has heard of.
      Optional<VoterEnsemble> newest =
          heard.stream().map(VoterStatus::ensemble).max(comparingLong(VoterEnsemble::version));
      if (newest.isEmpty() || newest.get().version() <= ensemble.version()) {
        return RecoveryQuorum.of(
            ensemble, peer.getMyId(), heard, read(() -> LostVoters.inForce(node)));
      }
      ensemble = newest.get();
    }
  }

  /** An old disk also names old voters. The supervisor may have heard of newer ones. */
  VoterEnsemble newestEnsemble() {
    try {
      VoterEnsemble known = VoterEnsemble.known(node);
      return known.version() > peer.ensemble().version() ? known : peer.ensemble();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For ZooKeeper's callbacks, which cannot throw an {@link IOException}. */
  static <T> T read(Callable<T> value) {
    try {
      return ZooKeeperClients.call(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
