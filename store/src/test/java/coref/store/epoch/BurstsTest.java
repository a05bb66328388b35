package coref.store.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.Batch;
import coref.store.Cut;
import coref.store.IngestLog;
import java.time.Duration;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BurstsTest {
  /** Between one cut and the next, so many mentions arrive. */
  private record GrowingLog(PrimitiveIterator.OfLong arrivals) implements IngestLog {
    @Override
    public Cut cut(Cut previous) {
      long mentions = previous.of(0).mentions() + arrivals.nextLong();
      return new Cut(new TreeMap<>(Map.of(0L, new Cut.Position(mentions, mentions))));
    }

    @Override
    public Appender appender() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void read(long stream, long first, long end, Consumer<Batch> consumer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void trim(Cut published) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void aBurstIsTakenWhole() throws Exception {
    assertThat(takenFrom(LongStream.of(20_000, 30_000, 10, 7))).isEqualTo(50_010);
  }

  @Test
  void aSteadyFeedWaitsOneWindow() throws Exception {
    assertThat(takenFrom(LongStream.generate(() -> 500))).isEqualTo(500);
  }

  @Test
  void aBurstWithoutEndDoesNotStopTheEpochs() throws Exception {
    assertThat(takenFrom(LongStream.generate(() -> 5_000))).isEqualTo(5_000L * Bursts.MOST_WINDOWS);
  }

  private static long takenFrom(LongStream arrivals) throws Exception {
    return Bursts.awaitEnd(new GrowingLog(arrivals.iterator()), Cut.EMPTY, Duration.ofMillis(1))
        .mentionsSince(Cut.EMPTY);
  }
}
