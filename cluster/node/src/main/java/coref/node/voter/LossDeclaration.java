package coref.node.voter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;

import com.google.common.base.Joiner;
import coref.common.BadInputException;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.coordination.register.RpcRegisters;
import coref.coordination.zookeeper.LostVoters;
import coref.coordination.zookeeper.NodeStatus;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.rpc.RpcMethod;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** Delivers the operator's declaration of {@link LostVoters}, and waits for its effect. */
public final class LossDeclaration {
  private static final long POLL_MILLIS = 200;

  private LossDeclaration() {}

  /**
   * Tells the voters' nodes until the cluster has committed a transaction and can answer queries.
   * An empty node at a lost voter's address may still be starting, and needs the declaration too.
   * It may be repeated.
   */
  public static void declare(NodeConfig via, Set<NodeAddress> lost, Duration limit)
      throws IOException, InterruptedException {
    StatusClient statuses = StatusClient.of(via);
    Set<NodeAddress> peers = new HashSet<>(via.seeds());
    boolean begun = false;
    for (long deadline = System.nanoTime() + limit.toNanos(); ; Thread.sleep(POLL_MILLIS)) {
      String cluster = NodeIdentity.clusterOf(via);
      Map<NodeAddress, NodeStatus> heard =
          statuses.askAll(peers, NodePort.SUPERVISOR, NodeStatus.class);
      heard.values().removeIf(peer -> !cluster.isEmpty() && peer.isStrangerTo(cluster));
      VoterEnsemble newest =
          Stream.concat(
                  Stream.of(VoterEnsemble.known(via)),
                  heard.values().stream().map(NodeStatus::ensemble))
              .max(comparingLong(VoterEnsemble::version))
              .orElseThrow();
      Collection<NodeAddress> listed = newest.all().values();
      if (peers.addAll(listed)) {
        continue;
      }
      List<NodeAddress> gone = listed.stream().filter(lost::contains).toList();
      if (gone.isEmpty() && !begun) {
        throw new BadInputException(
            "None of %s is a voter; those are %s. Nothing was changed."
                .formatted(lost, newest.voters()));
      }
      begun = true;
      byte[] payload = Joiner.on(',').join(gone).getBytes(UTF_8);
      // Once they have been replaced there is nothing to tell.
      Set<NodeAddress> untold = new HashSet<>(gone.isEmpty() ? List.of() : listed);
      untold.removeIf(voter -> heard.containsKey(voter) && tell(statuses, voter, payload));
      untold.removeAll(lost);
      Optional<String> obstacle =
          untold.isEmpty()
              ? obstacleToCommit(via, newest)
              : Optional.of(
                  "The voters' nodes on %s do not answer. Start them, and run this again."
                      .formatted(untold));
      if (obstacle.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(obstacle.get());
      }
    }
  }

  /** Empty once a majority of the registers have each committed a transaction, and agree. */
  private static Optional<String> obstacleToCommit(NodeConfig via, VoterEnsemble voters)
      throws IOException, InterruptedException {
    long serving =
        VoterStatus.askAll(voters, StatusClient.of(via)).values().stream()
            .filter(it -> it.serving() && voters.byId().containsKey(it.id()))
            .count();
    if (serving < voters.quorum()) {
      return Optional.of(
          "The voters have been told, but make no quorum yet. Read their logs/voter.log, and run this again.");
    }
    try {
      RpcRegisters.reader(via).announce().get();
      return Optional.empty();
    } catch (ExecutionException unconfirmed) {
      return Optional.of(
          "The voters have been told, but cannot confirm the newest epoch. "
              + (serving < NodeConfig.REPLICATION_FACTOR
                  ? "One that was being published needs a third disk: add a node."
                  : "Read their logs/voter.log, and run this again."));
    }
  }

  private static boolean tell(StatusClient statuses, NodeAddress voter, byte[] payload) {
    return statuses
        .call(voter, NodePort.SUPERVISOR, RpcMethod.DECLARE_LOST, payload)
        .handle((answer, failure) -> failure == null)
        .join();
  }
}
