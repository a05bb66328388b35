package coref.store.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.changelog.ChangeLogState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class BindableEpochsTest {
  @Test
  void anEpochOfAFirstLoadCanBeBoundUntilItsLogExpires() {
    ChangeLogState log = new ChangeLogState(9, 0, List.of(), 0, /* expired= */ 4, 4, Map.of());
    Manifest snapshot = Manifest.empty(1, 0).with(Provenance.NEW.with(log));

    assertThat(snapshot.knowsEntitiesOf(4)).isFalse();
    assertThat(snapshot.canBindMentionsOf(4)).isTrue();
    assertThat(snapshot.canBindMentionsOf(3)).isFalse();
  }
}
