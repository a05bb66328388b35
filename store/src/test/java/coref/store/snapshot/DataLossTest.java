package coref.store.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.snapshot.DataLoss.Kind;
import coref.store.snapshot.DataLoss.SalvageConsent;
import java.util.List;
import org.junit.jupiter.api.Test;

class DataLossTest {
  private static DataLoss lossOf(Kind kind, String... downNodes) {
    return new DataLoss(7, List.of(new DataLoss.LostLedger(1, kind, 0, null, List.of(downNodes))));
  }

  @Test
  void aConsentCoversOnlyTheNodesThatItNames() {
    DataLoss listed = lossOf(Kind.RECORD, "a", "b");
    SalvageConsent consent = new SalvageConsent(listed.fingerprint(), listed.awaitedNodes());
    assertThat(consent.covers(lossOf(Kind.RECORD, "a"))).isTrue();
    assertThat(consent.covers(lossOf(Kind.RECORD, "a", "b", "restarting"))).isFalse();
  }

  @Test
  void aLostArchiveNeedsASalvageAndHoldsUpNoEpoch() {
    assertThat(lossOf(Kind.AUDIT).needsSalvage()).isTrue();
    assertThat(lossOf(Kind.AUDIT).irreplaceable()).isEmpty();
  }
}
