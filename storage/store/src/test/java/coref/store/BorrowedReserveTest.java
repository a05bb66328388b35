package coref.store;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.schema.ResolutionState;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class BorrowedReserveTest {
  private static final Redundancy THREE = family -> 3;
  private static final long MIB = 1 << 20;

  private final AtomicLong nanos = new AtomicLong();
  private final BorrowedReserve reserve = new BorrowedReserve(nanos::get);

  @Test
  void whatAnEpochHasReplacedCountsForHalfAMinuteThoughSmallEpochsFollow() {
    reserve.note(snapshot(1, 1000, 1000));
    assertThat(borrowed(snapshot(2, 1020, 20))).as("a day that only adds").isZero();
    assertThat(borrowed(snapshot(3, 1030, 50))).isEqualTo(3 * 40 * MIB);

    nanos.set(Duration.ofSeconds(29).toNanos());
    assertThat(borrowed(snapshot(4, 1030, 0))).isEqualTo(3 * 40 * MIB);
    nanos.set(Duration.ofSeconds(30).toNanos());
    assertThat(borrowed(snapshot(4, 1030, 0))).isZero();
  }

  @Test
  void threeQuartersOfTheReserveAreNeverLent() {
    reserve.note(snapshot(1, 1000, 0));
    Manifest merged = snapshot(2, 1000, 1000);

    assertThat(borrowed(merged)).isEqualTo(RebuildReserve.onEachDisk(merged, 3, 1) / 4);
  }

  @Test
  void nothingCountsOfTheFirstSnapshotThatIsSeen() {
    assertThat(borrowed(snapshot(7, 100, 500))).isZero();
  }

  private long borrowed(Manifest newest) {
    return RebuildReserve.freeOnEachDisk(newest, THREE, 1)
        - reserve.freeOnEachDisk(newest, THREE, 1);
  }

  private static Manifest snapshot(long epoch, long storedMib, long writtenMib) {
    Segment all = new Segment(TableFamily.DIRECTORY, epoch, storedMib * MIB, 0, 0, Long.MAX_VALUE);
    EpochReport report = new EpochReport(0, writtenMib * MIB, List.of(), Map.of(), List.of());
    return new Manifest(epoch, 0, Cut.EMPTY, ResolutionState.EMPTY, List.of(List.of(all)), report);
  }
}
