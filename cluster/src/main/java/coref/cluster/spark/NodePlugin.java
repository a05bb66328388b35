package coref.cluster.spark;

import coref.cluster.config.NodeConfig;
import coref.cluster.placement.PlacementCache;
import coref.cluster.placement.PreferredBookies;
import coref.cluster.process.DiskProbe;
import coref.cluster.process.Watchdog;
import coref.cluster.storage.ClusterStorage;
import coref.cluster.zookeeper.MembershipCache;
import coref.cluster.zookeeper.ZooKeeperClients;
import coref.store.lsm.SegmentCache;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.curator.framework.CuratorFramework;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;

/**
 * Opens the storage of the node beside an executor, and tells the driver which node that is. From
 * then on it reports whether the executor's tasks get anywhere.
 */
public class NodePlugin implements SparkPlugin {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  /** Spark makes the plug-in by its name, so this is the only way to reach it. */
  private static volatile ExecutorRegistry registry;

  record ExecutorReady(String executor, String node, String application) implements Serializable {}

  /** The driver answers whether the executor should go on. */
  private record Activity(String executor, boolean worked) implements Serializable {}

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
        if (message instanceof Activity activity) {
          executors.onActivity(activity.executor, activity.worked);
          return !executors.isPassedOver(activity.executor);
        }
        ExecutorReady ready = (ExecutorReady) message;
        executors.onApplication(ready.application);
        executors.onExecutorReady(ready.executor, ready.node);
        return null;
      }
    };
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    TaskActivity tasks = new TaskActivity();
    return new ExecutorPlugin() {
      @Override
      public void onTaskStart() {
        tasks.onTaskStart();
      }

      @Override
      public void onTaskSucceeded() {
        tasks.onTaskEnd();
      }

      @Override
      public void onTaskFailed(TaskFailedReason reason) {
        tasks.onTaskEnd();
      }

      @Override
      public void init(PluginContext context, Map<String, String> unused) {
        String usual = context.conf().get(SparkSettings.NODE_FOLDER);
        String folder = System.getenv().getOrDefault(ExecutorJvm.NODE_VARIABLE, usual);
        try {
          NodeConfig node = NodeConfig.load(Path.of(folder));
          DiskProbe.haltIfDiskHangs(Path.of(node.dir()));
          if (SparkSettings.externalMaster(node).isEmpty()) {
            ExecutorJvm.takeOver(node);
          }
          NodeExecutor.install(node, openEnvironment(node));
          context.send(
              new ExecutorReady(context.executorID(), node.id(), context.conf().getAppId()));
          Watchdog.repeat(
              "activity",
              REPORT_INTERVAL.multipliedBy(node.timeoutFactor()),
              () -> report(context, tasks));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  private static void report(PluginContext context, TaskActivity tasks) {
    try {
      Object goOn = context.ask(new Activity(context.executorID(), tasks.hasWorked()));
      // The driver does not know of a task that is blocked, or has begun since the report.
      if (goOn.equals(false) && tasks.isIdle()) {
        Watchdog.halt("Spark gives this executor no tasks; restarting");
      }
    } catch (Exception e) {
      // Spark's own heartbeats end an executor that has lost its driver.
    }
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
