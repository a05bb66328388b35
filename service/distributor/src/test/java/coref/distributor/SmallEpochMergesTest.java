package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.Table;
import coref.inference.schema.ResolutionState;
import coref.store.compaction.CompactionLimits;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SmallEpochMergesTest {
  private static final int SHARDS = 24;
  private static final int KEYS = 4000;
  private static final int EPOCHS = 100;
  private static final Table CHURNED = new Table(63, "churned", Table.Kind.PACKED);
  private static final CompactionLimits LIMITS = new CompactionLimits(32 << 10, 64 << 10, 12, 0.3);

  private Manifest manifest = Manifest.empty(SHARDS, 0);

  @Test
  void mostSmallEpochsWaitForNoMergeOfAnyShard(@TempDir Path folder) throws IOException {
    try (LocalTestEnvironment local = new LocalTestEnvironment(folder, SHARDS)) {
      for (int day = 0; day < 3; day++) {
        epoch(local, KEYS, LIMITS.forDay());
      }
      int merging = 0;
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        merging += epoch(local, 10, LIMITS) > 0 ? 1 : 0;
      }

      assertThat(merging).isBetween(1, EPOCHS / 10);
    }
  }

  /** Replaces so many rows of each shard, and returns the bytes that merges have written. */
  private long epoch(LocalTestEnvironment local, int rows, CompactionLimits limits)
      throws IOException {
    long epoch = manifest.epoch() + 1;
    try (EpochWorkers workers = local.workers.begin(manifest, 0)) {
      workers.run(
          (shard, exchange, counters) -> {
            Random random = new Random(epoch * SHARDS + shard.index());
            for (int i = 0; i < rows; i++) {
              byte[] row = new byte[100];
              random.nextBytes(row);
              long offset = random.nextInt(KEYS) * (Long.MAX_VALUE / SHARDS / KEYS);
              shard.put(CHURNED, shard.sharding().firstKey(shard.index()) + offset, row);
            }
          });
      Counters written = workers.run(new WriteSegmentsStage(epoch, limits));
      manifest =
          new Manifest(
              epoch,
              0,
              Cut.EMPTY,
              ResolutionState.EMPTY,
              WriteSegmentsStage.stacks(written, manifest.segments()),
              EpochReport.NONE);
      return written.get(WriteSegmentsStage.COMPACTED_BYTES);
    }
  }
}
