package coref.coordination.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.DurableFiles;
import coref.common.ThreadPools;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.ClusterMembers;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one {@link ChildSpec} running for as long as it is wanted. */
public final class ChildProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ChildProcess.class);

  /** A child that keeps failing is started at most this often, to leave the core to the others. */
  private static final long START_INTERVAL_NANOS = SECONDS.toNanos(4);

  private static final long GRACE_SECONDS = 3;

  /** The exit codes after SIGKILL and SIGTERM. */
  private static final List<Integer> KILLED = List.of(137, 143);

  private static final String FOLLOWS_A_CRASH = "coref.followsACrash";

  private record Exit(int code, long nanoTime) {}

  private final NodeConfig node;
  private final ChildSpec child;
  private final Path pidFile;
  private final LongConsumer onEnded;

  /** Not the supervisor's thread, since a paused child's pipe fills. Nothing queues up for it. */
  private final Executor heartbeats =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          MINUTES,
          new SynchronousQueue<>(),
          ThreadPools.background("heartbeat"),
          new ThreadPoolExecutor.DiscardPolicy());

  private long startedNanos = System.nanoTime() - START_INTERVAL_NANOS;
  private volatile Process process;
  private volatile Exit lastExit;
  private boolean crashed;

  public ChildProcess(NodeConfig node, ChildSpec child) {
    this(node, child, pid -> {});
  }

  /**
   * @param onEnded gets the pid of each process that has ended, before the next one is started
   */
  public ChildProcess(NodeConfig node, ChildSpec child, LongConsumer onEnded) {
    this.node = node;
    this.onEnded = onEnded;
    this.child = child;
    this.pidFile = node.path("pids").resolve(child.name() + ".pid");
    killOrphan();
  }

  /** In a child: whether its last process failed by itself, and was not killed. */
  public static boolean followsACrash() {
    return Boolean.getBoolean(FOLLOWS_A_CRASH);
  }

  public String name() {
    return child.name();
  }

  public OptionalLong pid() {
    Process now = process;
    return now != null && now.isAlive() ? OptionalLong.of(now.pid()) : OptionalLong.empty();
  }

  /** The code that it last exited with, if that was noticed within this time before now. */
  public OptionalInt exitCodeWithin(Duration time) {
    Exit exit = lastExit;
    return exit != null && System.nanoTime() - exit.nanoTime <= time.toNanos()
        ? OptionalInt.of(exit.code)
        : OptionalInt.empty();
  }

  /** Starts or stops the child, if need be. */
  public void supervise(ClusterMembers members) throws InterruptedException {
    if (process != null && !process.isAlive()) {
      LOG.warn("The {} exited with code {}", name(), process.exitValue());
      lastExit = new Exit(process.exitValue(), System.nanoTime());
      crashed = !KILLED.contains(process.exitValue());
      awaitStop();
    }
    boolean wanted = child.wanted().test(members);
    if (process != null && !wanted) {
      LOG.info("This node no longer runs a {}", name());
      requestStop();
      awaitStop();
    } else if (process == null
        && wanted
        && System.nanoTime() - startedNanos >= START_INTERVAL_NANOS) {
      start();
    }
  }

  /** Tells the child that the supervisor and the disk work. It ends itself if these stop. */
  public void sendHeartbeat() {
    Process now = process;
    if (now != null) {
      heartbeats.execute(() -> writeHeartbeat(now));
    }
  }

  private static void writeHeartbeat(Process child) {
    try {
      child.getOutputStream().write(0);
      child.getOutputStream().flush();
    } catch (IOException e) {
      // It has ended, which supervise() notices.
    }
  }

  public void requestStop() {
    if (process != null) {
      process.toHandle().destroy();
    }
  }

  public void awaitStop() throws InterruptedException {
    if (process != null) {
      if (!process.waitFor(GRACE_SECONDS, SECONDS)) {
        process.destroyForcibly().waitFor();
      }
      onEnded.accept(process.pid());
    }
    process = null;
    pidFile.toFile().delete();
  }

  private void start() {
    startedNanos = System.nanoTime();
    List<String> command = new ArrayList<>(List.of(JvmOptions.java(), "-Dcoref.role=" + name()));
    command.addAll(JvmOptions.options(node, name()));
    command.add("-D" + FOLLOWS_A_CRASH + "=" + crashed);
    command.add("-Xms16m");
    command.add("-Xmx" + child.heapMb() + "m");
    command.addAll(child.jvmOptions());
    command.addAll(JvmOptions.optionsOfOperator(node, name()));
    command.addAll(List.of(ChildMain.class.getName(), child.main().getName(), node.dir()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(Path.of(node.dir()).toFile())
            .redirectErrorStream(true);
    builder.environment().put("CLASSPATH", JvmOptions.classPath());
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    try {
      node.save();
      clearScratch();
      process = builder.start();
      writeHeartbeat(process);
      LOG.info("Started the {}, pid {}", name(), process.pid());
      relayOutput(process);
      Files.createDirectories(pidFile.getParent());
      Files.writeString(pidFile, process.pid() + "\n");
    } catch (IOException e) {
      LOG.error("Starting the {}: {}", name(), e.toString());
    }
  }

  /** A child that died left the native libraries that it had unpacked. */
  private void clearScratch() {
    try {
      DurableFiles.deleteTree(JvmOptions.scratch(node, name()));
      Files.createDirectories(JvmOptions.scratch(node, name()));
    } catch (IOException e) {
      LOG.warn("Could not clear the scratch folder of the {}: {}", name(), e.toString());
    }
  }

  /** Into the supervisor's log, which is bounded, as a plain file would not be. */
  private void relayOutput(Process started) {
    Runnable relay =
        () -> {
          try (BufferedReader lines = started.inputReader(UTF_8)) {
            for (String line; (line = lines.readLine()) != null; ) {
              LOG.warn("{}: {}", name(), line);
            }
          } catch (IOException e) {
            LOG.debug("The output of the {} ended", name(), e);
          }
        };
    Thread thread = new Thread(relay, name() + "-output");
    thread.setDaemon(true);
    thread.start();
  }

  /** A child that was paused when its supervisor died could not notice, and holds its ports. */
  private void killOrphan() {
    try {
      ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
          .filter(left -> JvmOptions.runsWith(left, node.dir()))
          .ifPresent(ProcessHandle::destroyForcibly);
    } catch (IOException | NumberFormatException e) {
      LOG.debug("No {} was left", name(), e);
    }
  }
}
