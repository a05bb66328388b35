package coref.distributor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.InferenceSettings;
import coref.inference.pass.PassResult;
import coref.inference.pass.PassSpec;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.model.mentions.Mention;
import coref.query.index.PassPosition;
import coref.store.RebuildReserve;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.TableFamily;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import coref.store.worker.WriteSegmentsStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who makes the merges that days put off, with stages that only replace rows. */
final class OwedMergesTest {
  private static final int ROWS = 80_000;
  private static final int ROW_BYTES = 500;
  private static final long LIVE_BYTES = (long) ROWS * ROW_BYTES;
  private static final int DAY = 6000;

  private final AtomicLong clock = new AtomicLong();
  private LocalTestEnvironment local;
  private SegmentCache segments;
  private ThreadPoolWorkers workers;
  private EpochBuilder builder;
  private Manifest snapshot;
  private long freeBytes = 100 * LIVE_BYTES;

  @BeforeEach
  void load(@TempDir Path folder) throws Exception {
    local = new LocalTestEnvironment(folder, 1);
    segments = new SegmentCache(folder.resolve("own"), local.storage.blobs(), () -> freeBytes);
    TaskEnvironment environment = new TaskEnvironment(local.storage, segments);
    workers = new ThreadPoolWorkers(environment, 1);
    builder =
        new EpochBuilder(
            environment, workers, InferenceSettings.STANDARD, any -> this::replaceRows, clock::get);
    snapshot = local.storage.pointer().latest();
    var unused = mergedByEpochOf(ROWS);
  }

  @AfterEach
  void close() {
    workers.close();
    segments.preparedMerges().whenIdle().join();
    segments.close();
    local.close();
  }

  @Test
  void daysInARowOnAFillingDiskShareTheMergesEvenlyAndBoundTheGarbage() throws Exception {
    List<Long> merged = new ArrayList<>();
    for (int day = 0; day < 20; day++) {
      freeBytes = RebuildReserve.onEachDisk(snapshot, 1, 1) + LIVE_BYTES / 2;
      merged.add(mergedByEpochOf(DAY));
    }

    assertThat(merged.subList(0, 2)).containsOnly(0L);
    assertThat(merged).allMatch(it -> it < LIVE_BYTES / 3);
    assertThat(merged).filteredOn(it -> it > 0).hasSizeGreaterThan(12);
    assertThat(storedBytes()).isLessThan(2 * LIVE_BYTES);
  }

  @Test
  void whatDaysHaveLeftOnAnAmpleDiskIsMergedBesideAFeedThatNeverPauses() throws Exception {
    for (int day = 0; day < 12; day++) {
      assertThat(mergedByEpochOf(DAY)).isZero();
    }
    long before = storedBytes();
    freeBytes = RebuildReserve.onEachDisk(snapshot, 1, 1) + LIVE_BYTES / 2;

    int merging = 0;
    for (int epoch = 0; epoch < 120; epoch++) {
      clock.addAndGet(SECONDS.toNanos(10));
      long merged = mergedByEpochOf(1);
      assertThat(merged).isLessThan(LIVE_BYTES / 3);
      merging += merged > 0 ? 1 : 0;
    }

    assertThat(merging).isBetween(3, 20);
    assertThat(storedBytes()).isLessThan(before * 9 / 10);
  }

  private long storedBytes() {
    return snapshot.stacks().bytes(TableFamily.GENERATION_0);
  }

  private long mergedByEpochOf(int mentions) throws Exception {
    List<Mention> batch = Collections.nCopies(mentions, Mention.tombstone("any"));
    for (LogEntry entry : LogEntry.of(batch)) {
      local.storage.log().appender().append(entry).join();
    }
    snapshot = builder.build(snapshot, local.storage.log().cut(snapshot.cut()), 0);
    local.storage.pointer().publish(snapshot);
    return snapshot.report().totals().getOrDefault(WriteSegmentsStage.COMPACTED_BYTES, 0L);
  }

  /** Each mention replaces one row, and the first epoch's make them all. */
  private PassResult replaceRows(
      Pipeline stages, long epoch, PassPosition pass, ResolutionState previous, PassSpec spec) {
    Stage replace =
        (shard, exchange, counters) -> {
          Random random = new Random(epoch);
          int[] next = {random.nextInt(ROWS)};
          spec.mentions()
              .read(
                  0,
                  1,
                  mention -> {
                    byte[] row = new byte[ROW_BYTES];
                    random.nextBytes(row);
                    long key = ShardLookup.keyOf("row" + next[0]++ % ROWS);
                    shard.put(InferenceTables.of(0).entities(), key, row);
                    counters.add(ReadMentionsStage.READ, 1);
                  });
        };
    Counters totals = stages.run(replace);
    ResolutionState next =
        new ResolutionState(0, ROWS, 0, 0, 0, null, 0, 0, null, 0, 0, 0, 0, null, 0, null, 0);
    return new PassResult(next, totals, List.of());
  }
}
