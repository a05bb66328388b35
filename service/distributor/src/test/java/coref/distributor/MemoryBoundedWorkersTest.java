package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.context.ShardOverflowException;
import coref.inference.schema.InferenceTables;
import coref.store.worker.MemoryBoundedWorkers;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four shards, whose tasks may hold 100 KB each. */
final class MemoryBoundedWorkersTest {
  private static final Channel<byte[]> FILLER = Channel.ofBytes("filler");
  private static final Stage DECODE =
      Stage.of(
          new Channels().reads(FILLER),
          (shard, exchange, counters) -> exchange.forEachKey(FILLER, (key, group) -> {}));

  @TempDir Path folder;
  private LocalTestEnvironment local;
  private Workers workers;

  @BeforeEach
  void open() throws IOException {
    local = new LocalTestEnvironment(folder, 4);
    workers =
        new MemoryBoundedWorkers(local.workers.begin(local.storage.pointer().latest(), 0), 100_000);
  }

  @AfterEach
  void close() {
    local.close();
  }

  /** Each shard sends so many KB, to so many keys of itself or of the first shard. */
  private static Stage send(int kilobytes, int keys, boolean toFirst) {
    return Stage.of(
        new Channels().discards(FILLER).sends(FILLER),
        (shard, exchange, counters) -> {
          long first = shard.sharding().firstKey(toFirst ? 0 : shard.index());
          for (int i = 0; i < kilobytes; i++) {
            exchange.send(FILLER, first + i % keys, new byte[1000]);
          }
        });
  }

  private static Stage write(int kilobytes) {
    return (shard, exchange, counters) -> {
      for (int i = 0; i < kilobytes; i++) {
        shard.put(
            InferenceTables.CHANGES, shard.sharding().firstKey(shard.index()) + i, new byte[1000]);
      }
    };
  }

  private void requireOverflow(Stage stage) {
    assertThatThrownBy(() -> workers.run(stage)).isInstanceOf(ShardOverflowException.class);
  }

  @Test
  void aStageThatWouldSendWithoutEndIsStopped() {
    requireOverflow(send(Integer.MAX_VALUE, 100, false));
  }

  @Test
  void aShardThatWouldBeSentTooMuchIsNoticedBeforeItFetchesAny() {
    assertThat(workers.run(send(30, 100, false)).sums()).isEmpty();
    requireOverflow(send(30, 100, true));
  }

  @Test
  void theMessagesOfOneKeyCountAsUnpacked() {
    workers.run(send(30, 100, false));
    workers.run(DECODE);
    workers.run(send(30, 1, false));
    requireOverflow(DECODE);
  }

  @Test
  void theWritesOfEarlierStagesCount() {
    workers.run(write(60));
    requireOverflow(write(60));
  }
}
