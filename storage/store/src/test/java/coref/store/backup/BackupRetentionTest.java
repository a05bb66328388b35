package coref.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackupRetentionTest {
  private static final long STEP = Duration.ofMinutes(5).toMillis();

  @Test
  void aMonthOfBackupsKeepsItsWeekAndNeverWantsASnapshotThatItHasDropped() {
    Duration week = Duration.ofDays(7);
    BackupRetention kept = new BackupRetention(List.of(), List.of());
    for (long i = 0; i < 30 * 288; i++) {
      PointName newest = new PointName(i, 12_345 + i * STEP, i, 0);
      BackupRetention next =
          BackupRetention.of(
              Stream.concat(kept.points().stream(), Stream.of(newest)).toList(),
              epoch -> true,
              week,
              0);

      assertThat(kept.whole().containsAll(next.whole().subList(0, next.whole().size() - 1)))
          .isTrue();
      assertThat(next.whole())
          .startsWith(next.points().get(0))
          .endsWith(newest)
          .hasSizeLessThan(80);
      assertThat(newest.takenAt() - next.points().get(0).takenAt())
          .isBetween(Math.min(i * STEP, week.toMillis()), week.plusDays(1).toMillis());
      kept = next;
    }
  }

  @Test
  void aPurgeOrAPeriodOfZeroLeavesOnlyTheNewest() {
    PointName old = new PointName(1, 1000, 1, 0);
    PointName purged = new PointName(2, 2000, 2, 1);
    PointName plain = new PointName(2, 2000, 2, 0);

    assertThat(
            BackupRetention.of(List.of(old, purged), epoch -> true, Duration.ofDays(7), 1).points())
        .containsExactly(purged);
    assertThat(BackupRetention.of(List.of(old, plain), epoch -> true, Duration.ZERO, 0).points())
        .containsExactly(plain);
  }

  @Test
  void pointsFromBeforeAPurgeStayUntilTheirErasuresAreDue() {
    PointName first = new PointName(1, STEP, 1, 0);
    PointName second = new PointName(2, 2 * STEP, 2, 3);
    PointName third = new PointName(3, Duration.ofDays(3).toMillis(), 3, 5);
    List<PointName> all = List.of(first, second, third);
    Duration week = Duration.ofDays(7);

    assertThat(BackupRetention.of(all, epoch -> true, week, 0).whole()).isEqualTo(all);
    assertThat(BackupRetention.of(all, epoch -> true, week, 3).points())
        .containsExactly(second, third);
  }

  @Test
  void aSnapshotStaysWhileALaterOneThatWasGivenUpIsReachedFromIt() {
    List<PointName> all = new ArrayList<>();
    for (long i = 0; i < 5; i++) {
      all.add(new PointName(i, i * STEP, i, 0));
    }

    BackupRetention kept =
        BackupRetention.of(all, epoch -> epoch != 2, Duration.ofMillis(2 * STEP), 0);

    assertThat(kept.points()).isEqualTo(all.subList(1, 5));
    assertThat(kept.whole()).extracting(PointName::epoch).containsExactly(1L, 3L, 4L);
  }

  @Test
  void aClockThatJumpsByAYearExpiresNothingOfTheWeek() {
    for (long jump : new long[] {365, -365}) {
      long now = Duration.ofDays(1000).toMillis();
      List<PointName> all = new ArrayList<>();
      for (long i = 0; i < 4; i++) {
        all.add(new PointName(i, now + Duration.ofDays(i + (i < 3 ? 0 : jump)).toMillis(), i, 0));
      }
      assertThat(BackupRetention.of(all, epoch -> true, Duration.ofDays(7), 0).whole())
          .isEqualTo(all);
    }
  }
}
