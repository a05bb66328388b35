package coref.store.segment;

import coref.dataflow.Table;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.lsm.LayerStack;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Size and CPU time of writes and point reads, on the real rows of a snapshot. Each table is dealt
 * into a stack of eight files, each half the size of the one beneath.
 *
 * <p>Arguments: the folder of a stopped {@code coref serve}, and an empty folder.
 */
final class SegmentBench {
  private static final int LAYERS = 8;
  private static final int READS = 100_000;

  private SegmentBench() {}

  public static void main(String[] args) throws IOException {
    Path served = Path.of(args[0]);
    try (Storage storage = LocalStorage.open(served, 1);
        SegmentCache folder = new SegmentCache(served.resolve("segments"), storage.blobs())) {
      Manifest manifest = storage.pointer().latest();
      try (ShardView view =
          folder.open(manifest.segments().stream().flatMap(List::stream).toList())) {
        double mentions = manifest.resolution().mentions();
        for (Table table : new LayerStack(view.layers()).tables()) {
          Random random = new Random(1);
          List<NavigableMap<Long, byte[]>> layers =
              Stream.<NavigableMap<Long, byte[]>>generate(TreeMap::new).limit(LAYERS).toList();
          view.scan(
              table,
              (key, row) ->
                  layers
                          .get(Integer.numberOfTrailingZeros(random.nextInt() | 1 << (LAYERS - 1)))
                          .put(key, row)
                      == null);
          if (layers.get(LAYERS - 1).size() > 100) {
            measure(table, layers, mentions, Path.of(args[1]));
            if (table.kind() != Table.Kind.TEXT) {
              Table asText = new Table(table.id(), table.name(), Table.Kind.TEXT);
              measure(asText, layers, mentions, Path.of(args[1]));
            }
          }
        }
      }
    }
  }

  private static LongFunction<byte[]> write(
      Path folder, Table table, List<NavigableMap<Long, byte[]>> layers) throws IOException {
    List<Layer> readers = new ArrayList<>();
    for (NavigableMap<Long, byte[]> rows : layers) {
      Path file = folder.resolve(readers.size() + ".segment");
      try (OutputStream out = Files.newOutputStream(file)) {
        SegmentWriter writer = new SegmentWriter(out, true);
        writer.write(table, SegmentTest.cursor(rows));
        writer.finish();
      }
      readers.add(new SegmentReader(new FileBytes(file)));
    }
    LayerStack stack = new LayerStack(readers);
    return key -> stack.get(table, key);
  }

  private static void measure(
      Table table, List<NavigableMap<Long, byte[]>> layers, double mentions, Path scratch)
      throws IOException {
    long[] keys =
        layers.stream().flatMap(rows -> rows.keySet().stream()).mapToLong(key -> key).toArray();
    double raw =
        layers.stream().flatMap(rows -> rows.values().stream()).mapToLong(row -> row.length).sum();
    Path folder = Files.createTempDirectory(scratch, table.name());
    long start = cpuNanos();
    LongFunction<byte[]> reader = write(folder, table, layers);
    double writing = (double) (cpuNanos() - start) / keys.length;
    double bytes =
        Arrays.stream(folder.toFile().listFiles()).mapToLong(file -> file.length()).sum();

    Random random = new Random(2);
    long[] present = random.ints(READS, 0, keys.length).mapToLong(i -> keys[i]).toArray();
    long[] absent =
        Arrays.stream(present).map(key -> key ^ (1 + random.nextInt(1 << 30))).toArray();
    long[] ascending = Arrays.stream(present).sorted().toArray();
    System.out.printf(
        "%-12s %-6s %8d rows of %5.1f B: %5.1f B a row, %5.1f a mention; ns: write %5.0f, hit %5.0f, ascending %5.0f, miss %5.0f%n",
        table.name(),
        table.kind(),
        keys.length,
        raw / keys.length,
        bytes / keys.length,
        bytes / mentions,
        writing,
        time(reader, present, true),
        time(reader, ascending, true),
        time(reader, absent, false));
  }

  /** The best of three passes. */
  private static double time(LongFunction<byte[]> reader, long[] keys, boolean present) {
    long best = Long.MAX_VALUE;
    for (int pass = 0; pass < 3; pass++) {
      long start = cpuNanos();
      int wrong = 0;
      for (long key : keys) {
        wrong += (reader.apply(key) != null) == present ? 0 : 1;
      }
      best = Math.min(best, cpuNanos() - start);
      if (wrong > (present ? 0 : keys.length / 100)) {
        throw new AssertionError(wrong + " wrong answers");
      }
    }
    return (double) best / keys.length;
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
