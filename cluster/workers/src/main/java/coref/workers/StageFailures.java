package coref.workers;

import com.google.common.base.Throwables;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.store.BlobStore;
import coref.workers.AttemptFailedException.Reason;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Failure.Kind;
import coref.workers.protocol.Transport;
import coref.workers.protocol.View;
import coref.workers.protocol.WorkerExit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, for each failure during one stage, which nodes leave the attempt, or that it has failed.
 *
 * <ul>
 *   <li>The node that is blamed leaves. If it answers the distributor, and its accuser has been
 *       wrong about another node before, the accuser leaves instead.
 *   <li>All that do not answer their heartbeats leave with it. Each failure has all of them asked,
 *       so a silent rack costs two timeouts, and not one for each node.
 *   <li>The attempt fails if a task throws on two nodes, or if two workers die while they run the
 *       same shard. Such a shard would go on to kill all the others.
 *   <li>Once that was for lack of memory, the next attempts fail with the first worker that runs
 *       out. The shard's other holder then goes on with the bisection, while the first one
 *       restarts.
 * </ul>
 */
final class StageFailures {
  private static final Logger LOG = LoggerFactory.getLogger(StageFailures.class);
  private static final int MAX_BUGS = 2;

  /** More than a shard has holders, since the disks of both may be full. */
  private static final int MAX_INPUT_OUTPUT_FAILURES = 4;

  /** A worker that is out of memory collects garbage in silence for a while before it exits. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(250);

  private final WorkerRegistry registry;
  private final Scheduler scheduler;
  private final ShardRunners runners;
  private final String stage;
  private final long began;

  /** By shard, the node that was lost while it had the order to run it. */
  private final Map<Integer, PeerAddress> lostRunners = new HashMap<>();

  private final List<PeerAddress> blamed = new ArrayList<>();
  private CompletableFuture<Void> lastProbes = CompletableFuture.completedFuture(null);
  private int bugs;
  private int inputOutputFailures;

  StageFailures(WorkerRegistry registry, ShardRunners runners, String stage) {
    this.registry = registry;
    this.scheduler = registry.scheduler;
    this.runners = runners;
    this.stage = stage;
    began = scheduler.nanoTime();
  }

  /**
   * Returns the nodes that leave, which are never all.
   *
   * @param running whether the failed order was to run tasks, and not to join the view
   */
  Set<PeerAddress> judge(View view, Failure failure, boolean running) {
    if (failure.kind() == Kind.DEPOSED || registry.isDeposed()) {
      registry.markDeposed();
      throw new AttemptFailedException(
          stage, Reason.MACHINES, "another distributor has taken over", null);
    }
    scheduler.await(lastProbes);
    PeerAddress node = culprit(view, failure);
    LOG.warn("{} leaves in {}: {}", registry.nameOf(node), stage, failure.message());
    boolean died = running && failure.isLoss();
    switch (failure.kind()) {
      case BUG -> failIf(++bugs == MAX_BUGS, failure);
      case INPUT_OUTPUT -> failIf(++inputOutputFailures == MAX_INPUT_OUTPUT_FAILURES, failure);
      default -> {}
    }
    if (died) {
      if (registry.drops.suspectsWorkOfExhaustingMemory()) {
        failIfOutOfMemory(List.of(node));
      }
      failIfSecondRunnerDied(node);
    }
    Set<PeerAddress> leaving = new LinkedHashSet<>(List.of(node));
    runners.nodes().stream().filter(other -> !registry.isUsable(other)).forEach(leaving::add);
    if (leaving.size() == runners.nodes().size()) {
      if (failure.isLoss()) {
        failIfOutOfMemory(Stream.concat(blamed.stream(), leaving.stream()).toList());
      }
      failIf(true, failure);
    }
    if (leaving.size() > 1) {
      LOG.warn("These leave together: {}", leaving.stream().map(registry::nameOf).toList());
    }
    blamed.add(node);
    leaving.forEach(registry.drops::onDropped);
    lastProbes =
        registry.probeAll(runners.nodes().stream().filter(it -> !leaving.contains(it)).toList());
    return leaving;
  }

