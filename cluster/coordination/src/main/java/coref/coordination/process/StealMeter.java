package coref.coordination.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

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

  private long stolenBefore;
  private long totalBefore;
  private volatile double share;

  /** It stays at 0 on any system but Linux. */
  public static StealMeter start() {
    StealMeter meter = new StealMeter();
    Path stat = Path.of("/proc/stat");
    if (Files.isReadable(stat)) {
      Watchdog.repeat("steal-meter", TICK, () -> meter.read(stat));
    }
    return meter;
  }

  private void read(Path stat) {
    try (BufferedReader lines = Files.newBufferedReader(stat, US_ASCII)) {
      record(String.valueOf(lines.readLine()));
    } catch (IOException | NumberFormatException e) {
      share = 0;
    }
  }

  /** Takes the first line of /proc/stat. */
  void record(String line) {
    long[] ticks =
        Arrays.stream(line.split(" +")).skip(1).limit(COLUMNS).mapToLong(Long::parseLong).toArray();
    long stolen = ticks.length == COLUMNS ? ticks[COLUMNS - 1] : 0;
    long total = Arrays.stream(ticks).sum();
    if (totalBefore > 0 && total > totalBefore) {
      double last = (double) (stolen - stolenBefore) / (total - totalBefore);
      share = KEPT * share + (1 - KEPT) * Math.max(0, Math.min(1, last));
    }
    stolenBefore = stolen;
    totalBefore = total;
  }

  /** Of all cores' time. */
  public int percent() {
    return (int) Math.round(100 * share);
  }
}
