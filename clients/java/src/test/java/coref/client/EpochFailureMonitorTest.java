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

  private void see(int minute, long epoch, boolean stalled) throws IOException {
    monitor.check(
        JsonNodeFactory.instance.objectNode().put("next", epoch).put("stalled", stalled),
        MINUTES.toNanos(minute));
  }
}
