package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import coref.dataflow.Stage;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.View;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Once a node has run its own tasks of a stage, it asks the runners of the other shards that it
 * holds for theirs, one at a time. It keeps nothing of them. Thread-safe. See {@link Lender}.
 */
final class Borrower {
  private static final Logger LOG = LoggerFactory.getLogger(Borrower.class);

  /** A shorter task is not worth two more calls. */
  private static final Duration MIN_TASK = Duration.ofMillis(20);

  private static final Duration MIN_FORECAST_TASK = Duration.ofMillis(50);

  /** A node may be starved at any moment, so in a stage of longer tasks it is asked again. */
  private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(300);

  interface ShardOpener {
    ResidentShard open(int shard, byte[] segments);
  }

  private final Peers peers;
  private final Scheduler loop;
  private final Machine machine;
  private final ShardOpener opener;
  private final RunOrder order;
  private final LoanTransfers transfers;
  private final Map<Integer, Loan> arrived = new ConcurrentHashMap<>();
  private final int number;
  private final Supplier<Stage> stage;
  private final AtomicBoolean hasForecast = new AtomicBoolean();

  /** It asks for the writes to no tables but those that this node's own tasks have read. */
  private volatile Lender.Request request;

  // Guarded by this.
  private ResidentShard running;
  private boolean stopped;

  Borrower(
      Peers peers,
      Scheduler loop,
      Machine machine,
      ShardOpener opener,
      LoanTransfers transfers,
      RunOrder order,
      Supplier<Stage> stage) {
    this.peers = peers;
    this.loop = loop;
    this.machine = machine;
    this.opener = opener;
    this.transfers = transfers;
    this.order = order;
    number = order.number();
    this.stage = stage;
  }

  /**
   * @param own the outcome of this node's tasks
   * @param cpuNanos what they have used
   */
  void start(Outcome own, long cpuNanos) {
    long nanos = own.taskNanos / Math.max(1, own.shardsRun);
    long resultBytes = (own.bytesWritten + own.bytesSent) / Math.max(1, own.shardsRun);
    if (own.failed() || nanos < MIN_TASK.toNanos() || resultBytes > Loan.maxBytes(machine)) {
      return;
    }
    request =
        new Lender.Request(
            number, peers.self(), nanos, cpuNanos / own.shardsRun, resultBytes, own.tablesRead);
    if (request.maxTaskBytes() > 0) {
      askInTurn(IntStream.of(lenders()).boxed().toList());
    }
  }

  private void askInTurn(List<Integer> lenders) {
    List<Integer> later = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> asked = completedFuture(null);
    for (int lender : lenders) {
      asked = asked.thenCompose(done -> borrowAll(lender, later));
    }
    var unused =
        asked.thenRun(
            () -> {
              if (!later.isEmpty() && request.nanos() >= MIN_FORECAST_TASK.toNanos()) {
                loop.schedule(ASK_AGAIN_AFTER, () -> askInTurn(later));
              }
            });
  }

  /**
   * Tells the lenders when to expect this node, judging by its first task. It is only a hint, so
   * nobody waits for the answers.
   */
  void forecast(long taskNanos, int tasks) {
    if (!hasForecast.getAndSet(true) && taskNanos >= MIN_FORECAST_TASK.toNanos()) {
      long nanos = taskNanos * tasks / Math.min(tasks, machine.coreCount());
      byte[] message =
          peers.view().message(0).varint(number).varint(peers.self()).varint(nanos).toBytes();
      for (int lender : lenders()) {
        var unused = peers.call(lender, RpcMethod.FORECAST, message);
      }
    }
  }

  private int[] lenders() {
    View view = peers.view();
    return IntStream.range(0, view.shards())
        .filter(shard -> view.secondHolder(shard) == peers.self())
        .map(view::runner)
        .filter(node -> node != peers.self())
        .distinct()
        .toArray();
  }

  /**
   * @param later is given the lender if that is to be asked again
   */
  private CompletableFuture<Void> borrowAll(int lender, List<Integer> later) {
    if (isStopped()) {
      return completedFuture(null);
    }
    return peers
        .call(lender, RpcMethod.BORROW, request.writeTo(peers.view().message(0)).toBytes())
        .thenCompose(
            answer -> {
              Loan task = arrived.remove(answer.lentShard);
              if (task != null) {
                return supplyAsync(() -> run(task), machine.cores())
                    .thenCompose(result -> giveBack(lender, result, later));
              }
              if (answer.mayLendLater) {
                later.add(lender);
              }
              return completedFuture(null);
            });
  }

  /** Takes a task, which is run once its lender has answered. */
  void onArrival(Loan task) {
    arrived.put(task.shard(), task);
  }

  private CompletableFuture<Void> giveBack(int lender, Loan result, List<Integer> later) {
    if (result.isRefusal()) {
      stop();
    }
    return transfers
        .send(lender, RpcMethod.RETURN, result)
        .thenCompose(sent -> borrowAll(lender, later));
  }

  private Loan run(Loan task) {
    ResidentShard shard = opener.open(task.shard(), task.head());
    try {
      setRunning(shard);
      return shard.runBorrowed(task, order, stage.get(), request.tables(), Loan.maxBytes(machine));
    } catch (RuntimeException | StackOverflowError e) {
      // If the task is at fault, it fails on its runner too, and is reported there.
      if (!isStopped()) {
        LOG.info("A borrowed task of shard {} goes back: {}", task.shard(), e.toString());
      }
      return task.refusal();
    } finally {
      shard.close();
    }
  }

  private synchronized void setRunning(ResidentShard shard) {
    if (stopped) {
      throw new CancellationException();
    }
    running = shard;
  }

  private synchronized boolean isStopped() {
    return stopped;
  }

  /** Nobody waits for a borrowed task any more. It is interrupted, as it might store blobs. */
  synchronized void stop() {
    stopped = true;
    if (running != null) {
      machine.mailThread().execute(running::close);
      running = null;
    }
  }
}
