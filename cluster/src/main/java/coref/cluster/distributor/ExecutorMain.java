package coref.cluster.distributor;

import coref.cluster.node.NodeConfig;
import coref.cluster.placement.Destinations;
import coref.cluster.placement.Placements;
import coref.cluster.shifts.SparkExecutor;
import coref.cluster.storage.ClusterStorage;
import coref.cluster.zookeeper.Membership;
import coref.cluster.zookeeper.ZooKeepers;
import coref.store.epoch.Site;
import coref.store.segment.SegmentFolder;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's executor. It serves one distributor after another. */
public final class ExecutorMain {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorMain.class);

  private ExecutorMain() {}

  public static void main(String[] args) {
    try {
      serve(NodeConfig.load(Path.of(args[0])));
    } catch (Exception e) {
      LOG.error("The executor failed", e);
      Runtime.getRuntime().halt(1);
    }
  }

  private static void serve(NodeConfig node) throws IOException, InterruptedException {
    CuratorFramework curator = ZooKeepers.connect(node);
    curator.blockUntilConnected();
    ClusterStorage storage = ClusterStorage.open(node, curator);
    storage.prefer(new Destinations(new Placements(curator), new Membership(curator)));
    SparkExecutor executor =
        new SparkExecutor(
            node, new Site(storage, new SegmentFolder(node.segments(), storage.blobs())));
    DriverWatch drivers = new DriverWatch(curator);
    while (true) {
      DriverWatch.Driver driver = drivers.await();
      LOG.info("Joining the driver at {}", driver.address());
      executor.serve(driver.address(), driver.leads());
      LOG.info("Left the driver at {}", driver.address());
    }
  }
}
