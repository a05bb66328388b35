package coref.node.election;

import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.CreateMode;

/**
 * The ephemeral znodes that a leader publishes. They go with its session, and a deposed leader
 * cannot write them.
 */
final class LeaderZnodes {
  private final CuratorFramework curator;
  private final String leaderZnode;
  private final Map<String, byte[]> published = new HashMap<>();

  LeaderZnodes(CuratorFramework curator, String leaderZnode) {
    this.curator = curator;
    this.leaderZnode = leaderZnode;
  }

  /** Replaces any notice at the path, a former leader's too. Does nothing if it is the same. */
  void publish(String path, byte[] notice) throws IOException {
    if (Arrays.equals(published.get(path), notice)) {
      return;
    }
    ZooKeeperClients.call(
        () -> {
          List<CuratorOp> steps = new ArrayList<>();
          steps.add(curator.transactionOp().check().forPath(leaderZnode));
          if (curator.checkExists().forPath(path) != null) {
            steps.add(curator.transactionOp().delete().forPath(path));
          }
          steps.add(
              curator
                  .transactionOp()
                  .create()
                  .withMode(CreateMode.EPHEMERAL)
                  .forPath(path, notice));
          return curator.transaction().forOperations(steps);
        });
    published.put(path, notice);
  }
}
