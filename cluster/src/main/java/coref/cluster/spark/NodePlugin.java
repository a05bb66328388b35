package coref.cluster.spark;

import coref.cluster.config.NodeConfig;
import coref.cluster.placement.PlacementCache;
import coref.cluster.placement.PreferredBookies;
import coref.cluster.storage.ClusterStorage;
import coref.cluster.zookeeper.MembershipCache;
import coref.cluster.zookeeper.ZooKeeperClients;
import coref.store.lsm.SegmentCache;
import coref.store.worker.TaskEnvironment;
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

  private record ExecutorReady(String executor, String node) implements Serializable {}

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
        ExecutorReady ready = (ExecutorReady) message;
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
          NodeExecutor.install(node, openEnvironment(node));
          context.send(new ExecutorReady(context.executorID(), node.id()));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  /** Tests have it use local files. */
  protected TaskEnvironment openEnvironment(NodeConfig node) throws IOException {
    CuratorFramework curator = ZooKeeperClients.connect(node);
    ZooKeeperClients.call(
        () -> {
          curator.blockUntilConnected();
          return curator;
        });
    ClusterStorage storage = ClusterStorage.open(node, curator);
    storage.setPreferredNodes(
        new PreferredBookies(new PlacementCache(curator), new MembershipCache(curator)));
    return new TaskEnvironment(storage, new SegmentCache(node.segments(), storage.blobs()));
  }
}
