package coref.client;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EpochFailureMonitorTest {
  private final EpochFailureMonitor monitor = new EpochFailureMonitor(null, Duration.ofMinutes(10));

  @Test
  void aWaitEndsOnceOneEpochHasStalledForAnHourWithoutABreak() throws IOException {
    see(0, 7, true);
    see(50, 7, false);
    see(120, 7, false);
    see(121, 7, true);
    see(190, 8, true);
    see(249, 8, true);
    assertThatThrownBy(() -> see(250, 8, true))
        .hasMessageContaining("Epoch 8 has made no progress for 60 minutes");
  }

  @Test
  void anAttemptThatRunsIsWaitedForWhileItsFailuresAreFewAndFarApart() throws IOException {
    for (int minute = 0; minute < 180; minute++) {
      seeFailures(minute, 58 + minute / 60, /* running= */ minute % 60 > 0);
    }
    assertThatThrownBy(() -> seeFailures(180, 61, true)).hasMessageContaining("is failing");
  }

  @Test
  void aWaitEndsIfFailuresKeepComingAlthoughAnAttemptAlwaysRuns() throws IOException {
    for (int minute = 0; minute < 10; minute++) {
      seeFailures(minute, 1 + minute, true);
    }
    assertThatThrownBy(() -> seeFailures(10, 11, true)).hasMessageContaining("is failing");
  }

  @Test
  void aWaitEndsIfNoAttemptCanBeMade() throws IOException {
    seeFailures(0, 1, false);
    seeFailures(9, 1, false);
    assertThatThrownBy(() -> seeFailures(10, 1, false)).hasMessageContaining("is failing");
  }

  private void seeFailures(int minute, int failures, boolean running) throws IOException {
    monitor.check(
        JsonNodeFactory.instance
            .objectNode()
            .put("next", 7)
            .put("failing", true)
            .put("running", running)
            .put("failures", failures),
        MINUTES.toNanos(minute));
  }

  private void see(int minute, long epoch, boolean stalled) throws IOException {
    monitor.check(
        JsonNodeFactory.instance.objectNode().put("next", epoch).put("stalled", stalled),
        MINUTES.toNanos(minute));
  }
}
