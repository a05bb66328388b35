package coref.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import coref.common.BadInputException;
import coref.common.DeadlockCheck;
import coref.common.DurableFiles;
import coref.common.Periodic;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.config.RemovedSettings;
import coref.coordination.health.HealthCheck;
import coref.coordination.process.ChildProcess;
import coref.coordination.process.ChildSpec;
import coref.coordination.process.DiskProbe;
import coref.coordination.process.JvmOptions;
import coref.coordination.process.Watchdog;
import coref.coordination.zookeeper.ClusterDiscovery;
import coref.coordination.zookeeper.NodeRegistration;
import coref.coordination.zookeeper.NodeStatus;
import coref.coordination.zookeeper.SharedVoterStatus;
import coref.node.election.CandidateZnodes;
import coref.node.election.DistributorProcesses;
import coref.node.restart.SelfRestart;
import coref.node.voter.VoterMain;
import coref.replication.bookkeeper.bookie.BookieMain;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer.RpcHandler;
import coref.rpc.StatusClient;
import coref.rpc.StatusServer;
import coref.rpc.tls.NodeTls;
import coref.store.DiskReserve;
import coref.workers.executor.WorkerMain;
import coref.workers.protocol.WorkerExit;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.curator.utils.ThreadUtils;
import org.slf4j.LoggerFactory;

/**
 * The supervisor: it makes the node a member of the cluster, and keeps its children running.
 *
 * <p>Every process is crash-only. Stopping a node in good order only saves its peers the wait for a
 * timeout.
 *
 * <p>A node whose supervisor or disk hangs becomes a node that is down: the children get no more
 * heartbeats and end themselves, and the node stops being live. It returns once the hang ends.
 */
public final class NodeSupervisor {
  /** The name of the child that listens at {@link NodePort#SHARD_SERVER}. */
  public static final String SERVER = "server";

  private static final long SUPERVISE_INTERVAL_MILLIS = 200;

  /** A ping that is not answered takes as long again. */
  private static final Duration PING_PAUSE = Duration.ofSeconds(1);

  /** Enough for a session to move to another voter, if this node's was stopped as well. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final ClusterDiscovery discovery;
  private final NodeRegistration registration;
  private final SelfRestart restart;
  private final List<ChildProcess> children = new ArrayList<>();
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final CountDownLatch stopped = new CountDownLatch(1);
  private Future<Void> candidateGone = CompletableFuture.completedFuture(null);

  private NodeSupervisor(
      NodeConfig config, ClusterDiscovery discovery, List<ChildSpec> roles, SelfRestart restart) {
    this.restart = restart;
    this.config = config;
    this.discovery = discovery;
    this.registration = new NodeRegistration(config, discovery);
    children.add(new ChildProcess(config, VoterMain.child(config, discovery::isVoter)));
    children.add(
        new ChildProcess(config, BookieMain.child(config).onlyIf(registration::isAdmitted)));
    for (ChildSpec role : roles) {
      LongConsumer onEnded = isCandidate(role.name()) ? this::onCandidateEnded : pid -> {};
      children.add(new ChildProcess(config, role.onlyIf(registration::mayAnswer), onEnded));
    }
  }

  public static void run(NodeConfig config, Function<NodeConfig, List<ChildSpec>> roles)
      throws IOException, InterruptedException {
    run(config, Optional.empty(), roles);
  }

  /**
   * Runs a voter if need be, a bookie and the given roles, until this JVM is told to end.
   *
   * @param settingsFile where the settings came from. A second list of the voters is kept beside it
   * @param roles called once logging is set up: their classes have loggers
   */
  public static void run(
      NodeConfig config, Optional<Path> settingsFile, Function<NodeConfig, List<ChildSpec>> roles)
      throws IOException, InterruptedException {
    var unusedSecret = config.secret(); // A bad one is refused before anything is written.
    Optional<NodeTls> tls = NodeTls.check(config);
    SelfRestart restart = new SelfRestart(() -> requireStartable(config, settingsFile, roles));
    Files.createDirectories(Path.of(config.dir()));
    try (FileChannel lock = FileChannel.open(config.path("lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new BadInputException(
            "Another node is running in %s. Stop it, or give this one its own --dir."
                .formatted(config.dir()));
      }
      NodeIdentity.requireOwnFolder(config);
      JvmOptions.logLikeChild(config, "node");
      FolderFormat.claim(config, DiskReserve.headroom(Path.of(config.dir())));
      SparkLeftovers.remove(config);
      DeadlockCheck.start(Watchdog::halt);
      leadProcessGroup();
      keepFromOtherAccounts(config);
      if (!config.secret().looksRandom()) {
        LoggerFactory.getLogger(NodeSupervisor.class)
            .warn("The secret does not look random. Replace it with `openssl rand -hex 32`");
      }
      if (tls.isPresent()) {
        tls.get().save();
        warnHourlyOfExpiry(tls.get());
      }
      ClusterDiscovery discovery =
          new ClusterDiscovery(config, settingsFile.map(NodeSupervisor::secondListBeside));
      config.save();
      NodeSupervisor node = new NodeSupervisor(config, discovery, roles.apply(config), restart);
      RpcHandler calls = restart.before(StatusServer.NO_OTHER_CALLS, node.stopping::countDown);
      calls = SharedVoterStatus.of(config).before(discovery.before(node.tellOfWorkerExit(calls)));
      try (StatusServer unused =
          new StatusServer(config, NodePort.SUPERVISOR, node::status, calls)) {
        node.supervise();
      }
    }
    restart.executeIfRequested();
  }

