package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.Settings;
import coref.inference.schema.Resolution;
import coref.inference.schema.Resolution.Fitted;
import coref.store.log.Batch;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import java.time.Duration;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BurstsTest {
  private static final Duration WINDOW = Duration.ofMillis(1);

  /** Between one cut and the next, so many mentions arrive. */
  private record GrowingLog(PrimitiveIterator.OfLong arrivals) implements IngestLog {
    @Override
    public Cut cut(Cut previous) {
      return cutAt(previous.of(0).mentions() + arrivals.nextLong());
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
  void aBurstIsTakenWholeAlthoughItsLastRequestLags() throws Exception {
    Bursts bursts = over(LongStream.of(20_000, 30_000, 0, 0, 0, 6_000, 10, 0, 0, 0, 7));
    assertThat(taken(bursts, 0)).isEqualTo(56_010);
  }

  @Test
  void aSteadyFeedWaitsOnlyBeforeItsFirstEpoch() throws Exception {
    Bursts bursts = over(LongStream.generate(() -> 300));
    assertThat(taken(bursts, 300)).isEqualTo(900);
    bursts.published(WINDOW.multipliedBy(20));
    assertThat(taken(bursts, 6_000)).isEqualTo(6_000);
  }

  @Test
  void aSteadyFeedStopsWaitingSoonAfterABurst() throws Exception {
    Bursts bursts = over(LongStream.generate(() -> 300));
    taken(bursts, 50_000);
    bursts.published(WINDOW.multipliedBy(20));
    taken(bursts, 6_000);
    bursts.published(WINDOW.multipliedBy(20));
    assertThat(taken(bursts, 6_000)).isEqualTo(6_000);
  }

  @Test
  void aBurstThatBeganDuringAnEpochIsWaitedFor() throws Exception {
    Bursts bursts = over(LongStream.of(0, 0, 9_000, 0, 0, 0, 0));
    taken(bursts, 1);
    bursts.published(WINDOW.multipliedBy(20));
    assertThat(taken(bursts, 20_000)).isEqualTo(29_000);
  }

  @Test
  void aBurstWithoutEndDoesNotStopTheEpochs() throws Exception {
    assertThat(taken(over(LongStream.generate(() -> 5_000)), 0))
        .isEqualTo(5_000L * Bursts.MOST_WINDOWS);
  }

  @Test
  void aFloodIsWaitedForLongerButNotForEver() throws Exception {
    assertThat(taken(over(LongStream.generate(() -> 20_000)), 0))
        .isEqualTo(20_000L * (Bursts.MOST_WINDOWS + Bursts.FLOODED_WINDOWS));
  }

  @Test
  void aBurstIsCutOnceItFillsAnEpoch() throws Exception {
    IngestLog log = new GrowingLog(LongStream.generate(() -> 20_000).iterator());
    Bursts bursts = new Bursts(log, WINDOW, Settings.STANDARD.withFullMentions(2000));
    assertThat(taken(bursts, 0)).isEqualTo(80_000);
    assertThat(taken(bursts, 64_000)).isEqualTo(64_000);
  }

  @Test
  void aBulkLoadIsWaitedForUntilItsFeedsSlowDown() throws Exception {
    IngestLog log = new GrowingLog(LongStream.of(90_000, 80_000, 70_000, 90_000).iterator());
    Bursts bursts = new Bursts(log, WINDOW, Settings.STANDARD.withFullMentions(2000));
    assertThat(taken(bursts, 128_000)).isEqualTo(128_000);
    assertThat(taken(bursts, 200_000)).isEqualTo(440_000);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # held, its model's size, the cut, mentions a window after it, for how many windows
          0,      0,      64000,  60000, 1,  true
          0,      0,      64000,  20000, 1,  false
          # Feeds that are too slow to fill a cut, whether they go on or not.
          0,      0,      24000,  600,   99, false
          40000,  24000,  30000,  600,   99, true
          40000,  24000,  30000,  600,   10, false
          # Feeds that are kept out, since an epoch under way counts as backlog.
          24000,  24000,  100000, 0,     0,  true
          # A load that was missed in its first cut, and one that was not.
          64000,  64000,  64000,  0,     0,  true
          64000,  768000, 64000,  60000, 99, false
          # An ordinary day, and a corpus that is too large to rescore at once.
          63000,  63000,  2000,   600,   99, false
          128000, 128000, 64000,  60000, 99, false
          """)
  void aLoadIsRecognisedWhenTheCorpusFillsAnEpochAndItsFeedsGoOn(
      long held, long madeFor, long cut, long rate, int windows, boolean load) throws Exception {
    LongStream arrivals = LongStream.range(0, 99).map(window -> window < windows ? rate : 0);
    Bursts bursts =
        new Bursts(
            new GrowingLog(arrivals.iterator()), WINDOW, Settings.STANDARD.withFullMentions(2000));
    Fitted model = held == 0 ? null : new Fitted("v", "a", held, 0, madeFor);
    Resolution before = new Resolution(1, held, 0, 0, 0, model, 0, 0, null, 0, 0, 0, 0, null);
    assertThat(bursts.expectedCorpus(Cut.EMPTY, before, cutAt(cut), 32))
        .isEqualTo(load ? 768_000 : 0);
  }

  private static Bursts over(LongStream arrivals) {
    return new Bursts(new GrowingLog(arrivals.iterator()), WINDOW, Settings.STANDARD);
  }

  private static long taken(Bursts bursts, long waiting) throws Exception {
    return bursts.awaitEnd(Cut.EMPTY, cutAt(waiting), 32).mentionsSince(Cut.EMPTY);
  }

  private static Cut cutAt(long mentions) {
    return new Cut(new TreeMap<>(Map.of(0L, new Cut.Position(mentions, mentions))));
  }
}
