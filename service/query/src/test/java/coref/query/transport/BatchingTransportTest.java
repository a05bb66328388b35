package coref.query.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchingTransportTest {
  private final List<CompletableFuture<byte[]>> sent = new ArrayList<>();
  private final ShardTransport batching =
      new BatchingTransport(
          (epoch, shard, request) -> {
            if (shard < 0) {
              throw new IllegalStateException("no such shard");
            }
            sent.add(new CompletableFuture<>());
            return sent.get(sent.size() - 1);
          });

  @Test
  void whatIsAskedDuringABatchLeavesTogetherAfterItUpToTheLimit() {
    List<CompletableFuture<byte[]>> replies =
        IntStream.range(0, 300).mapToObj(shard -> batching.send(1, shard, new byte[0])).toList();
    assertThat(sent).hasSize(1);

    sent.get(0).complete(new byte[0]);
    assertThat(sent).hasSize(257);

    for (int i = 1; i < 300; i++) {
      sent.get(i).complete(new byte[i]);
      assertThat(sent).hasSize(i < 256 ? 257 : 300);
      assertThat(replies.get(i).join()).hasSize(i);
    }
  }

  @Test
  void aFailureReachesItsOwnRequestAndHoldsUpNoOther() {
    CompletableFuture<byte[]> lost = batching.send(1, 0, new byte[0]);
    CompletableFuture<byte[]> refused = batching.send(1, -1, new byte[0]);
    sent.get(0).completeExceptionally(new IOException("silent"));
    CompletableFuture<byte[]> later = batching.send(1, 1, new byte[0]);
    sent.get(1).complete(new byte[3]);

    assertThat(lost).isCompletedExceptionally();
    assertThat(refused).isCompletedExceptionally();
    assertThat(later.join()).hasSize(3);
  }
}
