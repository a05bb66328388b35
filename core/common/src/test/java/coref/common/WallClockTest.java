package coref.common;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WallClockTest {
  private static final long RIGHT = DAYS.toMillis(20_000);
  private static final long MONTH = DAYS.toMillis(30);

  private long own = RIGHT;
  private long nanos;

  /** Each voter is right, ahead, behind or silent, and the first is this node. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void noMinorityOfWrongClocksIsEverBelieved(int voters) {
    long[] kinds = {RIGHT, RIGHT + MONTH, RIGHT - MONTH};
    for (int states = 0; states < 1 << (2 * voters); states++) {
      List<Long> read = new ArrayList<>();
      for (int voter = 0; voter < voters; voter++) {
        int kind = (states >> (2 * voter)) & 3;
        if (kind < kinds.length) {
          read.add(kinds[kind]);
        }
      }
      own = kinds[(states & 3) % kinds.length];
      WallClock clock = new WallClock(() -> own, () -> nanos);
      clock.compareWith(read, voters);

      long right = read.stream().filter(it -> it == RIGHT).count();
      if (2 * right > voters) {
        assertThat(clock.isConfirmed()).as("%s", read).isTrue();
      }
      if (2 * (read.size() - right) < voters && clock.isConfirmed()) {
        assertThat(clock.millis()).as("%s", read).isEqualTo(RIGHT);
      }
    }
  }

  @Test
  void aJumpBetweenTwoComparisonsIsIgnored() {
    WallClock clock = new WallClock(() -> own, () -> nanos);
    clock.compareWith(List.of(RIGHT, RIGHT, RIGHT), 3);
    own += MONTH;
    nanos += 5_000_000;
    assertThat(clock.millis()).isEqualTo(RIGHT + 5);
  }

  @Test
  void aProcessWithoutPeersHasOnlyItsOwn() {
    WallClock clock = new WallClock(() -> own, () -> nanos);
    assertThat(clock.isConfirmed()).isTrue();
    assertThat(clock.millis()).isEqualTo(own);
  }
}
