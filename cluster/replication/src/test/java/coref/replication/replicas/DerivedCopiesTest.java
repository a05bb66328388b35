package coref.replication.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.schema.ResolutionState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DerivedCopiesTest {
  @Test
  void aBaseCountsWithTheMentionsThatAreStillToCome() {
    assertThat(DerivedCopies.expectedBytesOf(tenThousandMentionsOf(10_000))).isEqualTo(5_000_000);
    assertThat(DerivedCopies.expectedBytesOf(tenThousandMentionsOf(80_000))).isEqualTo(40_000_000);
  }

  private static Manifest tenThousandMentionsOf(long corpus) {
    ResolutionState.ModelRef model = new ResolutionState.ModelRef("v", "1:v", corpus, 0, corpus);
    Segment file = new Segment(TableFamily.RECORD, 1, 5_000_000, 0, 0, Long.MAX_VALUE);
    return Manifest.empty(1, 0)
        .withSegments(List.of(List.of(file)))
        .with(ResolutionState.EMPTY.withMentions(10_000).withModel(model));
  }

  @Test
  void aPlanFromBeforeTheNumberCouldChangeHasThree() {
    ReplicaPlan plan = ReplicaPlan.NONE.with(DerivedCopies.TWO.writtenOnce());
    byte[] bytes = plan.toBytes();

    assertThat(ReplicaPlan.fromBytes(bytes)).isEqualTo(plan);
    assertThat(ReplicaPlan.fromBytes(Arrays.copyOf(bytes, bytes.length - 2)).derived())
        .isEqualTo(DerivedCopies.THREE);
  }
}
