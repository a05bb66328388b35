package coref.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.BadInputException;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.rpc.RpcMethod;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Founds a cluster on running nodes. No node does that by itself: it cannot tell a new folder from
 * one that has lost its data, while the cluster lives on elsewhere.
 *
 * <p>It needs every seed. A silent one may hold the last copy of a cluster, and a voter with an
 * empty disk casts no vote until it has heard all others, since it may have forgotten one.
 */
public final class Founding {
  private static final long POLL_MILLIS = 200;

  private Founding() {}

  public static String newClusterId() {
    return UUID.randomUUID().toString();
  }

  /**
   * Waits for the seeds of this node, and returns the cluster's id. It may be repeated if it was
   * interrupted, and run twice at once: the first founder decides the id.
   */
  public static String found(NodeConfig via, Duration limit)
      throws IOException, InterruptedException {
    VoterEnsemble founders = VoterEnsemble.initial(via.seeds());
    String id = awaitNewFounders(via, founders, limit);
    via.secret().requireRandom();
    long deadline = System.nanoTime() + limit.toNanos();
    for (NodeAddress founder : founders.voters()) {
      id = propose(StatusClient.of(via), founder, id, deadline);
    }
    return id;
  }

  /** Returns the id that the founder has taken. A busy one may miss a call, so it is repeated. */
  private static String propose(
      StatusClient statuses, NodeAddress founder, String id, long deadline)
      throws IOException, InterruptedException {
    while (true) {
      String taken =
          statuses
              .call(founder, NodePort.SUPERVISOR, RpcMethod.FOUND, id.getBytes(UTF_8))
              .thenApply(it -> new String(it, UTF_8))
              .exceptionally(failure -> "")
              .join();
      if (!taken.isEmpty()) {
        return taken;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            "The seed %s did not take part in the founding. Read its logs/node.log, and run this again."
                .formatted(founder));
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Returns the id to propose. */
  private static String awaitNewFounders(NodeConfig via, VoterEnsemble founders, Duration limit)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (true) {
      requireNew(via.address(), VoterEnsemble.known(via), founders);
      Map<NodeAddress, NodeStatus> heard =
          StatusClient.of(via).askAll(founders.voters(), NodePort.SUPERVISOR, NodeStatus.class);
      heard.forEach((seed, status) -> requireNew(seed, status.ensemble(), founders));
      List<String> ids =
          heard.values().stream()
              .map(NodeStatus::cluster)
              .filter(it -> !it.isEmpty())
              .distinct()
              .toList();
      if (ids.size() > 1) {
        throw new BadInputException(
            "The seeds belong to different clusters. Start them on empty folders. Nothing was changed.");
      }
      if (heard.size() == founders.size()) {
        return ids.isEmpty() ? newClusterId() : ids.get(0);
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            "The seeds %s do not answer. Start them with the same secret, or restart all nodes with other --seeds, and run this again. Nothing was changed."
                .formatted(
                    founders.voters().stream().filter(it -> !heard.containsKey(it)).toList()));
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private static void requireNew(NodeAddress node, VoterEnsemble known, VoterEnsemble founders) {
    if (known.version() > 0) {
      throw new BadInputException(
          ("The node at %s belongs to a cluster already, and a cluster is founded only once. For a"
                  + " new one, stop all nodes of the old one, and start on empty folders. Nothing"
                  + " was changed.")
              .formatted(node));
    }
    if (!known.equals(founders)) {
      throw new BadInputException(
          "The node at %s has the seeds %s; give all the same --seeds. Nothing was changed."
              .formatted(node, known.voters()));
    }
  }
}
