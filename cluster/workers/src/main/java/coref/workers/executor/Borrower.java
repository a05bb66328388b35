package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import coref.dataflow.Stage;
import coref.dataflow.TableSet;
import coref.rpc.RpcMethod;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.View;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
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

  interface ShardOpener {
    ResidentShard open(int shard, byte[] segments);
  }

  private final Peers peers;
  private final Machine machine;
  private final ShardOpener opener;
  private final RunOrder order;
  private final int number;
  private final Supplier<Stage> stage;
  private final AtomicBoolean hasForecast = new AtomicBoolean();

  /** Those that this node's own tasks have read. It asks for the writes to no others. */
  private volatile TableSet tables = TableSet.NONE;

  // Guarded by this.
  private ResidentShard running;
  private boolean stopped;

  Borrower(
      Peers peers, Machine machine, ShardOpener opener, RunOrder order, Supplier<Stage> stage) {
    this.peers = peers;
    this.machine = machine;
    this.opener = opener;
    this.order = order;
    number = order.number();
    this.stage = stage;
  }

  /**
   * @param own the outcome of this node's tasks
   */
  void start(Outcome own) {
    long nanos = own.taskNanos / Math.max(1, own.shardsRun);
    long resultBytes = (own.bytesWritten + own.bytesSent) / Math.max(1, own.shardsRun);
    if (own.failed() || nanos < MIN_TASK.toNanos() || resultBytes > Loan.maxResultBytes(machine)) {
      return;
    }
    tables = own.tablesRead;

    CompletableFuture<Void> asked = completedFuture(null);
    for (int lender : lenders()) {
      asked = asked.thenCompose(done -> borrowAll(lender, nanos));
    }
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

  private CompletableFuture<Void> borrowAll(int lender, long nanos) {
    if (isStopped()) {
      return completedFuture(null);
    }
    byte[] request =
        tables
            .writeTo(peers.view().message(0).varint(number).varint(peers.self()).varint(nanos))
            .toBytes();
    return peers
        .call(lender, RpcMethod.BORROW, request)
        .thenCompose(
            answer ->
                answer.failed() || answer.loan.length == 0
                    ? completedFuture(null)
                    : supplyAsync(() -> run(Loan.of(answer.loan)), machine.cores())
                        .thenCompose(result -> giveBack(lender, result, nanos)));
  }

  private CompletableFuture<Void> giveBack(int lender, Loan result, long nanos) {
    byte[] encoded = result.toBytes();
    byte[] message = peers.view().message(encoded.length).bytes(encoded).toBytes();
    var unused = peers.call(lender, RpcMethod.RETURN, message);
    if (result.isRefusal()) {
      stop();
    }
    return borrowAll(lender, nanos);
  }

  private Loan run(Loan task) {
    ResidentShard shard = opener.open(task.shard(), task.head());
    try {
      setRunning(shard);
      return shard.runBorrowed(task, order, stage.get(), tables, Loan.maxResultBytes(machine));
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
