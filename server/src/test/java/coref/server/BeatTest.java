package coref.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BeatTest {
  private final List<Runnable> rests = new ArrayList<>();

  /** Two seconds of messages, in one turn of the loop. */
  private void hear(int eachSecond, boolean coresAreWanted) {
    Beat beat = new Beat(rests::add, () -> coresAreWanted);
    long start = System.nanoTime();
    for (long message = 0; message < 2L * eachSecond; message++) {
      beat.heard(start + SECONDS.toNanos(message) / eachSecond);
    }
  }

  @Test
  void aBusyLoopOnAWantedCoreRestsOnceAfterEachTurn() {
    hear(2_000, true);
    assertThat(rests).hasSize(1);
  }

  @Test
  void aFewQueriesAreNeverKeptWaiting() {
    hear(100, true);
    assertThat(rests).isEmpty();
  }

  @Test
  void aLoopWithItsCoreToItselfNeverRests() {
    hear(2_000, false);
    assertThat(rests).isEmpty();
  }
}
