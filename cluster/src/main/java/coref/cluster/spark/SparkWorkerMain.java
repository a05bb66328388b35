package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import coref.cluster.process.ChildMain;
import coref.cluster.process.JvmOptions;
import coref.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts Spark's worker as {@code sbin/start-worker.sh} does, with the node's settings. */
final class SparkWorkerMain {
  private static final Logger LOG = LoggerFactory.getLogger(SparkWorkerMain.class);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  /** From its start until it has registered, on a busy core. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  /** With less, an executor cannot start, and the master would try again without a pause. */
  private static final long MIN_FREE_BYTES = 16 << 20;

  private SparkWorkerMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    ProcessHandle.allProcesses()
        .filter(process -> JvmOptions.isExecutorOf(process, node))
        .forEach(ProcessHandle::destroyForcibly);
    DurableFiles.deleteTree(node.path("spark"));
    while (isDiskFull(node)) {
      MILLISECONDS.sleep(CHECK_INTERVAL.toMillis());
    }
    // Spark insists on this folder in its home. The jars are on SPARK_DIST_CLASSPATH.
    Files.createDirectories(node.path("spark").resolve("jars"));
    ExecutorJvm.writeArgumentFile(node);
    System.getProperties().putAll(SparkSettings.forDaemon(node));
    String masters = awaitMaster(node);

    Thread watchdog = new Thread(() -> exitWhenUnregistered(node), "registration-check");
    watchdog.setDaemon(true);
    watchdog.start();
    ChildMain.run(
        "org.apache.spark.deploy.worker.Worker",
        List.of(
            "--host",
            node.address().host(),
            "--port",
            SparkSettings.port(node, NodePort.SPARK_WORKER),
            "--webui-port",
            SparkSettings.port(node, NodePort.WORKER_PAGES),
            "--cores",
            String.valueOf(node.cores()),
            "--memory",
            ExecutorJvm.heapMb(node) + "m",
            "--work-dir",
            JvmOptions.executorsFolder(node).toString(),
            masters));
  }

  private static String awaitMaster(NodeConfig node) throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return SparkMasters.of(node).active().masters().url();
      } catch (IOException e) {
        if (attempt % 60 == 0) {
          LOG.warn("Still waiting. {}", e.getMessage());
        }
        MILLISECONDS.sleep(POLL_INTERVAL.toMillis() * node.timeoutFactor() * node.timeoutFactor());
      }
    }
  }

  /**
   * A worker that was out of reach when the master changed keeps calling the former one, for ten
   * minutes. Starting anew is the only way to send it to the present one. A worker with an executor
   * does not ask, so a large cluster puts no load on the master.
   */
  private static void exitWhenUnregistered(NodeConfig node) {
    long began = System.nanoTime();
    boolean registered = false;
    for (int misses = 0; misses < 2; ) {
      try {
        MILLISECONDS.sleep(CHECK_INTERVAL.toMillis() * node.timeoutFactor() * node.timeoutFactor());
        if (ProcessHandle.current().children().findAny().isPresent()
            || (!isDiskFull(node) && SparkMasters.of(node).active().hasWorker(node.address()))) {
          registered = true;
          misses = 0;
        } else if (registered || System.nanoTime() - began > START_TIMEOUT.toNanos()) {
          misses++;
        }
      } catch (IOException e) {
        LOG.debug("There is no master to go to", e);
      } catch (InterruptedException e) {
        return;
      }
    }
    LOG.warn("The active master does not know this worker, or the disk is full; restarting");
    Runtime.getRuntime().halt(1);
  }

  private static boolean isDiskFull(NodeConfig node) {
    return Path.of(node.dir()).toFile().getUsableSpace() < MIN_FREE_BYTES;
  }
}
