package coref.inference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Short random histories on few mentions. {@code -Dhistories=N} runs more of them. */
final class RandomDecisionsTest extends DecisionHistory {
  static IntStream histories() {
    return IntStream.range(0, Integer.getInteger("histories", 20));
  }

  /** Every other history has so little memory that its mentions move in steps. */
  @ParameterizedTest
  @MethodSource("histories")
  void everyEpochObeysAllThatCanBeObeyed(int history) {
    mentions.addAll(people.mentions("m", 40, 20));
    add("g", 30, "Maria Okafor", Map.of("birth_date", "1961-03-14"));
    add("h", 4, "Wei Dorsen", Map.of("birth_date", "1987-11-02"));
    epoch(false);
    if (history % 2 == 1) {
      resolver.limitTaskBytes(32 << 10);
    }
    AtomicInteger stages = new AtomicInteger();
    resolver.observe(
        stage -> assertThat(stages.incrementAndGet()).as("stages of one epoch").isLessThan(2000));
    for (int day = 0; day < 40; day++) {
      for (int left = 1 + random.nextInt(4); left > 0; left--) {
        actAtRandom();
      }
      mentions.addAll(people.mentions("day" + day + "-", random.nextInt(2), 20));
      stages.set(0);
      epoch(false);
    }
  }
}
