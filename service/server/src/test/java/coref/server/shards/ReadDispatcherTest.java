package coref.server.shards;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.rpc.BusyException;
import coref.server.BoundedThreadPool;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadDispatcherTest {
  private final AtomicLong millis = new AtomicLong();
  private final BoundedThreadPool pool = new BoundedThreadPool("test", 1);
  private final ReadDispatcher dispatcher =
      new ReadDispatcher(pool, () -> MILLISECONDS.toNanos(millis.get()));

  @AfterEach
  void stop() {
    pool.close();
  }

  @Test
  void aReadThatFailsFailsItsFuture() {
    var reply =
        dispatcher.run(
            () -> {
              throw new IOException("bad");
            });
    assertThatThrownBy(reply::join).hasRootCauseMessage("bad");
  }

  @Test
  void aReadThatWaitsForTheDiskHoldsUpNeitherTheCallerNorAnotherRead() throws Exception {
    CompletableFuture<byte[]> disk = new CompletableFuture<>();
    try (BoundedThreadPool two = new BoundedThreadPool("two", 2)) {
      ReadDispatcher both = new ReadDispatcher(two, () -> MILLISECONDS.toNanos(millis.get()));
      var stuck = both.run(() -> disk.get(1, MINUTES));
      assertThat(both.run(() -> new byte[1]).get(1, MINUTES)).hasSize(1);
      disk.complete(new byte[2]);
      assertThat(stuck.get(1, MINUTES)).hasSize(2);
    }
  }

  @Test
  void aReadThatThePoolRefusesFails() {
    pool.close();
    assertThatThrownBy(() -> dispatcher.run(() -> new byte[1]).join())
        .hasCauseInstanceOf(RejectedExecutionException.class);
  }

  @Test
  void aReadThatHasWaitedTooLongIsRefusedAndTheNextIsDone() throws Exception {
    CompletableFuture<byte[]> disk = new CompletableFuture<>();
    var unused = pool.call(disk::get);
    var stale = dispatcher.run(() -> new byte[1]);
    millis.addAndGet(5000);
    var fresh = dispatcher.run(() -> new byte[2]);
    disk.complete(new byte[0]);
    assertThatThrownBy(() -> stale.get(1, MINUTES)).hasCauseInstanceOf(BusyException.class);
    assertThat(fresh.get(1, MINUTES)).hasSize(2);
  }
}
