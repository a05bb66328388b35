package coref.server.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class TurnsTest {
  @Test
  void workThatWaitsTooLongIsRefusedAndNeverDone() {
    Turns turns = new Turns(1, Duration.ofMillis(1));
    CompletableFuture<String> slow = new CompletableFuture<>();
    var unused = turns.take(() -> slow);
    assertThatThrownBy(turns.take(() -> fail("it was given a turn"))::join)
        .hasCauseInstanceOf(TimeoutException.class);
    slow.complete("done");
    assertThat(turns.take(() -> completedFuture("next"))).isCompletedWithValue("next");
  }

  @Test
  void aTurnIsPassedOnHoweverItsWorkEnds() throws Exception {
    Turns turns = new Turns(1, Duration.ofHours(1));
    CompletableFuture<String> slow = new CompletableFuture<>();
    CompletableFuture<String> first = turns.take(() -> slow);
    CompletableFuture<String> second =
        turns.take(
            () -> {
              throw new Problem(400, "bad");
            });
    CompletableFuture<Boolean> third = turns.take(() -> completedFuture(slow.isDone()));
    assertThat(third).isNotDone();

    slow.complete("done");
    assertThat(third.get(1, MINUTES)).isTrue();
    assertThat(first).isCompletedWithValue("done");
    assertThat(second.handle((result, failure) -> failure).join()).hasMessageContaining("bad");
    assertThat(turns.take(() -> completedFuture("again")).get(1, MINUTES)).isEqualTo("again");
  }
}
