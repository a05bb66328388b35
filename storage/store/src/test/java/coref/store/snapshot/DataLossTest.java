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
  void aLostSegmentStaysListedThroughAnEpochThatDidNotReadIt() {
    Manifest empty = Manifest.empty(1, 0);
    Manifest next =
        new Manifest(8, 0, empty.cut(), empty.resolution(), empty.segments(), empty.report());
    assertThat(lossOf(Kind.RECORD).ifCurrentAt(next).needsSalvage()).isTrue();
    assertThat(lossOf(Kind.LOG).ifCurrentAt(next).needsSalvage()).isFalse();
    var salvage = new Provenance.SalvageInfo(8, 0, 0, 0, 0, 0);
    assertThat(lossOf(Kind.RECORD).ifCurrentAt(next.with(next.provenance().after(salvage))))
        .isEqualTo(DataLoss.NONE);
  }

  @Test
  void aLostArchiveNeedsASalvageAndHoldsUpNoEpoch() {
    assertThat(lossOf(Kind.AUDIT).needsSalvage()).isTrue();
    assertThat(lossOf(Kind.AUDIT).irreplaceable()).isEmpty();
  }
}
