package coref.store.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WarmingTest {
  private final List<Runnable> asked = new ArrayList<>();
  private final Warming warming = new Warming(9 * Warming.BYTES_PER_MISS, () -> {}, asked::add);

  private void lookUp(int times, long nanos) {
    for (int i = 0; i < times; i++) {
      warming.lookupTook(nanos);
    }
  }

  @Test
  void onlyMissesPayForAPassAndEachPaysOnce() {
    lookUp(1000, Warming.SLOW_NANOS / 10);
    lookUp(9, Warming.SLOW_NANOS);
    assertThat(asked).isEmpty();
    lookUp(100, Warming.SLOW_NANOS);
    assertThat(asked).hasSize(1);
    asked.remove(0).run();
    lookUp(9, Warming.SLOW_NANOS);
    assertThat(asked).isEmpty();
    lookUp(1, Warming.SLOW_NANOS);
    assertThat(asked).hasSize(1);
  }
}
