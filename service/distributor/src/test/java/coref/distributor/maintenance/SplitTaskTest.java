package coref.distributor.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Sharding;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.store.local.LocalStorage;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.ErasureState.PurgePhase;
import coref.store.snapshot.ErasureState.PurgeProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SplitTaskTest {
  private static final int SHARDS = 4;
  private static final int MIN_MENTIONS = 100;

  @TempDir Path folder;
  private LocalStorage storage;

  @BeforeEach
  void open() throws IOException {
    storage = LocalStorage.open(folder, SHARDS);
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @Test
  void largeShardsAreSplitUntilEachCoreHasTwo() throws IOException {
    assertThat(isDue(snapshot(SHARDS * MIN_MENTIONS, null), 3)).isTrue();
    assertThat(isDue(snapshot(SHARDS * MIN_MENTIONS, null), 2)).isFalse();
    assertThat(isDue(snapshot(SHARDS * MIN_MENTIONS - 1, null), 1000)).isFalse();
  }

  @Test
  void aThirdSplitOfTheSameFilesHasToBeRequested() throws IOException {
    Manifest once = snapshot(1_000_000, null).split();
    assertThat(isDue(once, 1000)).isTrue();
    assertThat(isDue(once.split(), 1000)).isFalse();
    storage.pointer().requests().requestShards(8 * SHARDS);
    assertThat(isDue(once.split(), 1)).isTrue();
    assertThat(isDue(once.split().split(), 1)).isFalse();
  }

  @Test
  void aRequestWaitsForTheEndOfAReview() throws IOException {
    storage.pointer().requests().requestShards(2 * SHARDS);
    Slice half = new Slice(1, 2);
    assertThat(isDue(snapshot(1, new RefitProgress(RefitPhase.RESCORING, null, half, 0)), 1))
        .isTrue();
    assertThat(isDue(snapshot(1, new RefitProgress(RefitPhase.REVIEWING, null, half, 0)), 1))
        .isFalse();
  }

  @Test
  void aPurgeGoesOnAtTheSameKey() {
    Manifest before = snapshot(1, null);
    ErasureState purging =
        ErasureState.NONE.with(new PurgeProgress(1, 0, 0, PurgePhase.REWRITING, 3, 1), 0);
    Manifest after = before.with(before.provenance().with(purging)).split();
    assertThat(after.sharding().firstKey(after.erasures().purge().shard()))
        .isEqualTo(before.sharding().firstKey(3));
  }

  private boolean isDue(Manifest published, int cores) throws IOException {
    return new SplitTask(storage.pointer().requests(), () -> cores, MIN_MENTIONS)
        .isDue(new MaintenanceTask.Turn(published, Cut.EMPTY, false, null, true));
  }

  /** With one file for each shard. */
  private static Manifest snapshot(long mentions, RefitProgress refit) {
    Sharding sharding = new Sharding(SHARDS);
    List<List<Segment>> stacks =
        IntStream.range(0, SHARDS)
            .mapToObj(
                i ->
                    List.of(
                        new Segment(
                            TableFamily.RECORD,
                            i,
                            1000,
                            0,
                            sharding.firstKey(i),
                            sharding.lastKey(i))))
            .toList();
    ResolutionState resolution =
        new ResolutionState(1, mentions, 0, 0, 0, null, 0, 0, refit, 0, 0, 0, 0, null, 0, null, 0);
    return new Manifest(1, 0, Cut.EMPTY, resolution, stacks, EpochReport.NONE);
  }
}
