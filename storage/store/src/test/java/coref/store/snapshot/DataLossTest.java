package coref.store.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.store.snapshot.DataLoss.Kind;
import coref.store.snapshot.DataLoss.SalvageConsent;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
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

  @Test
  void theLossOfAThousandNodesFitsInAZnode() throws IOException {
    List<String> down =
        IntStream.range(0, 1000)
            .mapToObj(it -> "node%d.rack.example.org:7600".formatted(it))
            .toList();
    DataLoss loss =
        new DataLoss(
            7,
            IntStream.range(0, 4000)
                .mapToObj(
                    id ->
                        new DataLoss.LostLedger(
                            id, DataLoss.Kind.RECORD, id, null, down.subList(0, id % 3 * 500)))
                .toList());

    assertThat(loss.toBytes().length).isLessThan(1 << 19);
    assertThat(DataLoss.fromBytes(loss.toBytes())).isEqualTo(loss);
  }

  @Test
  void aLossThatListsTheNodesForEachFileIsReadToo() throws IOException {
    String stored =
        """
        {"epoch":7,"ledgers":[{"id":1,"kind":"LOG","shard":null,"mentions":3,"downNodes":["a"]}]}""";

    assertThat(DataLoss.fromBytes(stored.getBytes(UTF_8)).awaitedNodes()).containsExactly("a");
  }
}
