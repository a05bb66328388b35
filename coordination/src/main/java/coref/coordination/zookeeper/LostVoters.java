package coref.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.model.mentions.BadInputException;
import coref.rpc.RpcMethod;
import coref.rpc.StatusClient;
import coref.store.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The operator's declaration that some voters' disks are gone for good. It counts for one recovery:
 * it ends when the voter has been replaced or serves again, or when the node stops.
 *
 * <p>It must not outlast the node's process. Nodes that start from copies made before the loss look
 * just as they did at the loss, so a declaration in their settings or folders would let them serve
 * the past. The files here only pass it from the supervisor to its children.
 */
public final class LostVoters {
  private static final String FOLDER = "lost-voters";
  private static final long POLL_MILLIS = 200;

  private LostVoters() {}

  /**
   * Tells the voters' nodes until a quorum serves, since an empty node at a lost voter's address
   * may still be starting, and needs the declaration too. It may be repeated.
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
      if (peers.addAll(newest.voters())) {
        continue;
      }
      List<NodeAddress> gone = newest.voters().stream().filter(lost::contains).toList();
      if (gone.isEmpty() && begun) {
        return; // They have been replaced.
      }
      if (gone.isEmpty()) {
        throw new BadInputException(
            "None of %s is a voter; those are %s. Nothing was changed."
                .formatted(lost, newest.voters()));
      }
      begun = true;
      byte[] payload = Joiner.on(',').join(gone).getBytes(UTF_8);
      Set<NodeAddress> untold = new HashSet<>(newest.voters());
      untold.removeIf(voter -> heard.containsKey(voter) && tell(statuses, voter, payload));
      untold.removeAll(lost);
      long serving =
          VoterStatus.askAll(newest, statuses).values().stream()
              .filter(VoterStatus::serving)
              .count();
      if (untold.isEmpty() && serving >= newest.quorum()) {
        return;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            untold.isEmpty()
                ? "The voters have been told, but make no quorum yet. Read their logs/voter.log, and run this again."
                : "The voters' nodes on %s do not answer. Start them, and run this again."
                    .formatted(untold));
      }
    }
  }

  private static boolean tell(StatusClient statuses, NodeAddress voter, byte[] payload) {
    return statuses
        .call(voter, NodePort.SUPERVISOR, RpcMethod.DECLARE_LOST, payload)
        .handle((answer, failure) -> failure == null)
        .join();
  }

  /** Puts the declaration in force on a running node. The addresses are separated by commas. */
  public static void accept(NodeConfig node, String addresses) {
    try {
      for (String address : Splitter.on(',').split(addresses)) {
        DurableFiles.replace(note(node, NodeAddress.parse(address)), new byte[0]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Set<NodeAddress> inForce(NodeConfig node) {
    try {
      return Files.notExists(node.path(FOLDER))
          ? Set.of()
          : DurableFiles.names(node.path(FOLDER), ".*:[0-9]+").stream()
              .map(NodeAddress::parse)
              .collect(toSet());
    } catch (IOException unreadable) {
      return Set.of();
    }
  }

  /** Ends the declaration for the voters whose loss is made good. */
  public static void spend(NodeConfig node, Predicate<NodeAddress> madeGood) throws IOException {
    for (NodeAddress voter : inForce(node)) {
      if (madeGood.test(voter)) {
        Files.deleteIfExists(note(node, voter));
      }
    }
  }

  /** A supervisor calls this before it starts any child. */
  static void forgetAll(NodeConfig node) throws IOException {
    DurableFiles.deleteTree(node.path(FOLDER));
  }

  private static Path note(NodeConfig node, NodeAddress voter) {
    return node.path(FOLDER).resolve(voter.toString());
  }
}
