package coref.distributor.disk;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Sharding;
import coref.inference.schema.ResolutionState;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReferencedBlobsTest {
  @Test
  void aFileThatBothHalvesOfAShardNameCountsForTheKeysOfBoth() {
    Sharding halves = new Sharding(2);
    Segment whole = new Segment(TableFamily.RECORD, 1, 1, 0, 0, Long.MAX_VALUE);
    List<List<Segment>> stacks =
        List.of(
            List.of(whole.forKeys(0, halves.lastKey(0))),
            List.of(whole.forKeys(halves.firstKey(1), Long.MAX_VALUE)));

    ReferencedBlobs blobs = new ReferencedBlobs();
    blobs.add(new Manifest(2, 0, Cut.EMPTY, ResolutionState.EMPTY, stacks, EpochReport.NONE));

    assertThat(blobs.segments()).containsExactly(whole);
  }
}
