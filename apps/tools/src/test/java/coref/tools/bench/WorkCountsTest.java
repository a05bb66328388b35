package coref.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Keeps a load and a day from growing dearer unnoticed. Times depend on the machine, so it compares
 * the {@link WorkCounts}, which repeat, with the committed ones.
 *
 * <p>After a change that is worth its cost, and after any gain, write them again with {@code
 * -Dcounts=write}: see docs/testing.md.
 */
@Tag("slow")
@Timeout(600)
final class WorkCountsTest {
  private static final Path COUNTS = Path.of("src/test/resources/work-counts.txt");

  /** A count may be so many times the committed one. */
  private static final double CEILING = 1.05;

  @TempDir Path folder;

  @Test
  void aLoadAndADayTakeNoMoreWorkThanTheCommittedCounts() throws Exception {
    List<String> lines = measure();
    if ("write".equals(System.getProperty("counts"))) {
      Files.write(COUNTS, lines);
    }

    Map<String, Double> measured = parse(lines);
    Map<String, Double> committed = parse(Files.readAllLines(COUNTS));
    assertThat(measured.keySet()).isNotEmpty().isEqualTo(committed.keySet());
    SoftAssertions.assertSoftly(
        softly ->
            committed.forEach(
                (name, count) ->
                    softly
                        .assertThat(measured.get(name))
                        .as("%s, which %s gives as %s", name, COUNTS, count)
                        .isPositive()
                        .isLessThanOrEqualTo(CEILING * count)));
  }

  /**
   * In a JVM of its own, without the optimizing compiler: that one removes allocations, and when it
   * does so depends on the machine.
   */
  private List<String> measure() throws Exception {
    Path counts = folder.resolve("counts.txt");
    Path log = folder.resolve("log.txt");
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=2",
                "-Xmx2g",
                "-cp",
                System.getProperty("java.class.path"),
                WorkCounts.class.getName(),
                folder.resolve("service").toString(),
                counts.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      int exitCode = child.waitFor();
      assertThat(exitCode).as("%s", Files.readString(log, UTF_8)).isZero();
    } finally {
      child.destroyForcibly();
    }
    return Files.readAllLines(counts);
  }

  private static Map<String, Double> parse(List<String> lines) {
    Map<String, Double> counts = new TreeMap<>();
    for (String line : lines) {
      int colon = line.lastIndexOf(':');
      counts.put(line.substring(0, colon), Double.valueOf(line.substring(colon + 1)));
    }
    return counts;
  }
}
