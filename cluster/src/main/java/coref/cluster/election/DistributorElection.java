package coref.cluster.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;

/**
 * Leader election among the candidates for distributor. A leader may be deposed long before it
 * hears of it, so its writes are fenced: each is conditional on its ephemeral znode.
 */
final class DistributorElection {
  private static final String PATH = "/coref/distributor/candidates";

  /** A candidate moves up when the leader is lost, and its core is then needed for catching up. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(30);

  private final CuratorFramework curator;
  private final LeaderLatch latch;
  private final CountDownLatch elected = new CountDownLatch(1);

  /** Joins the line of candidates. */
  DistributorElection(CuratorFramework curator, String node, Runnable whenDeposed)
      throws IOException {
    this.curator = curator;
    latch = new LeaderLatch(curator, PATH, node);
    latch.addListener(
        new LeaderLatchListener() {
          @Override
          public void isLeader() {
            elected.countDown();
          }

          @Override
          public void notLeader() {
            whenDeposed.run();
          }
        });
    ZooKeeperClients.call(
        () -> {
          latch.start();
          return latch;
        });
  }

  /** Waits until this candidate leads, or has been next in line for a while. */
  void awaitNextInLine() throws InterruptedException {
    for (int looks = 0; looks < 2; looks = isNextInLine() ? looks + 1 : 0) {
      if (elected.await(POLL_INTERVAL.toMillis(), MILLISECONDS)) {
        return;
      }
    }
  }

  private boolean isNextInLine() {
    try {
      List<String> line =
          ZooKeeperClients.call(() -> curator.getChildren().forPath(PATH)).stream()
              .sorted(Comparator.comparing(name -> name.substring(name.lastIndexOf('-'))))
              .toList();
      return line.size() > 1 && (PATH + "/" + line.get(1)).equals(latch.getOurPath());
    } catch (IOException e) {
      return false;
    }
  }

  /** Waits to be elected, and returns the leader's znode. */
  String awaitLeadership() throws InterruptedException {
    elected.await();
    return latch.getLastPathIsLeader();
  }
}