  /** Reads the files that a start would read, which may have been edited since the last. */
  private static void requireStartable(
      NodeConfig running, Optional<Path> settingsFile, Function<NodeConfig, List<ChildSpec>> roles)
      throws IOException {
    NodeConfig next = settingsFile.isPresent() ? NodeConfig.read(settingsFile.get()) : running;
    RemovedSettings.requireNone(next.settings());
    var unused = List.of(next.secret(), NodeTls.check(next), roles.apply(next));
  }

  private static Path secondListBeside(Path settings) {
    return settings.resolveSibling(settings.getFileName() + ".voters");
  }

  private static void warnHourlyOfExpiry(NodeTls tls) {
    Runnable check =
        () ->
            tls.expiryWarning(Instant.now())
                .ifPresent(LoggerFactory.getLogger(NodeSupervisor.class)::warn);
    var unused =
        Periodic.schedule(
            Executors.newSingleThreadScheduledExecutor(
                ThreadUtils.newGenericThreadFactory("expiry")),
            Duration.ZERO,
            Duration.ofHours(1),
            check);
  }

  /** So that one signal reaches the whole node. It fails, harmlessly, if a shell saw to that. */
  private static void leadProcessGroup() {
    try {
      NativeLibrary.getInstance(Platform.C_LIBRARY_NAME)
          .getFunction("setsid")
          .invokeInt(new Object[0]);
    } catch (LinkageError e) {
      LoggerFactory.getLogger(NodeSupervisor.class)
          .warn("Cannot lead a process group: {}", e.toString());
    }
  }

  /** The children inherit the umask. The node's folder itself may be one that others need. */
  private static void keepFromOtherAccounts(NodeConfig config) throws IOException {
    for (String name : List.of("bookie", "voter", "segments", "tmp", "logs")) {
      if (Files.isDirectory(config.path(name))) {
        DurableFiles.createPrivateFolder(config.path(name));
      }
    }
    try {
      NativeLibrary.getInstance(Platform.C_LIBRARY_NAME)
          .getFunction("umask")
          .invokeInt(new Object[] {0077});
    } catch (LinkageError e) {
      DurableFiles.createPrivateFolder(Path.of(config.dir()));
    }
  }

