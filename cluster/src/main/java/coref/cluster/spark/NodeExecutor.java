package coref.cluster.spark;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import coref.cluster.config.NodeConfig;
import coref.cluster.process.TaskWatchdog;
import coref.cluster.process.ThreadPriority;
import coref.inference.dataflow.Packet;
import coref.spark.ShardRunner;
import coref.store.DiskReserve;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** What a task finds in the executor that it runs in. */
final class NodeExecutor {
  private static volatile NodeExecutor instance;

  private final NodeConfig node;
  private final TaskEnvironment environment;
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("stall-guard").build());
  private volatile long firstAttempt;

  private NodeExecutor(NodeConfig node, TaskEnvironment environment) {
    this.node = node;
    this.environment = environment;
    timer.setRemoveOnCancelPolicy(true);
    // Now, so that it does not inherit the priority of a task.
    timer.prestartCoreThread();
  }

  static void install(NodeConfig node, TaskEnvironment environment) {
    instance = new NodeExecutor(node, environment);
  }

  static NodeExecutor ofThisProcess() {
    return instance;
  }

  String node() {
    return node.id();
  }

  /**
   * @param attempt counts the driver's attempts at epochs, from 1
   */
  ShardRunner.Result run(ShardTask task, long attempt, List<byte[]> earlier, List<Packet> received)
      throws IOException {
    if (firstAttempt == 0) {
      firstAttempt = attempt;
    } else if (attempt > firstAttempt) {
      ThreadPriority.EXECUTOR.apply();
    }
    Future<?> guard = TaskWatchdog.watchThisThread(timer);
    try {
      ShardTask.Result result =
          task.run(environment, earlier.stream().map(StageWrites::new).toList(), received);
      byte[] writes = result.writes().bytes();
      long messageBytes =
          result.packets().stream().mapToLong(packet -> packet.bytes().length).sum();
      // Spark is about to write them, and would fill the disk to its last byte.
      DiskReserve.require(Path.of(node.dir()), writes.length + messageBytes);
      return new ShardRunner.Result(writes, result.packets(), result.counters());
    } finally {
      guard.cancel(false);
    }
  }
}
