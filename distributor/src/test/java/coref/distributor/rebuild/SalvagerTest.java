package coref.distributor.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.schema.ResolutionState;
import coref.store.compaction.LostSegment;
import coref.store.log.Cut;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class SalvagerTest {
  private static final long LOST = 7;

  private static Manifest snapshot(long epoch, long blob) {
    List<Segment> stack = List.of(new Segment(TableFamily.RECORD, blob, 1, 0, 0, Long.MAX_VALUE));
    return new Manifest(
        epoch, 0, Cut.EMPTY, ResolutionState.EMPTY, List.of(stack), EpochReport.NONE);
  }

  @Test
  void aManifestThatWasLostWithTheSegmentIsPassedOver() throws IOException {
    Manifest before = snapshot(1, LOST - 1);
    InvocationHandler secondIsLost =
        (proxy, method, arguments) -> {
          if (method.getName().equals("progress")) {
            return Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DistributorProgress.class},
                (progress, asked, none) -> EpochAttempts.NONE);
          }
          if (arguments[0].equals(2L)) {
            throw new IOException("no copy of its manifest can be read");
          }
          return Optional.of(before);
        };
    EpochPointer pointer =
        (EpochPointer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EpochPointer.class}, secondIsLost);
    DataLoss loss =
        new DataLoss(
            3, List.of(new DataLoss.LostLedger(LOST, DataLoss.Kind.RECORD, 0, null, List.of())));

    assertThat(Salvager.lostSegments(pointer, snapshot(3, LOST), loss).get(LOST))
        .isEqualTo(new LostSegment(List.of(), before.segments().get(0)));
  }
}
