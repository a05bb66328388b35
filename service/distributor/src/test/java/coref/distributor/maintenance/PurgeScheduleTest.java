package coref.distributor.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.distributor.EpochLoop;
import coref.model.mentions.Mention;
import coref.store.local.LocalStorage;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.ErasureState.PurgePhase;
import coref.store.snapshot.ErasureState.PurgeProgress;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class PurgeScheduleTest {
  private static final long ERASED_AT = 1_800_000_000_000L;
  private static final ErasureState ERASED = ErasureState.NONE.afterEpoch(1, 1, 0, ERASED_AT);

  private final AtomicLong wall = new AtomicLong(ERASED_AT);
  private final AtomicLong nanos = new AtomicLong();
  private final PurgeSchedule schedule =
      new PurgeSchedule(Duration.ofDays(30), nanos::get, wall::get);

  @Test
  void aPurgeIsDueHalfwayToTheOldestErasuresDeadlineThoughTheWallClockHasJustJumpedAhead() {
    assertDueHalfwayAfterAJumpOf(400);
  }

  @Test
  void aPurgeIsDueHalfwayToTheOldestErasuresDeadlineThoughTheWallClockIsSetBack() {
    assertDueHalfwayAfterAJumpOf(-400);
  }

  @Test
  void aPurgeStopsYieldingToDaysWithOverAThirdOfTheDeadlineLeftByEitherClock() {
    schedule.isDue(ErasureState.NONE);
    schedule.isDue(ERASED);
    nanos.set(Duration.ofDays(18).toNanos());
    assertThat(schedule.nearsDeadline()).isFalse();

    nanos.set(Duration.ofDays(19).toNanos());
    assertThat(schedule.nearsDeadline()).isTrue();

    wall.addAndGet(Duration.ofDays(19).toMillis());
    PurgeSchedule successor = new PurgeSchedule(Duration.ofDays(30), nanos::get, wall::get);
    successor.isDue(ERASED);
    assertThat(successor.nearsDeadline()).isTrue();
  }

  private void assertDueHalfwayAfterAJumpOf(int days) {
    assertThat(schedule.isDue(ErasureState.NONE)).isFalse();
    assertThat(schedule.isDue(ERASED)).isFalse();
    nanos.addAndGet(Duration.ofDays(14).toNanos());
    wall.addAndGet(Duration.ofDays(days).toMillis());
    ErasureState two = ERASED.afterEpoch(1, 2, 0, wall.get());
    assertThat(schedule.isDue(two)).isFalse();

    nanos.addAndGet(Duration.ofDays(1).toNanos());
    wall.set(0);
    assertThat(schedule.isDue(two)).isTrue();
    assertThat(
            schedule.isDue(two.afterPurge(new PurgeProgress(2, 0, 0, PurgePhase.COPYING, 1, 9), 9)))
        .isFalse();
  }

  @Test
  void theTimeForWhichTheServiceWasDownCounts() {
    wall.addAndGet(Duration.ofDays(15).toMillis());
    assertThat(schedule.isDue(ERASED)).isTrue();
  }

  /** A known limit, which is expected to fail: it cannot be told from the test above. */
  @Test
  void aNewDistributorWhoseClockIsAheadStillBeginsAPurgeEarly() {
    wall.addAndGet(Duration.ofDays(15).toMillis());
    assertThatThrownBy(() -> assertThat(schedule.isDue(ERASED)).isFalse())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void theTimeForWhichTheMachineWasSuspendedCounts(@TempDir Path folder) throws IOException {
    Path uptime = Files.writeString(folder.resolve("uptime"), "100.25 7.00\n");
    PurgeSchedule suspended =
        new PurgeSchedule(Duration.ofDays(30), PurgeSchedule.uptimeNanos(uptime), wall::get);
    assertThat(suspended.isDue(ErasureState.NONE)).isFalse();
    assertThat(suspended.isDue(ERASED)).isFalse();
    Files.writeString(uptime, Duration.ofDays(15).plusHours(1).toSeconds() + ".25 7.00\n");
    assertThat(suspended.isDue(ERASED)).isTrue();
  }

  @Test
  void soDoesAPauseThatOnlyTheWallClockShowsOnceThatClockHasKeptToItForAnHour() {
    assertThat(schedule.isDue(ErasureState.NONE)).isFalse();
    assertThat(schedule.isDue(ERASED)).isFalse();
    wall.addAndGet(Duration.ofDays(15).toMillis());
    assertThat(schedule.isDue(ERASED)).isFalse();
    nanos.addAndGet(Duration.ofHours(1).toNanos());
    assertThat(schedule.isDue(ERASED)).isTrue();
  }

  /** A known limit, which is expected to fail: it cannot be told from such a pause. */
  @Test
  void aWallClockThatStaysAheadForAnHourStillBeginsAPurge() {
    assertThat(schedule.isDue(ErasureState.NONE)).isFalse();
    wall.addAndGet(Duration.ofDays(400).toMillis());
    assertThat(schedule.isDue(ERASED)).isFalse();
    nanos.addAndGet(Duration.ofHours(1).toNanos());
    assertThatThrownBy(() -> assertThat(schedule.isDue(ERASED)).isFalse())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aJumpOfTheWallClockThatIsPutRightBeginsNoPurge() {
    assertThat(schedule.isDue(ErasureState.NONE)).isFalse();
    for (int jump = 0; jump < 3; jump++) {
      wall.set(ERASED_AT + Duration.ofDays(400).toMillis());
      assertThat(schedule.isDue(ERASED)).isFalse();
      nanos.addAndGet(Duration.ofMinutes(59).toNanos());
      assertThat(schedule.isDue(ERASED)).isFalse();
      wall.set(ERASED_AT);
      assertThat(schedule.isDue(ERASED)).isFalse();
    }
  }

  /** The service may have been down for weeks that its clock has missed. */
  @Test
  void aNewDistributorBeginsAnInheritedPurgeWithinAnHour() {
    assertThat(schedule.isDue(ERASED)).isFalse();
    nanos.addAndGet(Duration.ofHours(1).toNanos());
    assertThat(schedule.isDue(ERASED)).isTrue();
  }

  @Test
  void aNewDistributorWhoseClockIsBeforeTheErasureBeginsAtOnce() {
    wall.addAndGet(Duration.ofDays(-20).toMillis());
    assertThat(schedule.isDue(ERASED)).isTrue();
  }

  @Test
  void aNewDistributorKeepsTheBackOff() {
    ErasureState failing = ERASED.afterEpoch(0, 1, 1, ERASED_AT).with(null, 3);
    assertThat(schedule.isDue(failing)).isFalse();
    nanos.addAndGet(Duration.ofSeconds(20).toNanos());
    assertThat(schedule.isDue(failing)).isTrue();
  }

  @Test
  void aRequestCoversOnlyTheErasuresBeforeIt() {
    assertThat(schedule.isDue(ERASED.afterEpoch(0, 1, 1, ERASED_AT))).isTrue();
    ErasureState requestedForNothing = ErasureState.NONE.afterEpoch(0, 0, 1, ERASED_AT);
    assertThat(schedule.isDue(requestedForNothing.afterEpoch(1, 1, 1, ERASED_AT))).isFalse();
  }

  @Test
  void aPurgeWithoutRoomSaysSoAndStopsNoEpochAndIsRepeated(@TempDir Path folder) throws Exception {
    AtomicLong room = new AtomicLong(1);
    try (LocalStorage storage = LocalStorage.open(folder, 1);
        SegmentCache cache =
            new SegmentCache(folder.resolve("segments"), storage.blobs(), room::get);
        ThreadPoolWorkers workers = new ThreadPoolWorkers(new TaskEnvironment(storage, cache), 2);
        EpochLoop loop =
            new EpochLoop(
                new TaskEnvironment(storage, cache),
                workers,
                candidate -> {},
                new EpochLoop.Settings(Duration.ZERO, Duration.ofMillis(10), Duration.ZERO))) {
      EpochPointer pointer = storage.pointer();
      append(storage, person("a"), person("b"), Mention.tombstone("a"));
      pointer.purges().requestPurge();
      new Thread(
              new FutureTask<>(
                  () -> {
                    loop.run();
                    return null;
                  }))
          .start();

      await(() -> String.valueOf(pointer.progress().attempts().error()).contains("A purge needs"));
      append(storage, person("c"));
      await(() -> pointer.latest().resolution().mentions() == 2);
      assertThat(pointer.purges().pending(pointer.latest().erasures()).erasures()).isOne();

      room.set(1L << 40);
      await(() -> pointer.purges().pending(pointer.latest().erasures()).erasures() == 0);
    }
  }

  private static Mention person(String id) {
    return new Mention(id, null, Mention.Type.PERSON, "Person " + id, Map.of(), null);
  }

  private static void append(LocalStorage storage, Mention... mentions) throws IOException {
    storage.log().appender().append(LogEntry.of(List.of(mentions)).get(0)).join();
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(5);
    }
  }
}
