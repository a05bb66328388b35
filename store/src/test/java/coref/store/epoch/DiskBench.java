package coref.store.epoch;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.github.luben.zstd.Zstd;
import coref.inference.rows.Resolution;
import coref.store.Blobs;
import coref.store.Cut;
import coref.store.EpochPointer.DeposedException;
import coref.store.EpochReport;
import coref.store.Family;
import coref.store.Manifest;
import coref.store.Segment;
import coref.store.compaction.Compactor;
import coref.store.segment.Layer;
import coref.store.segment.SegmentFolder;
import coref.store.segment.SegmentReader;
import coref.store.segment.ShardView;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Replays {@link RecordWrites} through the real compactor and collector on a pretended clock, and
 * adds up the segments of a node with four such shards: two local copies, and three compressed ones
 * on bookies. Shuffle files, journals and the holes in bookies' files come on top.
 *
 * <p>Arguments: the folder of writes, an empty folder, and the fields of {@link Compactor.Limits},
 * with sizes in MiB.
 */
final class DiskBench {
  private static final int SHARDS = 4;
  private static final int MENTIONS_A_SECOND = 3000;
  private static final double GIB = 1 << 30;

  /** How long a copy keeps its room after it is released. */
  private static final int LAG_SECONDS = 30;

  private record Stored(long bytes, long compressed) {}

  private final LocalSite local;
  private final Compactor.Limits limits;
  private final Collector collector;
  private final Map<Long, Stored> stored = new HashMap<>();
  private final Map<Long, Long> lastServed = new HashMap<>();
  private Manifest manifest = Manifest.empty(1, 0);
  private ShardView view;
  private long seconds;
  private long written;
  private long nanos;

  private DiskBench(LocalSite local, Compactor.Limits limits) throws IOException {
    this.local = local;
    this.limits = limits;
    this.collector =
        new Collector(local.storage, Duration.ofMinutes(10), () -> SECONDS.toNanos(seconds));
    this.view = local.site.segments().open(List.of());
  }

  public static void main(String[] args) throws IOException, DeposedException {
    Compactor.Limits limits =
        new Compactor.Limits(
            Long.parseLong(args[2]) << 20,
            Long.parseLong(args[3]) << 20,
            Double.parseDouble(args[4]),
            Double.parseDouble(args[5]));
    try (LocalSite local = new LocalSite(Path.of(args[1]), 1);
        Stream<Path> listed = Files.list(Path.of(args[0]))) {
      DiskBench bench = new DiskBench(local, limits);
      List<Path> files = listed.sorted().toList();
      for (String phase : List.of("base", "refit", "days", "paced")) {
        bench.phase(
            phase,
            files.stream().filter(file -> file.getFileName().toString().contains(phase)).toList());
      }
    }
  }

  private void phase(String name, List<Path> epochs) throws IOException, DeposedException {
    long mentions = 0;
    long peak = 0;
    long most = 0;
    written = 0;
    nanos = 0;
    for (Path file : epochs) {
      int count = Integer.parseInt(file.toString().replaceAll(".*-", ""));
      mentions += count;
      pass(count == 0 ? 60 : Math.max(5, SHARDS * count / MENTIONS_A_SECOND));
      long before = written;
      publish(SegmentReader.of(Files.readAllBytes(file)));
      most = Math.max(most, written - before);
      peak = Math.max(peak, disk());
    }
    if (!name.equals("base")) {
      pass(1200);
    }
    System.out.printf(
        "%-5s peak %.2f GiB, then %.2f; a shard wrote %d B a new mention, at most %d MB at once, in %d ms of CPU an epoch; %d segments%n",
        name,
        peak / GIB,
        disk() / GIB,
        mentions == 0 ? 0 : written / mentions,
        most >> 20,
        nanos / 1_000_000 / Math.max(1, epochs.size()),
        manifest.segments().get(0).size());
  }

  private void pass(int time) throws IOException, DeposedException {
    seconds += time;
    manifest.segments().get(0).forEach(segment -> lastServed.put(segment.blob(), seconds));
    seconds -= LAG_SECONDS;
    collector.collect();
    seconds += LAG_SECONDS;
  }

  private void publish(Layer writes) throws IOException, DeposedException {
    long epoch = manifest.epoch() + 1;
    SegmentFolder folder = local.site.segments();
    List<Segment> stack = new ArrayList<>();
    nanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (Family family : Family.values()) {
      stack.addAll(
          new Compactor(folder, epoch, limits, family, manifest.sharding(), 0)
              .add(manifest.segments().get(0), view.layers(), List.of(writes))
              .stack());
    }
    nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (Segment segment : stack) {
      lastServed.put(segment.blob(), seconds);
      if (!stored.containsKey(segment.blob())) {
        stored.put(segment.blob(), new Stored(segment.bytes(), compressed(segment)));
        written += segment.bytes();
      }
    }
    manifest =
        new Manifest(epoch, 0, Cut.EMPTY, Resolution.EMPTY, List.of(stack), EpochReport.NONE);
    local.storage.pointer().publish(manifest);
    collector.saw(manifest);
    ShardView old = view;
    view = folder.open(stack);
    old.close();
    folder.deleteReleased();
  }

  private long compressed(Segment segment) throws IOException {
    Path file = local.site.segments().temporary();
    local.storage.blobs().fetch(segment.blob(), file);
    long bytes = 0;
    try (InputStream in = Files.newInputStream(file)) {
      while (in.available() > 0) {
        bytes += Zstd.compress(in.readNBytes(256 << 10), 3).length;
      }
    }
    Files.delete(file);
    return bytes;
  }

  private long disk() throws IOException {
    long bytes = 0;
    for (Blobs.Listed blob : local.storage.blobs().list()) {
      bytes += 3 * stored.get(blob.id()).compressed;
    }
    for (var served : lastServed.entrySet()) {
      bytes +=
          seconds - served.getValue() <= LAG_SECONDS ? 2 * stored.get(served.getKey()).bytes : 0;
    }
    return SHARDS * bytes;
  }
}
