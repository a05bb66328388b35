package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CutDebouncerTest {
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
    public void read(long stream, long first, long end, Consumer<LogEntry> consumer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Set<Long> streams() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void seal(Set<Long> streams) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void trim(Cut published) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void aBurstIsTakenWholeAlthoughItsLastRequestLags() throws Exception {
    CutDebouncer debouncer = over(LongStream.of(20_000, 30_000, 0, 0, 0, 6_000, 10, 0, 0, 0, 7));
    assertThat(taken(debouncer, 0)).isEqualTo(56_010);
  }

  @Test
  void aDayIsCutTentativelyAtItsFirstPausesAndThenWaitedOut() throws Exception {
    CutDebouncer debouncer =
        over(LongStream.of(40_000, 0, 5_000, 0, 5_000, 0, 5_000, 0, 0, 0, 6_000, 0, 0, 0, 0));
    Cut cut = debouncer.awaitCut(Cut.EMPTY, 1_000_000, cutAt(0), 32, true);
    for (int tried = 0; tried < CutDebouncer.MAX_TENTATIVE_CUTS; tried++) {
      assertThat(cut).isEqualTo(cutAt(40_000 + 5_000L * tried));
      assertThat(debouncer.takeTentative()).isPresent();
      cut = debouncer.awaitLaterCut(Cut.EMPTY, 1_000_000, cut, 32);
    }
    assertThat(cut).isEqualTo(cutAt(61_000));
    assertThat(debouncer.takeTentative()).isEmpty();
  }

  /** 12 nodes hold 36 million, and get 1.08 million in 8 to 30 s. */
  @ParameterizedTest
  @ValueSource(ints = {40, 50, 75, 125, 150})
  void aSlowDayIsOneEpochOfWhichLittleIsLeftToReadAtItsEnd(int windows) throws Exception {
    long day = 1_080_000;
    CutDebouncer debouncer =
        over(LongStream.iterate(0, it -> it + 1).map(it -> it < windows ? day / windows : 0));

    List<Long> cuts = cutsOfEpoch(debouncer, 36_000_000, 48);

    assertThat(cuts).hasSizeBetween(4, 6).last().isEqualTo(day);
    assertThat(cuts.get(cuts.size() - 2)).isGreaterThan(day * 3 / 4);
  }

  @Test
  void aFastFeedIsTakenForASlowDayOnlyOnce() throws Exception {
    CutDebouncer debouncer = over(LongStream.generate(() -> 4_000));
    int longest = CutDebouncer.MAX_WINDOWS + CutDebouncer.OVERLOAD_WINDOWS;

    List<Long> cuts = cutsOfEpoch(debouncer, 36_000_000, 48);
    // One more look at the log follows the reading of each part.
    assertThat(cuts).last().isEqualTo(4_000L * (longest + cuts.size() - 1));
    for (int epoch = 0; epoch < 3; epoch++) {
      debouncer.published(WINDOW.multipliedBy(20));
      assertThat(cutsOfEpoch(debouncer, 36_000_000, 48))
          .containsExactly(4_000L * CutDebouncer.MAX_WINDOWS);
    }
  }

  @Test
  void aFeedThatIsTooSlowToBecomeADayIsNotWaitedForLonger() throws Exception {
    assertThat(cutsOfEpoch(over(LongStream.generate(() -> 2_000)), 36_000_000, 48))
        .containsExactly(2_000L * CutDebouncer.MAX_WINDOWS);
  }

  @Test
  void aDayThatTurnsOutToBeginALoadBeginsItsEpochAgain() throws Exception {
    CutDebouncer debouncer =
        new CutDebouncer(
            new GrowingLog(
                LongStream.iterate(0, it -> it + 1).map(it -> it < 20 ? 1_000 : 0).iterator()),
            WINDOW,
            InferenceSettings.STANDARD.withFullMentions(25_000));

    assertThatThrownBy(() -> cutsOfEpoch(debouncer, 95_000, 4))
        .isInstanceOf(TentativeCut.BurstResumedException.class);
  }

  @Test
  void aLargeClusterWaitsForADaysFirstAndLastFewClients() throws Exception {
    long[] arrivals = {3_000, 9_000, 60_000_000, 39_000_000, 6_000, 3_000, 3_000, 3_000, 3_000, 0};
    CutDebouncer debouncer = over(LongStream.of(arrivals));

    Cut cut = debouncer.awaitCut(Cut.EMPTY, 3_000_000_000L, cutAt(0), 4000, true);

    assertThat(cut).isEqualTo(cutAt(LongStream.of(arrivals).sum()));
  }

  @Test
  void aLargeClusterDoesNotTakeItsFeedForTheEndOfADay() throws Exception {
    CutDebouncer debouncer = over(LongStream.iterate(99_000_000, day -> 3_000));
    debouncer.published(WINDOW.multipliedBy(20));

    Cut cut = debouncer.awaitCut(Cut.EMPTY, 3_000_000_000L, cutAt(2_000_000), 4000, true);

    assertThat(cut).isEqualTo(cutAt(101_003_000));
  }

  @Test
  void whereEpochsAreCheapOnlyADayThatFindsTheServiceIdleWaits() throws Exception {
    CutDebouncer debouncer =
        new CutDebouncer(
            new GrowingLog(LongStream.of(20_000, 6_000, 10).iterator()),
            Duration.ZERO,
            InferenceSettings.STANDARD);
    assertThat(taken(debouncer, 300)).isEqualTo(300);
    assertThat(taken(debouncer, 500_000)).isEqualTo(500_000);
    assertThat(taken(debouncer, 2_000)).isEqualTo(28_010);
    debouncer.published(Duration.ofSeconds(1));
    assertThat(taken(debouncer, 2_000)).isEqualTo(2_000);
  }

  @Test
  void aSteadyFeedWaitsOnlyBeforeItsFirstEpoch() throws Exception {
    CutDebouncer debouncer = over(LongStream.generate(() -> 300));
    assertThat(taken(debouncer, 300)).isEqualTo(900);
    debouncer.published(WINDOW.multipliedBy(20));
    assertThat(taken(debouncer, 6_000)).isEqualTo(6_000);
  }

  @Test
  void anUnevenFeedThatFindsALargeClusterIdleIsNotWaitedOut() throws Exception {
    CutDebouncer debouncer = over(LongStream.iterate(600, last -> 600 - last));

    Cut cut = debouncer.awaitCut(Cut.EMPTY, 500_000_000, cutAt(200), 640, true);

    assertThat(cut).isEqualTo(cutAt(2_000));
  }

  @Test
  void aFeedDoesNotWaitAfterAnEpochThatWasShorterThanAWindow() throws Exception {
    CutDebouncer debouncer = over(LongStream.generate(() -> 300));
    taken(debouncer, 300);
    debouncer.published(WINDOW.dividedBy(2));
    assertThat(taken(debouncer, 200)).isEqualTo(200);
  }

  @Test
  void aFewMentionsThatFindTheServiceIdleDoNotWait() throws Exception {
    CutDebouncer debouncer = over(LongStream.generate(() -> 300));
    taken(debouncer, 50_000);
    debouncer.published(WINDOW.multipliedBy(20));
    debouncer.idle();
    assertThat(taken(debouncer, 5)).isEqualTo(5);
  }

  @Test
  void aSteadyFeedStopsWaitingSoonAfterABurst() throws Exception {
    CutDebouncer debouncer = over(LongStream.generate(() -> 300));
    taken(debouncer, 50_000);
    debouncer.published(WINDOW.multipliedBy(20));
    taken(debouncer, 6_000);
    debouncer.published(WINDOW.multipliedBy(20));
    assertThat(taken(debouncer, 6_000)).isEqualTo(6_000);
  }

  @Test
  void aBurstThatBeganDuringAnEpochIsWaitedFor() throws Exception {
    CutDebouncer debouncer = over(LongStream.of(0, 0, 9_000, 0, 0, 0, 0));
    taken(debouncer, 300);
    debouncer.published(WINDOW.multipliedBy(20));
    assertThat(taken(debouncer, 20_000)).isEqualTo(29_000);
  }

  @Test
  void aBurstWithoutEndDoesNotStopTheEpochs() throws Exception {
    assertThat(taken(over(LongStream.generate(() -> 5_000)), 0))
        .isEqualTo(5_000L * CutDebouncer.MAX_WINDOWS);
  }

  @Test
  void aFloodIsWaitedForLongerButNotForEver() throws Exception {
    assertThat(taken(over(LongStream.generate(() -> 20_000)), 0))
        .isEqualTo(20_000L * (CutDebouncer.MAX_WINDOWS + CutDebouncer.OVERLOAD_WINDOWS));
  }

  @Test
  void aBurstIsCutOnceItFillsAnEpoch() throws Exception {
    IngestLog log = new GrowingLog(LongStream.generate(() -> 20_000).iterator());
    CutDebouncer debouncer =
        new CutDebouncer(log, WINDOW, InferenceSettings.STANDARD.withFullMentions(2000));
    assertThat(taken(debouncer, 0)).isEqualTo(80_000);
    assertThat(taken(debouncer, 64_000)).isEqualTo(64_000);
  }

  @Test
  void aFullCutIsTakenAtOnceHoweverFastTheFeeds() throws Exception {
    IngestLog log = new GrowingLog(LongStream.of(90_000, 80_000, 70_000, 90_000).iterator());
    CutDebouncer debouncer =
        new CutDebouncer(log, WINDOW, InferenceSettings.STANDARD.withFullMentions(2000));
    assertThat(taken(debouncer, 128_000)).isEqualTo(128_000);
    assertThat(taken(debouncer, 200_000)).isEqualTo(200_000);
  }

  @Test
  void aFullEpochIsWaitedForTooWhileTheCorpusIsNearlyEmpty() throws Exception {
    IngestLog log = new GrowingLog(LongStream.of(90_000, 0).iterator());
    CutDebouncer debouncer =
        new CutDebouncer(log, WINDOW, InferenceSettings.STANDARD.withFullMentions(2000));
    assertThat(debouncer.awaitCut(Cut.EMPTY, 5000, cutAt(128_000), 32, true))
        .isEqualTo(cutAt(218_000));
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
    CutDebouncer debouncer =
        new CutDebouncer(
            new GrowingLog(arrivals.iterator()),
            WINDOW,
            InferenceSettings.STANDARD.withFullMentions(2000));
    ModelRef model = held == 0 ? null : new ModelRef("v", "a", held, 0, madeFor);
    ResolutionState before =
        new ResolutionState(1, held, 0, 0, 0, model, 0, 0, null, 0, 0, 0, 0, null, 0, null, 0);
    assertThat(debouncer.expectedCorpus(Cut.EMPTY, before, cutAt(cut), 32))
        .isEqualTo(load ? 768_000 : 0);
  }

  private static CutDebouncer over(LongStream arrivals) {
    return new CutDebouncer(
        new GrowingLog(arrivals.iterator()), WINDOW, InferenceSettings.STANDARD);
  }

  /** The mentions up to each cut of one epoch. */
  private static List<Long> cutsOfEpoch(CutDebouncer debouncer, long held, int shards)
      throws Exception {
    List<Long> cuts = new ArrayList<>();
    Optional<Cut> cut = Optional.of(debouncer.awaitCut(Cut.EMPTY, held, cutAt(0), shards, true));
    for (; cut.isPresent(); cut = debouncer.extend(Cut.EMPTY, held, cut.get(), shards)) {
      cuts.add(cut.get().mentionsSince(Cut.EMPTY));
    }
    return cuts;
  }

  private static long taken(CutDebouncer debouncer, long waiting) throws Exception {
    return debouncer
        .awaitCut(Cut.EMPTY, 1_000_000, cutAt(waiting), 32, false)
        .mentionsSince(Cut.EMPTY);
  }

  private static Cut cutAt(long mentions) {
    return new Cut(new TreeMap<>(Map.of(0L, new Cut.StreamPosition(mentions, mentions))));
  }
}
