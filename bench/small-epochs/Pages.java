import coref.store.snapshot.Manifest;
import coref.store.snapshot.ManifestPage;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Compares whole manifests with pages, on made-up stacks of 120 entries of which each epoch replaces
 * three. Run it with {@code java -cp 'apps/cli/target/jars/*' bench/small-epochs/Pages.java SHARDS SEED}.
 */
public final class Pages {
  private static final int ENTRIES = 120;

  public static void main(String[] args) throws IOException {
    int shards = Integer.parseInt(args[0]);
    Random random = new Random(Long.parseLong(args[1]));
    Manifest manifest = Manifest.empty(shards, 0);
    List<byte[]> chain = new ArrayList<>();
    long bytes = 0;
    long millis = 0;
    // The first page is written in full in epoch 0, so it ends with the longest chain.
    for (int epoch = 0; epoch < ManifestPage.CYCLE; epoch++) {
      List<List<Segment>> before = manifest.segments();
      manifest = next(manifest, epoch, random);
      bytes = 0;
      millis = -cpuMillis();
      for (ManifestPage page : ManifestPage.all(shards)) {
        boolean inFull = page.lastTurn(epoch) == epoch;
        byte[] written =
            page.write(inFull ? ManifestPage.NO_STACKS : page.among(before), manifest.stacks());
        bytes += written.length;
        if (page.number() == 0) {
          chain.add(written);
        }
      }
      millis += cpuMillis();
    }
    System.out.printf("an epoch's pages: %,d bytes, %d ms of CPU%n", bytes, millis);

    millis = cpuMillis();
    ManifestPage.read(ManifestPage.NO_STACKS, chain);
    bytes = chain.stream().mapToLong(page -> page.length).sum();
    System.out.printf("reading one page: %,d bytes, %d ms%n", bytes, cpuMillis() - millis);

    millis = cpuMillis();
    bytes = manifest.toOutline().length;
    System.out.printf("the outline: %,d bytes, %d ms%n", bytes, cpuMillis() - millis);

    millis = cpuMillis();
    byte[] whole = manifest.toBytes();
    System.out.printf("the whole: %,d bytes, %d ms%n", whole.length, cpuMillis() - millis);
    millis = cpuMillis();
    Manifest.fromBytes(whole);
    System.out.printf("reading the whole: %d ms%n", cpuMillis() - millis);
  }

  private static Manifest next(Manifest base, long epoch, Random random) {
    List<List<Segment>> stacks = new ArrayList<>();
    for (List<Segment> before : base.segments()) {
      long first = base.sharding().firstKey(stacks.size());
      long last = base.sharding().lastKey(stacks.size());
      List<Segment> stack = new ArrayList<>();
      for (int i = 0; i < ENTRIES; i++) {
        long blob = epoch << 34 | random.nextInt(1 << 24);
        TableFamily family = TableFamily.values()[i / 40];
        stack.add(
            before.isEmpty() || i % 40 == 39
                ? new Segment(
                    family, blob, 700, random.nextInt(), random.nextInt(), first, last, List.of())
                : before.get(i));
      }
      stacks.add(stack);
    }
    return base.withSegments(stacks);
  }

  private static long cpuMillis() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }
}
