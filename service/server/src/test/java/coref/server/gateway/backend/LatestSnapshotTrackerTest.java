package coref.server.gateway.backend;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.inference.schema.ResolutionState;
import coref.server.gateway.http.ProblemException;
import coref.store.log.Cut;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class LatestSnapshotTrackerTest {
  private final Semaphore readsBegun = new Semaphore(0);
  private final BlockingQueue<Long> results = new LinkedBlockingQueue<>(List.of(0L));

  /** Each read waits until the test gives it a result. */
  private final EpochPointer pointer =
      (EpochPointer)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {EpochPointer.class},
              (proxy, method, arguments) -> {
                if (method.isDefault()) {
                  return InvocationHandler.invokeDefault(proxy, method, arguments);
                }
                readsBegun.release();
                return new Manifest(
                    results.take(),
                    0,
                    Cut.EMPTY,
                    ResolutionState.EMPTY,
                    List.of(List.of()),
                    EpochReport.NONE);
              });

  @Test
  void requestsNeverJoinAReadThatIsUnderWayAndShareTheNext() throws Exception {
    try (LatestSnapshotTracker latest = new LatestSnapshotTracker(pointer, nanos -> {})) {
      readsBegun.acquire(2);
      CompletableFuture<Manifest> first = latest.get();
      CompletableFuture<Manifest> second = latest.get();
      results.addAll(List.of(1L, 2L));
      assertThat(first.get(1, MINUTES).epoch()).isEqualTo(2);
      assertThat(second.get(1, MINUTES).epoch()).isEqualTo(2);
    }
  }

  @Test
  void aWaiterIsReleasedByALaterEpochOrByItsTimeout() throws Exception {
    try (LatestSnapshotTracker latest = new LatestSnapshotTracker(pointer, nanos -> {})) {
      CompletableFuture<Void> waiter = latest.laterThan(1, Duration.ofHours(1));
      latest.expectEpoch();
      results.add(1L);
      readsBegun.acquire(3);
      assertThat(latest.laterThan(0, Duration.ofHours(1))).isDone();
      latest.laterThan(1, Duration.ofMillis(1)).get(1, MINUTES);
      assertThat(waiter).isNotDone();

      results.add(2L);
      waiter.get(1, MINUTES);
    }
  }

  @Test
  void aReadThatHangsFailsTheRequestAndGivesItNoOldEpoch() throws Exception {
    try (LatestSnapshotTracker latest = new LatestSnapshotTracker(pointer, nanos -> {})) {
      assertThatThrownBy(() -> latest.get().get(1, MINUTES))
          .hasCauseInstanceOf(ProblemException.class);
    }
  }
}
