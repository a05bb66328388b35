package coref.workers.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.rpc.RpcClient.PeerAddress;
import coref.store.worker.ShardTask;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.ParcelPacker;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.StageHistory;
import coref.workers.protocol.View;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ResidentShardTest {
  private static final Stage ANY = (shard, exchange, counters) -> {};

  private static final RunOrder FIRST =
      new RunOrder(0, StageHistory.EMPTY.followedBy(1), new BitSet(), null);

  private static final Table TABLE = new Table(1, "any", Table.Kind.SCRATCH);

  @TempDir Path folder;

  private ResidentShard shard(ResidentShard.Rows rows) {
    SpillBuffer.Budget none = new SpillBuffer.Budget(new AtomicLong(), folder);
    List<PeerAddress> nodes = List.of(new PeerAddress("a", 1));
    View view =
        new View(
            new View.Id(1, 1, 1), nodes, 1, new int[1], new int[1], 1, ExchangeSettings.STANDARD);
    ResidentShard shard =
        new ResidentShard(0, new byte[0], rows, new ParcelPacker(view, 0), none, none);
    shard.onOrder(0, FIRST.fingerprint());
    return shard;
  }

  @Test
  void theEndOfTheAttemptInterruptsItsTaskAndNoLaterOne() throws InterruptedException {
    CountDownLatch begun = new CountDownLatch(1);
    ResidentShard shard =
        shard(
            (stage, earlier, received) -> {
              begun.countDown();
              while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
              }
              throw new CancellationException();
            });
    CompletableFuture<Boolean> stillInterrupted =
        CompletableFuture.supplyAsync(
            () -> {
              assertThatThrownBy(() -> shard.run(FIRST, ANY, mail -> {}))
                  .isInstanceOf(CancellationException.class);
              return Thread.interrupted();
            });
    begun.await();
    shard.close();

    assertThat(stillInterrupted.join()).isFalse();
  }

  /** Both runs end at about the same time, on their own threads. */
  @RepeatedTest(200)
  void ofTwoRunsOfATaskOneResultIsKept() throws InterruptedException {
    Stage write = (rows, exchange, counters) -> rows.put(TABLE, 1, new byte[100]);
    ResidentShard.Rows compute =
        (stage, earlier, received) ->
            new ShardTask(stage, new Sharding(1), 0, List.of())
                .runWithoutStorage(earlier, received);
    CountDownLatch begun = new CountDownLatch(1);
    AtomicBoolean lent = new AtomicBoolean();
    ResidentShard shard =
        shard(
            (stage, earlier, received) -> {
              begun.countDown();
              while (!lent.get()) {
                Thread.yield();
              }
              return compute.run(stage, earlier, received);
            });
    CompletableFuture<Long> own =
        CompletableFuture.supplyAsync(
            () -> {
              long digest = shard.run(FIRST, write, mail -> {}).digest;
              assertThat(Thread.interrupted()).isFalse();
              return digest;
            });
    begun.await();
    ResidentShard borrowed = shard(compute);
    Loan task = shard.copyTask(0, TableSet.NONE, 1000).orElseThrow();
    Loan result = borrowed.runBorrowed(task, FIRST, write, TableSet.NONE.with(TABLE.id()), 1000);
    lent.set(true);
    LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(200_000));
    shard.storeResult(FIRST, result);

    assertThat(own.join()).isEqualTo(shard.run(FIRST, write, mail -> {}).digest).isNotZero();
    assertThat(shard.writtenBytes()).isEqualTo(borrowed.writtenBytes());
  }

  @Test
  void aTaskThatFailedIsNotRunAgainWithoutItsMail() {
    AtomicInteger runs = new AtomicInteger();
    ResidentShard shard =
        shard(
            (stage, earlier, received) -> {
              runs.incrementAndGet();
              throw new ArithmeticException();
            });
    for (int order = 0; order < 2; order++) {
      assertThatThrownBy(() -> shard.run(FIRST, ANY, mail -> {}))
          .isInstanceOf(ArithmeticException.class);
    }
    assertThat(runs).hasValue(1);
  }
}
