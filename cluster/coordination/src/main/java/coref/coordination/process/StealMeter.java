package coref.coordination.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import coref.common.Periodic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Measures the steal time of a virtual machine: how long its cores have lately been ready to run,
 * and were kept waiting by their host. Unlike the time of a task, it owes nothing to cold pages.
 */
public final class StealMeter {
  private static final Duration TICK = Duration.ofSeconds(2);

  /** Of the former figure at each tick, so that it spans about 20 s. */
  private static final double KEPT = 0.9;

  /** In the first line of /proc/stat, after its name. The later ones count some time again. */
  private static final int COLUMNS = 8;

  private static final int IDLE = 3;
  private static final int IO_WAIT = 4;

  private long stolenBefore;
  private long idleBefore;
  private long totalBefore;
  private volatile double share;

  /** It stays at 0 on any system but Linux. */
  public static StealMeter start() {
    StealMeter meter = new StealMeter();
    Path stat = Path.of("/proc/stat");
    if (Files.isReadable(stat)) {
      Periodic.start("steal-meter", TICK, () -> meter.read(stat));
    }
    return meter;
  }

  private void read(Path stat) {
    try (Stream<String> lines = Files.lines(stat, US_ASCII)) {
      List<String> cpus = lines.takeWhile(line -> line.startsWith("cpu")).toList();
      record(cpus.get(0), Math.max(1, cpus.size() - 1));
    } catch (IOException | RuntimeException e) {
      share = 0;
    }
  }

  /** Takes the first line of /proc/stat. */
  void record(String line, int cores) {
    long[] ticks =
        Arrays.stream(line.split(" +")).skip(1).limit(COLUMNS).mapToLong(Long::parseLong).toArray();
    if (ticks.length < COLUMNS) {
      return;
    }
    long stolen = ticks[COLUMNS - 1];
    long idle = ticks[IDLE] + ticks[IO_WAIT];
    long total = Arrays.stream(ticks).sum();
    if (totalBefore > 0 && total > totalBefore) {
      double all = total - totalBefore;
      double last = (stolen - stolenBefore) / Math.max(all / cores, all - (idle - idleBefore));
      share = KEPT * share + (1 - KEPT) * Math.max(0, Math.min(1, last));
    }
    stolenBefore = stolen;
    idleBefore = idle;
    totalBefore = total;
  }

  /** Of one core's time, or of all the time that the machine has asked for, if that is more. */
  public int percent() {
    return (int) Math.round(100 * share);
  }
}
