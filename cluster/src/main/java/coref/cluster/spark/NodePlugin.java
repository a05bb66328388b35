package coref.cluster.spark;

import coref.cluster.config.NodeConfig;
import coref.cluster.placement.Destinations;
import coref.cluster.placement.Placements;
import coref.cluster.storage.ClusterStorage;
import coref.cluster.zookeeper.Membership;
import coref.cluster.zookeeper.ZooKeepers;
import coref.store.lsm.SegmentFolder;
import coref.store.worker.Site;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.curator.framework.CuratorFramework;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;

/** Opens the storage of the node beside an executor, and tells the driver which node that is. */
public class NodePlugin implements SparkPlugin {
  /** Spark makes the plug-in by its name, so this is the only way to reach it. */
  private static volatile ExecutorRegistry registry;

  private record Ready(String executor, String node) implements Serializable {}

  /** Call it before the driver starts. */
  static void reportTo(ExecutorRegistry executors) {
    registry = executors;
  }

  @Override
  public DriverPlugin driverPlugin() {
    ExecutorRegistry executors = registry;
    return new DriverPlugin() {
      @Override
      public Map<String, String> init(SparkContext spark, PluginContext context) {
        spark.addSparkListener(executors);
        return Map.of();
      }

      @Override
      public Object receive(Object message) {
        Ready ready = (Ready) message;
        executors.onExecutorReady(ready.executor, ready.node);
        return null;
      }
    };
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return new ExecutorPlugin() {
      @Override
      public void init(PluginContext context, Map<String, String> unused) {
        String usual = context.conf().get(SparkSettings.NODE_FOLDER);
        String folder = System.getenv().getOrDefault(ExecutorJvm.NODE_VARIABLE, usual);
        try {
          NodeConfig node = NodeConfig.load(Path.of(folder));
          if (SparkSettings.externalMaster(node).isEmpty()) {
            ExecutorJvm.takeOver(node);
          }
          NodeExecutor.install(node, openSite(node));
          context.send(new Ready(context.executorID(), node.id()));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  /** Tests have it use local files. */
  protected Site openSite(NodeConfig node) throws IOException {
    CuratorFramework curator = ZooKeepers.connect(node);
    ZooKeepers.call(
        () -> {
          curator.blockUntilConnected();
          return curator;
        });
    ClusterStorage storage = ClusterStorage.open(node, curator);
    storage.prefer(new Destinations(new Placements(curator), new Membership(curator)));
    return new Site(storage, new SegmentFolder(node.segments(), storage.blobs()));
  }
}
