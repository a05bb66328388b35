package coref.store.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import coref.store.export.SnapshotClaim;
import coref.store.snapshot.EpochNumbers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RestoreSubmissionTest {
  private static RestoreSubmission of(long epoch, long above) {
    return new RestoreSubmission(new SnapshotClaim(epoch, 0, 0, 0, null), 0, 1, above, List.of());
  }

  @Test
  void anExportOfAnyEpochIsTakenButNoStepToTheEndOfTheNumbers() {
    assertThatCode(() -> of(EpochNumbers.LAST - 1, 0)).doesNotThrowAnyException();
    assertThatCode(() -> of(1 << 27, (1 << 27) + 1_000)).doesNotThrowAnyException();
    assertThatThrownBy(() -> of(5, EpochNumbers.LAST - 9)).isInstanceOf(BadInputException.class);
  }

  @Test
  void aRestoreSkipsMoreEpochsTheOlderItsExportIsButNeverAllThatAreLeft() {
    Instant now = Instant.parse("2027-01-01T00:00:00Z");
    long month = Duration.ofDays(30).toSeconds();
    assertThat(floorOf(now.minusSeconds(month), now)).isGreaterThan(7 + month + EpochGap.MARGIN);
    assertThat(floorOf(now.plusSeconds(month), now)).isEqualTo(7 + EpochGap.MARGIN);
    assertThat(floorOf(Instant.EPOCH, now)).isLessThan(EpochNumbers.LAST / 2);
  }

  private static long floorOf(Instant published, Instant now) {
    SnapshotClaim claim = new SnapshotClaim(7, 0, 0, 0, null);
    return new RestoreSubmission(
            claim, 0, 1, 0, List.of(), false, false, null, published.toString(), null)
        .skippingUsedEpochs(now)
        .floor();
  }
}
