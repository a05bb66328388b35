package coref.store.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.inference.schema.ResolutionState;
import coref.store.log.Cut;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ManifestTest {
  private final Manifest whole = withChecksum(1);

  private static Manifest withChecksum(int checksum) {
    Segment segment = new Segment(TableFamily.RECORD, 7, 100, checksum, 0, Long.MAX_VALUE);
    List<List<Segment>> stacks = List.of(List.of(), List.of(segment));
    return new Manifest(1, 0, Cut.EMPTY, ResolutionState.EMPTY, stacks, EpochReport.NONE);
  }

  @Test
  void anOutlineNamesTheStacksAndFetchesTheSegmentsOnlyWhenAsked() throws IOException {
    AtomicInteger fetches = new AtomicInteger();
    Manifest outline =
        Manifest.fromOutline(
            whole.toOutline(),
            () -> {
              fetches.incrementAndGet();
              return Manifest.fromBytes(whole.toBytes()).stacks();
            });

    assertThat(outline).isEqualTo(whole);
    assertThat(outline.stacks().name(0)).isEqualTo(SegmentStacks.EMPTY);
    assertThat(outline.stacks().name(1)).isEqualTo(SegmentStacks.nameOf(whole.segments().get(1)));
    assertThat(fetches).hasValue(0);

    assertThat(outline.segments()).isEqualTo(whole.segments());
    assertThat(outline.toBytes()).isEqualTo(whole.toBytes());
    assertThat(fetches).hasValue(1);
  }

  @Test
  void anOutlineRefusesOtherSegments() throws IOException {
    Manifest outline = Manifest.fromOutline(whole.toOutline(), withChecksum(2)::stacks);

    assertThatThrownBy(outline::segments).hasMessageContaining("not those that the manifest names");
  }
}
