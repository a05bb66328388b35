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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class OlderRecordsTest {
  private static final long LOST = 7;
  private static final long NOW = 30;
  private static final long HALF = 1L << 62;

  private final Map<Long, Manifest> retained = new HashMap<>();
  private final Map<Long, Manifest> saved = new HashMap<>();
  private final Set<Long> lostManifests = new HashSet<>();
  private final Set<Long> lostBlobs = new HashSet<>();

  private static Segment file(long blob) {
    return new Segment(TableFamily.RECORD, blob, 1, 0, 0, Long.MAX_VALUE);
  }

  private static Manifest snapshot(long epoch, Segment... stack) {
    return new Manifest(
        epoch, 0, Cut.EMPTY, ResolutionState.EMPTY, List.of(List.of(stack)), EpochReport.NONE);
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private OlderRecords search() throws IOException {
    InvocationHandler pointer =
        (proxy, method, arguments) -> {
          if (method.getName().equals("progress")) {
            return proxy(DistributorProgress.class, (progress, asked, none) -> EpochAttempts.NONE);
          }
          if (lostManifests.contains((Long) arguments[0])) {
            throw new IOException("no copy of its manifest can be read");
          }
          return Optional.ofNullable(retained.get((Long) arguments[0]));
        };
    DataLoss loss =
        new DataLoss(
            NOW, List.of(new DataLoss.LostLedger(LOST, DataLoss.Kind.RECORD, 0, null, List.of())));
    OlderRecords older =
        new OlderRecords(snapshot(NOW, file(LOST)), loss, it -> !lostBlobs.contains(it.blob()));
    older.search(
        proxy(EpochPointer.class, pointer), saved.keySet(), epoch -> Optional.of(saved.get(epoch)));
    return older;
  }

  private List<Segment> before() throws IOException {
    return search().found().get(LOST).before();
  }

  @Test
  void aManifestThatWasLostWithTheSegmentIsPassedOver() throws IOException {
    lostManifests.add(29L);
    retained.put(28L, snapshot(28, file(6)));

    assertThat(search().found().get(LOST)).isEqualTo(new LostSegment(List.of(), List.of(file(6))));
  }

  @Test
  void nothingOlderThanAnIntactSnapshotIsTaken() throws IOException {
    retained.put(29L, snapshot(29, file(6)));
    saved.put(10L, snapshot(10, file(1)));

    assertThat(before()).containsExactly(file(6));
    assertThat(search().completeEpoch()).isEqualTo(29);
  }

  @Test
  void aBackupThatHasTheLostFileOrAnotherDamagedIsFilledFromAnOlderOne() throws IOException {
    saved.put(25L, snapshot(25, file(LOST)));
    saved.put(20L, snapshot(20, file(1), file(3), file(4)));
    saved.put(10L, snapshot(10, file(1), file(2)));
    lostBlobs.add(3L);

    assertThat(before()).containsExactly(file(1), file(2), file(3), file(4));
    assertThat(search().oldestEpoch()).isEqualTo(10);
  }

  @Test
  void olderFilesCountOnlyForTheDamagedKeysAndLieBeneathNewerOnes() throws IOException {
    Segment merged = file(3).forKeys(0, HALF - 1);
    Segment first = file(1).forKeys(HALF, Long.MAX_VALUE);
    Segment second = file(2).forKeys(HALF, Long.MAX_VALUE);
    retained.put(29L, snapshot(29, first, merged, second));
    saved.put(10L, snapshot(10, file(1), file(2)));
    lostBlobs.add(3L);

    assertThat(before())
        .containsExactly(
            file(1).forKeys(0, HALF - 1), file(2).forKeys(0, HALF - 1), first, merged, second);
  }

  @Test
  void withoutAnIntactSnapshotTheWholeLogIsWanted() throws IOException {
    saved.put(10L, snapshot(10, file(1)));
    lostBlobs.add(1L);

    assertThat(search().completeEpoch()).isZero();
  }
}
