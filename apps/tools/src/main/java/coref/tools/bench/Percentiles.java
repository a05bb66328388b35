package coref.tools.bench;

import it.unimi.dsi.fastutil.doubles.DoubleCollection;
import java.util.Arrays;

/** Latencies in milliseconds. An error counts as an infinite one. */
public record Percentiles(
    int count, long errors, double p50, double p90, double p99, double p999, double max) {

  static final double ERROR = Double.POSITIVE_INFINITY;

  /** Of one or more latencies. */
  static Percentiles of(DoubleCollection millis) {
    double[] sorted = millis.toDoubleArray();
    Arrays.sort(sorted);
    return new Percentiles(
        sorted.length,
        Arrays.stream(sorted).filter(Double::isInfinite).count(),
        at(sorted, 500),
        at(sorted, 900),
        at(sorted, 990),
        at(sorted, 999),
        at(sorted, 1000));
  }

  private static double at(double[] sorted, long permille) {
    return sorted[(int) ((permille * sorted.length + 999) / 1000) - 1];
  }
}
