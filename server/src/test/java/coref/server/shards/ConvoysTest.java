package coref.server.shards;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.server.BusyException;
import coref.server.EventLoop;
import coref.server.Pool;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConvoysTest {
  private final EventLoop loop = new EventLoop();
  private final Pool pool = new Pool("test", 2);
  private final Convoys convoys = new Convoys(loop, pool, Duration.ofHours(1));

  @AfterEach
  void stop() {
    loop.close();
    pool.close();
  }

  private List<CompletableFuture<byte[]>> together(List<Callable<byte[]>> reads) {
    return CompletableFuture.supplyAsync(() -> reads.stream().map(convoys::call).toList(), loop)
        .join();
  }

  @Test
  void eachReadHasItsOwnOutcome() throws Exception {
    var replies = together(IntStream.range(0, 100).mapToObj(ConvoysTest::failsIfOdd).toList());
    for (int i = 0; i < replies.size(); i += 2) {
      assertThat(replies.get(i).get(1, MINUTES)).hasSize(i);
      var failed = replies.get(i + 1);
      assertThatThrownBy(() -> failed.get(1, MINUTES)).hasRootCauseMessage("read " + (i + 1));
    }
  }

  private static Callable<byte[]> failsIfOdd(int number) {
    return () -> {
      if (number % 2 == 1) {
        throw new IOException("read " + number);
      }
      return new byte[number];
    };
  }

  @Test
  void aReadThatWaitsForTheDiskDoesNotHoldUpLaterOnes() throws Exception {
    CompletableFuture<byte[]> disk = new CompletableFuture<>();
    var stuck = together(List.of(disk::get)).get(0);
    assertThat(together(List.of(() -> new byte[1])).get(0).get(1, MINUTES)).hasSize(1);
    disk.complete(new byte[2]);
    assertThat(stuck.get(1, MINUTES)).hasSize(2);
  }

  @Test
  void aReadThatHasWaitedTooLongIsRefusedAndNotDone() {
    Convoys impatient = new Convoys(loop, pool, Duration.ofNanos(-1));
    assertThatThrownBy(() -> impatient.call(() -> new byte[1]).get(1, MINUTES))
        .hasCauseInstanceOf(BusyException.class);
  }

  @Test
  void readsThatThePoolRefusesFail() {
    pool.close();
    assertThatThrownBy(() -> convoys.call(() -> new byte[1]).get(1, MINUTES))
        .hasCauseInstanceOf(BusyException.class);
  }
}
