package coref.store.restore;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.model.mentions.BadInputException;
import coref.store.export.SnapshotClaim;
import coref.store.snapshot.EpochNumbers;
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
}
