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

  private boolean isReadHere(long takes) throws Exception {
    Thread caller = Thread.currentThread();
    var reply =
        dispatcher.runInlineIfFast(
            () -> {
              millis.addAndGet(takes);
              return new byte[Thread.currentThread() == caller ? 1 : 0];
            });
    return reply.get(1, MINUTES).length == 1;
  }

  @Test
  void quickReadsNeedNoOtherThread() throws Exception {
    for (int i = 0; i < 1000; i++) {
      assertThat(isReadHere(1)).isTrue();
      millis.addAndGet(3);
    }
  }

  @Test
  void aSlowDiskHoldsTheCallerUpForAThirdOfItsTime() throws Exception {
    int here = 0;
    for (int i = 0; i < 300; i++) {
      here += isReadHere(500) ? 1 : 0;
    }
    assertThat(here).isEqualTo(100);
  }

  @Test
  void aReadThatFailsHereFailsItsFuture() {
    var reply =
        dispatcher.runInlineIfFast(
            () -> {
              throw new IOException("bad");
            });
    assertThatThrownBy(reply::join).hasRootCauseMessage("bad");
  }

  @Test
  void afterASlowReadOneThatWaitsForTheDiskHoldsUpNoOther() throws Exception {
    CompletableFuture<byte[]> disk = new CompletableFuture<>();
    try (BoundedThreadPool two = new BoundedThreadPool("two", 2)) {
      ReadDispatcher both = new ReadDispatcher(two, () -> MILLISECONDS.toNanos(millis.get()));
      both.runInlineIfFast(() -> new byte[(int) millis.addAndGet(500)]).join();
      var stuck = both.runInlineIfFast(() -> disk.get(1, MINUTES));
      assertThat(both.runInlineIfFast(() -> new byte[1]).get(1, MINUTES)).hasSize(1);
      disk.complete(new byte[2]);
      assertThat(stuck.get(1, MINUTES)).hasSize(2);
    }
  }

  @Test
  void aReadThatThePoolRefusesFails() throws Exception {
    assertThat(isReadHere(500)).isTrue();
    pool.close();
    assertThatThrownBy(() -> isReadHere(1)).hasCauseInstanceOf(RejectedExecutionException.class);
  }

  @Test
  void aReadThatHasWaitedTooLongIsRefusedAndTheNextIsDone() throws Exception {
    CompletableFuture<byte[]> disk = new CompletableFuture<>();
    var unused = pool.call(disk::get);
    assertThat(isReadHere(60_000)).isTrue();
    var stale = dispatcher.runInlineIfFast(() -> new byte[1]);
    millis.addAndGet(5000);
    var fresh = dispatcher.runInlineIfFast(() -> new byte[2]);
    disk.complete(new byte[0]);
    assertThatThrownBy(() -> stale.get(1, MINUTES)).hasCauseInstanceOf(BusyException.class);
    assertThat(fresh.get(1, MINUTES)).hasSize(2);
  }
}
