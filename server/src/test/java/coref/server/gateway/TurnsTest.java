package coref.server.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TurnsTest {
  @Test
  void aTurnIsPassedOnHoweverItsWorkEnds() throws Exception {
    Turns turns = new Turns(1);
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
