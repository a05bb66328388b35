package coref.node.election;

import com.google.common.util.concurrent.Uninterruptibles;
import coref.common.ThreadPools;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ephemeral znodes of the candidates for distributor. Each names its owner: a node's address,
 * and a process there. A znode's path is never used again, so a deletion that arrives late cannot
 * hit a successor's.
 */
public final class CandidateZnodes {
  private static final Logger LOG = LoggerFactory.getLogger(CandidateZnodes.class);

  static final String PATH = "/coref/distributor/candidates";

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private CandidateZnodes() {}

  static String owner(NodeAddress node, long pid) {
    return node + " " + pid;
  }

  static String owner(byte[] data) {
    return new String(data, StandardCharsets.UTF_8);
  }

  static boolean isOn(NodeAddress node, String owner) {
    return owner.startsWith(node + " ");
  }

  /**
   * Deletes the znode of a process on this node that has ended, so that the next in line need not
   * wait for its session to expire. It tries in the background, for as long as a session lasts.
   */
  public static CompletableFuture<Void> deleteOfEnded(
      CuratorFramework curator, NodeConfig node, long pid) {
    long deadline =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ZooKeeperClients.sessionMillis(node));
    Runnable attempts =
        () -> {
          while (System.nanoTime() - deadline < 0) {
            try {
              delete(curator, owner(node.address(), pid)::equals);
              return;
            } catch (IOException e) {
              LOG.debug("Could not delete the znode of process {}", pid, e);
              Uninterruptibles.sleepUninterruptibly(RETRY_PAUSE);
            }
          }
        };
    return CompletableFuture.runAsync(
        attempts, task -> ThreadPools.background("ended-candidate").newThread(task).start());
  }

  static void delete(CuratorFramework curator, Predicate<String> owners) throws IOException {
    // Not as a container, which would go when empty, and number its next znodes from 0 again.
    ZooKeeperClients.ensure(curator, PATH);
    for (String name : ZooKeeperClients.call(() -> curator.getChildren().forPath(PATH))) {
      ZooKeeperClients.call(() -> deleteIfOwned(curator, PATH + "/" + name, owners));
    }
  }

  private static Void deleteIfOwned(
      CuratorFramework curator, String znode, Predicate<String> owners) throws Exception {
    try {
      String owner = owner(curator.getData().forPath(znode));
      if (owners.test(owner)) {
        curator.delete().forPath(znode);
        LOG.info("Took the candidate {} out of the election", owner);
      }
    } catch (KeeperException.NoNodeException e) {
      // Its session has ended meanwhile.
    }
    return null;
  }
}
