package coref.distributor;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.dataflow.Table;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.ResolutionState;
import coref.store.BlobStore;
import coref.store.compaction.CompactionLimits;
import coref.store.log.Cut;
import coref.store.lsm.LayerStack;
import coref.store.lsm.PreparedMerges;
import coref.store.lsm.ShardView;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Takes one shard through a base, ten days and paced ingest, at a sixteenth of the target's size
 * and with limits to match. Each mention adds 350 bytes for good, and rewrites two old rows of 170.
 *
 * <p>Arguments: an empty folder, the ratio, the most garbage, and how many shards share a node's
 * mentions. With -Dscale=1 it runs at full size, and with -Dinline=true no merge is prepared.
 */
final class CompactionBench {
  private static final int SCALE = Integer.getInteger("scale", 16);
  private static final boolean INLINE = Boolean.getBoolean("inline");
  private static final int ROW_BYTES = 170;
  private static final Table KEPT = new Table(0, "kept", Table.Kind.PACKED);
  private static final Table CHURNED = new Table(63, "churned", Table.Kind.PACKED);

  private final LocalTestEnvironment local;
  private final CompactionLimits limits;
  private final Random random = new Random(1);
  private Manifest manifest = Manifest.empty(1, 0);
  private int mentions;

  /** The milliseconds of writing each epoch of this phase, by whether it merged old segments. */
  private final Map<Boolean, LongSummaryStatistics> millis = new TreeMap<>();

  private CompactionBench(LocalTestEnvironment local, CompactionLimits limits) {
    this.local = local;
    this.limits = limits;
  }

  public static void main(String[] args) throws IOException {
    CompactionLimits usual = CompactionLimits.DEFAULT;
    CompactionLimits limits =
        new CompactionLimits(
            usual.youngBytes() / SCALE,
            usual.fileBytes() / SCALE,
            Double.parseDouble(args[1]),
            Double.parseDouble(args[2]));
    try (LocalTestEnvironment local = new LocalTestEnvironment(Path.of(args[0]), 1)) {
      CompactionBench bench = new CompactionBench(local, limits);
      if (INLINE) {
        bench.prepared().forecast(Long.MAX_VALUE, new CompletableFuture<Void>()::join);
      }
      int divisor = SCALE * Integer.parseInt(args[3]);
      bench.phase("base", 15, 200_000 / divisor);
      bench.phase("days", 10, 90_000 / divisor);
      bench.phase("paced", 2000, 750 / divisor);
    }
  }

  private PreparedMerges prepared() {
    return local.environment.segments().preparedMerges();
  }

  private void phase(String name, int epochs, int mentionsEach) throws IOException {
    double written = 0;
    double depth = 0;
    double space = 0;
    long largest = 0;
    int deepest = 0;
    int segments = 0;
    int manifestBytes = 0;
    for (int i = 0; i < epochs; i++) {
      long bytes = epoch(mentionsEach);
      written += bytes;
      largest = Math.max(largest, bytes);
      List<Segment> stack = manifest.segments().get(0);
      segments = Math.max(segments, stack.size());
      manifestBytes =
          Math.max(
              manifestBytes, manifest.toBytes().length - Manifest.empty(1, 0).toBytes().length);
      Map<Long, Long> files =
          stack.stream().collect(Collectors.toMap(Segment::blob, Segment::bytes, Math::max));
      space =
          Math.max(
              space,
              files.values().stream().mapToLong(b -> b).sum()
                  / (2.0 * mentions * storedRowBytes()));
      try (ShardView view = local.environment.segments().open(stack)) {
        int layers = new LayerStack(view.layers()).column(CHURNED, random.nextLong() >>> 1).size();
        depth += layers;
        deepest = Math.max(deepest, layers);
      }
      for (BlobStore.ListedBlob blob : local.storage.blobs().list()) {
        if (!files.containsKey(blob.id())) {
          local.storage.blobs().delete(blob.id());
        }
      }
    }
    System.out.printf(
        "%-5s written %.1fx, most in an epoch %d MB at full size, depth %.1f (at most %d), peak space %.2fx, at most %d segments in %d bytes%n",
        name,
        written / (4.0 * epochs * mentionsEach * storedRowBytes()),
        (largest * SCALE) >> 20,
        depth / epochs,
        deepest,
        space,
        segments,
        manifestBytes);
    millis.forEach((merged, times) -> System.out.printf("  merged %s, ms: %s%n", merged, times));
    millis.clear();
  }

  /** With its key, its length, and its share of the index and the filter. */
  private static int storedRowBytes() {
    return ROW_BYTES + 20;
  }

  private long epoch(int count) throws IOException {
    try (EpochWorkers workers = local.workers.begin(manifest, 0)) {
      workers.run((shard, exchange, counters) -> add(shard, count));
      if (!INLINE) {
        prepared().whenIdle().join(); // In a cluster, the epoch's other stages take seconds.
      }
      long began = System.nanoTime();
      Counters counters = workers.run(new WriteSegmentsStage(manifest.epoch() + 1, limits));
      millis
          .computeIfAbsent(
              counters.get(WriteSegmentsStage.COMPACTED_BYTES) > 0,
              any -> new LongSummaryStatistics())
          .accept((System.nanoTime() - began) / 1_000_000);
      manifest =
          new Manifest(
              manifest.epoch() + 1,
              0,
              Cut.EMPTY,
              ResolutionState.EMPTY,
              WriteSegmentsStage.stacks(counters, manifest.segments()),
              EpochReport.NONE);
      return counters.get(WriteSegmentsStage.DELTA_BYTES)
          + counters.get(WriteSegmentsStage.COMPACTED_BYTES);
    }
  }

  private void add(Shard shard, int count) {
    byte[] row = new byte[ROW_BYTES];
    for (int i = 0; i < count; i++) {
      shard.put(KEPT, key(mentions), row);
      shard.put(CHURNED, key(mentions++), row);
      shard.put(CHURNED, key(random.nextInt(mentions)), row);
      shard.put(CHURNED, key(random.nextInt(mentions)), row);
    }
  }

  private static long key(int mention) {
    return Hashes.of(mention, 0) >>> 1;
  }
}
