package coref.workers.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.rpc.RpcClient.PeerAddress;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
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
    View view = new View(new View.Id(1, 1, 1), nodes, 1, new int[1], 1, ExchangeSettings.STANDARD);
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