  private void supervise() throws IOException, InterruptedException {
    LoggerFactory.getLogger(NodeSupervisor.class)
        .info("Node {} is starting at {}, in {}", config.id(), config.address(), config.dir());
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "stop"));
    try {
      registration.start();
      watch(SERVER, NodePort.SHARD_SERVER, registration::setServerDown);
      watch(WorkerMain.NAME, NodePort.WORKER, down -> {});
      Watchdog watchdog = Watchdog.start("watchdog", () -> registration.setWithdrawn(true));
      HealthCheck health = new HealthCheck(config.address(), registration);
      health.start();
      long probedNanos = System.nanoTime();
      String cluster = discovery.cluster();
      do {
        registration.requireOwnId();
        if (!cluster.equals(discovery.cluster())) {
          // Their logins were made without the cluster's id.
          cluster = discovery.cluster();
          stopChildren();
        }
        if (System.nanoTime() - probedNanos >= DiskProbe.INTERVAL.toNanos()) {
          health.timeWrite(() -> DiskProbe.write(Path.of(config.dir())));
          probedNanos = System.nanoTime();
          children.forEach(ChildProcess::sendHeartbeat);
          watchdog.reset();
          registration.setWithdrawn(false);
        }
        for (ChildProcess child : children) {
          child.supervise(registration.members());
        }
      } while (!stopping.await(SUPERVISE_INTERVAL_MILLIS, MILLISECONDS));
    } finally {
      handOver();
      registration.close();
      stopChildren();
      stopped.countDown();
    }
  }

  private Optional<ChildProcess> child(String name) {
    return children.stream().filter(child -> child.name().equals(name)).findAny();
  }

  /**
   * Pings a child, kills it if it hangs, and so has it started again.
   *
   * @param staysDown is told after each ping whether restarts do not help
   */
  private void watch(String name, NodePort port, Consumer<Boolean> staysDown) throws IOException {
    if (child(name).isEmpty()) {
      return;
    }
    StatusClient client = StatusClient.of(config);
    ServerCheck check = new ServerCheck();
    Runnable ping =
        () -> {
          if (!registration.isAdmitted()) {
            return;
          }
          OptionalLong pid = child(name).orElseThrow().pid();
          if (check.hasHung(pid, client.ping(config.address(), port))) {
            ProcessHandle.of(pid.getAsLong()).ifPresent(ProcessHandle::destroyForcibly);
            LoggerFactory.getLogger(NodeSupervisor.class)
                .warn("The {} did not answer, and was killed", name);
          }
          staysDown.accept(check.staysDown());
        };
    Periodic.start(name + "-check", PING_PAUSE, ping);
  }

  private RpcHandler tellOfWorkerExit(RpcHandler others) {
    return (call, payload) ->
        call == RpcMethod.WORKER_EXIT
            ? CompletableFuture.completedFuture(
                WorkerExit.answer(payload, child(WorkerMain.NAME).orElseThrow()::exitCodeWithin))
            : others.answer(call, payload);
  }

  private static boolean isCandidate(String child) {
    return child.equals(DistributorProcesses.CANDIDATE);
  }

  private void onCandidateEnded(long pid) {
    registration
        .curator()
        .ifPresent(curator -> candidateGone = CandidateZnodes.deleteOfEnded(curator, config, pid));
  }

  /** Takes this node out of the election, while the voter that its sessions use still runs. */
  private void handOver() throws InterruptedException {
    for (ChildProcess child : children) {
      if (isCandidate(child.name())) {
        child.requestStop();
        child.awaitStop();
      }
    }
    try {
      candidateGone.get(HANDOVER_TIMEOUT.toMillis(), MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LoggerFactory.getLogger(NodeSupervisor.class)
          .warn("ZooKeeper is out of reach, so this node's candidate leaves with its session");
    }
  }

  private void stopChildren() throws InterruptedException {
    children.forEach(ChildProcess::requestStop);
    for (ChildProcess child : children) {
      child.awaitStop();
    }
  }

  private void stop() {
    restart.cancel();
    stopping.countDown();
    try {
      stopped.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private NodeStatus status() {
    Map<String, Long> pids = new TreeMap<>();
    children.forEach(child -> child.pid().ifPresent(pid -> pids.put(child.name(), pid)));
    return new NodeStatus(
        ProcessHandle.current().pid(),
        discovery.cluster(),
        discovery.ensemble(),
        registration.joined(),
        pids);
  }
}
