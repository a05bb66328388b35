package coref.server.gateway.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import coref.server.gateway.http.ProblemException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  /** Time passes only as a test says, in steps of a hundredth of the patience. */
  private static final class Simulation {
    private static final Duration STEP = Duration.ofMinutes(1);

    final AtomicLong steps = new AtomicLong();
    final AdmissionQueue admissionQueue =
        new AdmissionQueue(4, STEP.multipliedBy(100), () -> steps.get() * STEP.toNanos());
    final Deque<CompletableFuture<Void>> working = new ArrayDeque<>();
    final List<Long> answeredAfter = new ArrayList<>();
    int refusedAtOnce;

    /** In each step so many queries come, and one is answered. */
    void run(int duration, int arrivals) {
      answeredAfter.clear();
      refusedAtOnce = 0;
      for (int step = 0; step < duration; step++) {
        long now = steps.incrementAndGet();
        for (int i = 0; i < arrivals; i++) {
          var reply =
              admissionQueue.submit(this::work).thenRun(() -> answeredAfter.add(steps.get() - now));
          refusedAtOnce += reply.isCompletedExceptionally() ? 1 : 0;
        }
        if (!working.isEmpty()) {
          working.remove().complete(null);
        }
      }
    }

    private CompletableFuture<Void> work() {
      working.add(new CompletableFuture<>());
      return working.getLast();
    }
  }

  @Test
  void anOverloadIsRefusedAtOnceWhileTheRestAreAnsweredAndThenItIsForgotten() {
    Simulation gateway = new Simulation();
    gateway.run(1000, 2);
    gateway.run(1000, 2);
    assertThat(gateway.refusedAtOnce).isBetween(900, 1100);
    assertThat(gateway.answeredAfter).hasSize(1000).allMatch(steps -> steps < 60);

    gateway.run(100, 0);
    gateway.run(1000, 1);
    assertThat(gateway.refusedAtOnce).isZero();
    assertThat(gateway.answeredAfter).hasSize(1000).containsOnly(0L);
  }

  @Test
  void aBurstIsWaitedOut() {
    Simulation gateway = new Simulation();
    gateway.run(1, 60);
    gateway.run(60, 1);
    assertThat(gateway.refusedAtOnce).isZero();
  }

  @Test
  void aLongLineOfQuickWorkDoesNotOverflowTheStack() {
    AdmissionQueue admissionQueue = new AdmissionQueue(1, Duration.ofHours(1));
    CompletableFuture<String> last = new CompletableFuture<>();
    CompletableFuture<String> slow = last;
    var unused = admissionQueue.submit(() -> slow);
    for (int i = 0; i < 20_000; i++) {
      last = admissionQueue.submit(() -> completedFuture("quick"));
    }
    slow.complete("done");
    assertThat(last).isCompletedWithValue("quick");
  }

  @Test
  void workThatWaitsTooLongIsRefusedAndNeverDone() {
    AdmissionQueue admissionQueue = new AdmissionQueue(1, Duration.ofMillis(1));
    CompletableFuture<String> slow = new CompletableFuture<>();
    var unused = admissionQueue.submit(() -> slow);
    assertThatThrownBy(admissionQueue.submit(() -> fail("it was given a turn"))::join)
        .hasCauseInstanceOf(TimeoutException.class);
    slow.complete("done");
    assertThat(admissionQueue.submit(() -> completedFuture("next"))).isCompletedWithValue("next");
  }

  @Test
  void aTurnIsPassedOnHoweverItsWorkEnds() throws Exception {
    AdmissionQueue admissionQueue = new AdmissionQueue(1, Duration.ofHours(1));
    CompletableFuture<String> slow = new CompletableFuture<>();
    CompletableFuture<String> first = admissionQueue.submit(() -> slow);
    CompletableFuture<String> second =
        admissionQueue.submit(
            () -> {
              throw new ProblemException(400, "bad");
            });
    CompletableFuture<Boolean> third = admissionQueue.submit(() -> completedFuture(slow.isDone()));
    assertThat(third).isNotDone();

    slow.complete("done");
    assertThat(third.get(1, MINUTES)).isTrue();
    assertThat(first).isCompletedWithValue("done");
    assertThat(second.handle((result, failure) -> failure).join()).hasMessageContaining("bad");
    assertThat(admissionQueue.submit(() -> completedFuture("again")).get(1, MINUTES))
        .isEqualTo("again");
  }
}