  private PeerAddress culprit(View view, Failure failure) {
    PeerAddress accused = view.nodes.get(failure.node());
    if (!failure.isLoss()) {
      return accused;
    }
    registry.markUnreachable(accused);
    if (failure.kind() == Kind.SILENT) {
      var unused = registry.probe(accused).thenRun(() -> onProbed(accused));
      return accused;
    }
    if (failure.reporter() == Failure.DISTRIBUTOR) {
      return accused;
    }
    PeerAddress accuser = view.nodes.get(failure.reporter());
    boolean doubted = registry.drops.hasWronglyAccusedAnother(accuser, accused);
    CompletableFuture<Boolean> answers =
        registry.probe(accused).thenApply(done -> registry.isUsable(accused));
    var unused =
        answers.thenAccept(
            wrong -> {
              if (wrong) {
                registry.drops.onWrongAccusation(accuser, accused);
              }
            });
    // Waiting would double the cost of a silent node, so an accuser is believed at first.
    return doubted && scheduler.await(answers) ? accuser : accused;
  }

  private void onProbed(PeerAddress silent) {
    if (registry.isUsable(silent)) {
      registry.drops.onFalseAlarm();
      registry.drops.forgive(silent);
    }
  }

  private void failIf(boolean tooMany, Failure failure) {
    if (tooMany) {
      throw fail(Reason.of(failure), failure.message(), failure.cause());
    }
  }

  private void failIfSecondRunnerDied(PeerAddress node) {
    for (int shard : runners.shardsOf(node).toArray()) {
      PeerAddress first = lostRunners.put(shard, node);
      if (first != null && !first.equals(node) && !answers(node)) {
        failIfOutOfMemory(List.of(node, first));
        String message =
            "the workers of %s and %s were both lost while they ran shard %d"
                .formatted(registry.nameOf(first), registry.nameOf(node), shard);
        throw fail(Reason.MACHINES, message, null);
      }
    }
  }

  private boolean answers(PeerAddress node) {
    scheduler.await(registry.probe(node));
    return registry.isUsable(node);
  }

  private void failIfOutOfMemory(List<PeerAddress> lost) {
    long asked = scheduler.nanoTime();
    List<PeerAddress> undecided = new ArrayList<>(lost);
    while (!undecided.isEmpty() && scheduler.since(asked).compareTo(EXIT_TIMEOUT) < 0) {
      for (PeerAddress node : List.copyOf(undecided)) {
        WorkerExit exit = exitOf(node);
        if (exit == WorkerExit.OUT_OF_MEMORY) {
          registry.drops.onWorkOutOfMemory();
          String message = "the worker of " + registry.nameOf(node) + " ran out of memory";
          throw fail(Reason.OUT_OF_MEMORY, message, null);
        }
        if (exit == WorkerExit.OTHER || registry.isUsable(node)) {
          undecided.remove(node);
        }
      }
      scheduler.sleep(EXIT_POLL_INTERVAL);
    }
  }

  private WorkerExit exitOf(PeerAddress worker) {
    byte[] question = WorkerExit.question(scheduler.since(began));
    return scheduler.await(
        registry
            .transport
            .call(Transport.supervisorOf(worker), RpcMethod.WORKER_EXIT, question)
            .thenApply(WorkerExit::of)
            .exceptionally(nodeIsDown -> WorkerExit.OTHER));
  }

  /**
   * The nodes were not at fault if the work was. Bad disks stay blamed, so that others get a try.
   */
  private AttemptFailedException fail(Reason reason, String message, Throwable cause) {
    boolean blobIsLost =
        cause != null
            && Throwables.getCausalChain(cause).stream()
                .anyMatch(BlobStore.UnreadableBlobException.class::isInstance);
    if (reason == Reason.BUG || reason == Reason.OUT_OF_MEMORY || blobIsLost) {
      blamed.forEach(registry.drops::forgive);
    }
    return new AttemptFailedException(stage, reason, message, cause);
  }
}
