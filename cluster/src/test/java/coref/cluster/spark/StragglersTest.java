package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.stage.Tally;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private static final List<String> RUNNERS = List.of("a", "a", "b", "b", "c", "c");

  private long now;
  private final Stragglers stragglers = new Stragglers(() -> now);

  @Test
  void aNodeThatIsLateStageAfterStageIsRestedAndThenTriedAgain() {
    stage(500, 500, 500, 500, 5000, 5000);
    stage(5, 5, 5, 5, 5, 5);
    stage(500, 500, 500, 500, 5000, 5000);
    assertThat(stragglers.slow()).isEmpty();
    stage(500, 500, 500, 500, 5000, 5000);
    assertThat(stragglers.slow()).containsExactly("c");

    now += Duration.ofMinutes(2).toNanos();
    assertThat(stragglers.slow()).isEmpty();
  }

  @Test
  void aHeavyShardIsNotBlamedOnItsNode() {
    for (int i = 0; i < 10; i++) {
      stage(500, 500, 500, 500, 500, 9000);
    }
    assertThat(stragglers.slow()).isEmpty();
  }

  @Test
  void aHiccupNowAndThenIsForgotten() {
    for (int i = 0; i < 10; i++) {
      stage(500, 500, 500, 500, 5000, 5000);
      stage(500, 500, 500, 500, 500, 500);
    }
    assertThat(stragglers.slow()).isEmpty();
  }

  @Test
  void aNewExecutorIsGivenTimeToWarmUpAndNoMore() {
    stragglers.started("c");
    for (int stage = 0; stage < 50; stage++) {
      assertThat(stragglers.slow()).hasSize(stage < 43 ? 0 : 1);
      stage(500, 500, 500, 500, 5000, 5000);
    }
  }

  private void stage(long... millis) {
    stragglers.observe(
        RUNNERS,
        IntStream.range(0, millis.length)
            .mapToObj(
                s -> new Outcome(s, RUNNERS.get(s), new Tally(), false, 0, millis[s] * 1_000_000))
            .toList());
  }
}
