package coref.distributor.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import coref.inference.context.RefitDiskSpace;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.store.RebuildReserve;
import coref.store.Redundancy;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.WriteSegmentsStage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskBudgetTest {
  private static final long ROOM = 1L << 40;

  @Test
  void fullNodesDoNotHideTheRoomOfOthersThatCanHoldAllCopies() {
    assertThat(usableBytes(0L, 0L, 900L, 1000L, 1000L, 1000L)).isEqualTo(3600);
    assertThat(usableBytes(1L, 2L, 3L, 4L, 1000L, 1000L, 1000L)).isEqualTo(3000);
    assertThat(usableBytes(0L, 0L, 1000L, 1000L)).isZero();
    assertThat(usableBytes(1000L)).isEqualTo(1000);
  }

  private static long usableBytes(Long... rooms) {
    return FreeSpaceMeasuringWorkers.usableBytes(List.of(rooms), 3);
  }

  @ParameterizedTest
  @CsvSource({"true, 5", "false, 10"})
  void aRefitWhoseFitFailsAgainAndAgainIsGivenUp(boolean ofCode, int epochs) {
    Manifest empty = Manifest.empty(1, 0);
    ResolutionState fitting =
        empty.resolution().with(null, new RefitProgress(RefitPhase.FITTING, null, null, 0));
    Manifest base = new Manifest(1, 0, empty.cut(), fitting, empty.segments(), empty.report());
    DiskBudget budget = new DiskBudget(family -> 1, true, ROOM, () -> 0);

    DiskBudget.Allowance ofRetry = null;
    for (int epoch = 0; epoch < epochs; epoch++) {
      assertThat(budget.allocate(ROOM, base, 0).refit()).isEqualTo(RefitDiskSpace.ENOUGH);
      budget.failed(base, ofCode, false);
      ofRetry = budget.allocate(ROOM, base, 0);
      budget.built(ofRetry, MergeTiming.ORDINARY, base);
    }

    assertThat(ofRetry.refit()).isEqualTo(RefitDiskSpace.NONE);
  }

  @Test
  void theMergesThatADayPutsOffAreMadeWhenTheServiceIsIdleUntilNoneIsLeft() {
    AtomicLong now = new AtomicLong();
    DiskBudget budget = new DiskBudget(family -> 1, true, ROOM, now::get);
    Manifest day = written(20 << 20, 0);
    DiskBudget.Allowance ample = budget.allocate(ROOM, day, 0);

    budget.built(ample, MergeTiming.DEFERRED, day);
    assertThat(budget.isCompactionDue(day)).as("at once").isFalse();
    budget.built(ample, MergeTiming.ORDINARY, written(1000, 0));
    for (long merged : new long[] {8 << 20, 0}) {
      now.addAndGet(DiskBudget.GC_DELAY.toNanos());
      assertThat(budget.isCompactionDue(day)).isTrue();
      budget.built(ample, MergeTiming.CATCHING_UP, written(merged, merged));
    }

    now.addAndGet(DiskBudget.GC_DELAY.toNanos());
    assertThat(budget.isCompactionDue(day)).isFalse();
  }

  @Test
  void aFeedThatNeverPausesTakesTheOwedMergesOnInOneEpochAtATime() {
    AtomicLong now = new AtomicLong();
    DiskBudget budget = new DiskBudget(family -> 1, true, ROOM, now::get);
    Manifest day = written(20 << 20, 0);
    DiskBudget.Allowance ample = budget.allocate(ROOM, day, 0);
    budget.built(ample, MergeTiming.DEFERRED, day);
    List<Long> mergedAt = new ArrayList<>();

    for (long second = 5; second <= 600; second += 5) {
      now.set(SECONDS.toNanos(second));
      if (budget.isCompactionOverdue(day)) {
        mergedAt.add(second);
        long merged = mergedAt.size() < 3 ? 8 << 20 : 0;
        budget.built(ample, MergeTiming.BESIDE_FEED, written(1000 + merged, merged));
      } else {
        budget.built(ample, MergeTiming.HURRIED, written(1000, 0));
      }
    }

    assertThat(mergedAt).containsExactly(75L, 150L, 225L);
  }

  @Test
  void daysInARowMergeTheSoonerTheFullerTheDisksAreAndUntilOtherEpochsHaveCaughtUp() {
    DiskBudget budget = new DiskBudget(family -> 1, true, ROOM, () -> 0);
    DiskBudget.Allowance filling = new DiskBudget.Allowance(RefitDiskSpace.ENOUGH, ROOM, 0.4);
    DiskBudget.Allowance ample = new DiskBudget.Allowance(RefitDiskSpace.ENOUGH, ROOM, 1);
    DiskBudget.Allowance tight = new DiskBudget.Allowance(RefitDiskSpace.ENOUGH, ROOM, 0.1);
    for (int day = 1; day <= 20; day++) {
      assertThat(budget.pacesMerges(ample)).isFalse();
      assertThat(budget.pacesMerges(tight)).as("day %d", day).isEqualTo(day > 1);
      assertThat(budget.pacesMerges(filling)).as("day %d", day).isEqualTo(day > 3);
      budget.built(filling, day > 3 ? MergeTiming.PACED : MergeTiming.DEFERRED, written(1, 0));
      budget.built(filling, MergeTiming.HURRIED, written(1, 0));
    }

    budget.built(filling, MergeTiming.BESIDE_FEED, written(8 << 20, 8 << 20));
    assertThat(budget.pacesMerges(filling)).isFalse();
    budget.built(filling, MergeTiming.DEFERRED, written(1, 0));
    assertThat(budget.pacesMerges(filling)).isTrue();
  }

  @Test
  void daysWithoutAPauseMergeAgainOnceTheyHaveReplacedTheWholeCorpus() {
    DiskBudget budget = new DiskBudget(family -> 1, true, ROOM, () -> 0);
    Manifest smallDay = written(1000, 0);
    DiskBudget.Allowance ample = budget.allocate(ROOM, smallDay, 0);
    for (int days = 0; days < 3; days++) {
      assertThat(budget.mayDeferMerges(100)).isTrue();
      budget.built(ample, MergeTiming.DEFERRED, smallDay);
      budget.addUnmergedRevisions(40);
      budget.built(ample, MergeTiming.HURRIED, written(10, 0));
    }
    assertThat(budget.mayDeferMerges(100)).isFalse();

    budget.built(ample, MergeTiming.CATCHING_UP, written(8 << 20, 8 << 20));
    assertThat(budget.mayDeferMerges(100)).as("half-way").isFalse();
    budget.built(ample, MergeTiming.CATCHING_UP, written(0, 0));
    assertThat(budget.mayDeferMerges(100)).isTrue();
  }

  @Test
  void theReserveForARebuildIsNoRoomForGarbageOrForMerges() {
    Manifest empty = Manifest.empty(1, 0);
    Segment derived = new Segment(TableFamily.DIRECTORY, 1, 1000 << 20, 0, 0, Long.MAX_VALUE);
    Manifest base = empty.withSegments(List.of(List.of(derived)));
    long reserve = RebuildReserve.onEachDisk(base, 1, 1);
    DiskBudget budget = new DiskBudget(family -> 1, true, ROOM, () -> 0);

    assertThat(budget.allocate(2 * reserve, base, 0).mergedBytes()).isEqualTo(reserve);
    DiskBudget.Allowance whileIngestIsRefused = budget.allocate(reserve, base, 0);
    assertThat(whileIngestIsRefused.freeRatio()).isLessThan(DiskBudget.CRITICAL_SPACE_RATIO);
    assertThat(whileIngestIsRefused.mergedBytes()).isEqualTo(reserve);
    assertThat(budget.allocate(reserve, base, 1).mergedBytes()).isBetween(reserve / 8, reserve / 2);
    assertThat(
            new DiskBudget(family -> 1, false, ROOM, () -> 0)
                .allocate(reserve, base, 0)
                .freeRatio())
        .isGreaterThan(1);
  }

  /** Three copies of a generation of 1,000 MiB, of which one can be lent. */
  private static final class ThreeCopies implements Redundancy {
    static final long BYTES = 1000 << 20;
    boolean isLent;

    @Override
    public int copiesOf(TableFamily family) {
      return family == TableFamily.RECORD ? 3 : 2 + spareCopies();
    }

    @Override
    public int spareCopies() {
      return isLent ? 0 : 1;
    }

    @Override
    public void borrowSpareCopies() {
      isLent = true;
    }

    static Manifest snapshot(RefitProgress refit) {
      Segment derived = new Segment(TableFamily.GENERATION_0, 1, BYTES, 0, 0, Long.MAX_VALUE);
      Manifest stored = Manifest.empty(1, 0).withSegments(List.of(List.of(derived)));
      return stored.with(stored.resolution().with(null, refit));
    }
  }

  @Test
  void ingestStopsAtTheSameSizeWhetherTheThirdCopyIsThereOrLent() {
    ThreeCopies copies = new ThreeCopies();
    Manifest base = ThreeCopies.snapshot(null);
    long beside = RebuildReserve.freeOnEachDisk(base, copies, 1);
    copies.borrowSpareCopies();

    assertThat(beside + ThreeCopies.BYTES)
        .isEqualTo(RebuildReserve.freeOnEachDisk(base, copies, 1))
        .isEqualTo(RebuildReserve.forOneCopy(base));
  }

  @Test
  void theThirdCopyIsLentOnlyToARefitThatNeedsItAndThenFits() {
    for (long room = 0; room < 6 * ThreeCopies.BYTES; room += ThreeCopies.BYTES / 4) {
      ThreeCopies copies = new ThreeCopies();
      DiskBudget budget = new DiskBudget(copies, true, ROOM, () -> 0);
      var unused = budget.allocate(room, ThreeCopies.snapshot(null), 1_000_000);
      assertThat(copies.isLent).as("without a refit").isFalse();

      Manifest fitting = ThreeCopies.snapshot(RefitProgress.FOR_PURGE);
      long atFirst = room;
      boolean mayBegin =
          catchThrowable(() -> DiskBudget.requireRoomForRefit(atFirst, fitting, copies)) == null;
      boolean fitsAtOnce = budget.allocate(room, fitting, 0).refit() == RefitDiskSpace.ENOUGH;
      long later = room + (copies.isLent ? ThreeCopies.BYTES : 0);
      boolean fitsLater = budget.allocate(later, fitting, 0).refit() == RefitDiskSpace.ENOUGH;

      assertThat(fitsLater).isEqualTo(mayBegin).isEqualTo(room >= 2 * ThreeCopies.BYTES);
      assertThat(copies.isLent).isEqualTo(fitsLater && !fitsAtOnce);
    }
  }

  private static Manifest written(long bytes, long merged) {
    Manifest empty = Manifest.empty(1, 0);
    Map<String, Long> totals = Map.of(WriteSegmentsStage.COMPACTED_BYTES, merged);
    EpochReport report = new EpochReport(0, bytes, List.of(), totals, List.of());
    return new Manifest(1, 0, empty.cut(), empty.resolution(), empty.segments(), report);
  }

  @Test
  void aNewDistributorTriesOnceForTheMergesThatAnotherPutOff() {
    AtomicLong now = new AtomicLong();
    DiskBudget budget = new DiskBudget(family -> 1, true, ROOM, now::get);
    Manifest small = written(1000, 0);
    Segment old = new Segment(TableFamily.RECORD, 1, 20 << 20, 0, 0, Long.MAX_VALUE);
    Manifest large =
        new Manifest(1, 0, small.cut(), small.resolution(), List.of(List.of(old)), small.report());
    now.addAndGet(DiskBudget.GC_DELAY.toNanos());
    assertThat(budget.isCompactionDue(small)).isFalse();
    assertThat(budget.isCompactionDue(large)).isTrue();

    budget.built(budget.allocate(ROOM, large, 0), MergeTiming.CATCHING_UP, written(0, 0));
    now.addAndGet(DiskBudget.GC_DELAY.toNanos());
    assertThat(budget.isCompactionDue(large)).isFalse();
  }
}
