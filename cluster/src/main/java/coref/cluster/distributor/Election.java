package coref.cluster.distributor;

import coref.cluster.zookeeper.ZooKeepers;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;

/**
 * The choice of one distributor among the candidates. A leader may be deposed long before it hears
 * of it, so whatever it changes is conditional on its znode, which goes with its session.
 */
final class Election {
  private static final String PATH = "/coref/distributor/candidates";

  private Election() {}

  /** Waits to be elected, and returns the leader's znode. */
  static String win(CuratorFramework curator, String node, Runnable whenDeposed)
      throws IOException, InterruptedException {
    LeaderLatch latch = new LeaderLatch(curator, PATH, node);
    CountDownLatch elected = new CountDownLatch(1);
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
    ZooKeepers.call(
        () -> {
          latch.start();
          return latch;
        });
    elected.await();
    return latch.getLastPathIsLeader();
  }
}
