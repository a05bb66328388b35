package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import coref.cluster.process.ChildMain;
import coref.cluster.process.DiskProbe;
import coref.cluster.process.JvmOptions;
import coref.cluster.process.Watchdog;
import coref.store.DurableFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts Spark's worker as {@code sbin/start-worker.sh} does, with the node's settings. */
final class SparkWorkerMain {
  private static final Logger LOG = LoggerFactory.getLogger(SparkWorkerMain.class);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  /** From its start until it has registered, on a busy core. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  /** A slower one has this long from when it listens, and is given up if it never does. */
  private static final Duration REGISTER_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LISTEN_TIMEOUT = Duration.ofMinutes(5);

  private SparkWorkerMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    ProcessHandle.allProcesses()
        .filter(process -> JvmOptions.isExecutorOf(process, node))
        .forEach(ProcessHandle::destroyForcibly);
    awaitWritableFolder(node);
    // Spark insists on this folder in its home. The jars are on SPARK_DIST_CLASSPATH.
    Files.createDirectories(node.path("spark").resolve("jars"));
    ExecutorJvm.writeArgumentFile(node);
    System.getProperties().putAll(SparkSettings.forDaemon(node));
    String masters = awaitMaster(node);

    Watchdog.repeat("launch-check", POLL_INTERVAL, () -> exitUnlessExecutorCanStart(node));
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

  /** Empties Spark's folder. Until that works, the worker stays away from the master. */
  private static void awaitWritableFolder(NodeConfig node) throws InterruptedException {
    for (int attempt = 0; ; attempt++) {
      try {
        DurableFiles.deleteTree(node.path("spark"));
        Files.createDirectories(JvmOptions.executorsFolder(node));
        if (canStartExecutor(node)) {
          return;
        }
        throw new IOException("The disk is full, or cannot be written");
      } catch (IOException e) {
        if (attempt % 100 == 0) {
          LOG.warn("No executor can start in {}: {}", node.path("spark"), e.toString());
        }
        MILLISECONDS.sleep(CHECK_INTERVAL.toMillis());
      }
    }
  }

  /**
   * The master would launch hundreds each second, and remember them all. So this looks at the very
   * moment that an executor ends.
   */
  private static void exitUnlessExecutorCanStart(NodeConfig node) {
    ProcessHandle.current().children().findAny().ifPresent(executor -> executor.onExit().join());
    if (!canStartExecutor(node)) {
      Watchdog.halt("No executor can start on this node; restarting");
    }
  }

  static boolean canStartExecutor(NodeConfig node) {
    Path work = JvmOptions.executorsFolder(node);
    try {
      Files.delete(Files.createTempDirectory(work, "probe"));
      return !DiskProbe.isFull(work);
    } catch (IOException e) {
      return false;
    }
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
    Registration registration = new Registration(() -> isListening(node));
    while (!registration.isLost()) {
      try {
        MILLISECONDS.sleep(CHECK_INTERVAL.toMillis() * node.timeoutFactor() * node.timeoutFactor());
        registration.observe(
            ProcessHandle.current().children().findAny().isPresent()
                ? Optional.of("ALIVE")
                : SparkMasters.of(node).active().workerState(node.address()),
            Duration.ofNanos(System.nanoTime() - began));
      } catch (IOException e) {
        LOG.debug("There is no master to go to", e);
      } catch (InterruptedException e) {
        return;
      }
    }
    Watchdog.halt("The active master does not know this worker; restarting");
  }

  private static boolean isListening(NodeConfig node) {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(node.address().host(), node.address().port(NodePort.SPARK_WORKER)),
          (int) CHECK_INTERVAL.toMillis());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** What the active master has said of this worker so far. */
  static final class Registration {
    private final BooleanSupplier listening;

    /** The worker has, or may believe that it has. In either case it will not ask again. */
    private boolean registered;

    private int misses;

    /** The last time since its start at which it was not yet listening. */
    private Duration deaf = Duration.ZERO;

    Registration(BooleanSupplier listening) {
      this.listening = listening;
    }

    void observe(Optional<String> state, Duration sinceStart) {
      if (state.isPresent()) {
        // A master that recovers lists the worker before this one as unknown, and calls it. If this
        // one is there to take the call, it gives up registering, and the master drops the entry.
        registered = registered || !state.get().equals("UNKNOWN") || listening.getAsBoolean();
        misses = 0;
      } else if (registered || isOverdue(sinceStart)) {
        misses++;
      }
    }

    private boolean isOverdue(Duration sinceStart) {
      if (!listening.getAsBoolean()) {
        deaf = sinceStart;
        return sinceStart.compareTo(LISTEN_TIMEOUT) > 0;
      }
      return sinceStart.compareTo(START_TIMEOUT) > 0
          && sinceStart.minus(deaf).compareTo(REGISTER_TIMEOUT) > 0;
    }

    boolean isLost() {
      return misses >= 2;
    }
  }
}
