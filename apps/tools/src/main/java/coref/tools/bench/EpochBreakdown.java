package coref.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where the time and the bytes of some epochs went, summed from the service's own reports.
 *
 * @param counts what the stages tallied
 */
public record EpochBreakdown(
    int epochs,
    long millis,
    long bytesWritten,
    List<StageTotals> stages,
    Map<String, Long> counts) {

  /**
   * All runs of one stage: their wall time, the same times their cores, and the sums of their
   * reports.
   */
  public record StageTotals(
      String name,
      int runs,
      long millis,
      long coreMillis,
      long taskMillis,
      long exchangeMillis,
      long slowestMillis,
      long bytesSent) {

    StageTotals plus(StageTotals other) {
      return new StageTotals(
          name,
          runs + other.runs,
          millis + other.millis,
          coreMillis + other.coreMillis,
          taskMillis + other.taskMillis,
          exchangeMillis + other.exchangeMillis,
          slowestMillis + other.slowestMillis,
          bytesSent + other.bytesSent);
    }
  }

  static EpochBreakdown of(List<JsonNode> reports) {
    Map<String, StageTotals> stages = new LinkedHashMap<>();
    Map<String, Long> counts = new TreeMap<>();
    for (JsonNode report : reports) {
      for (JsonNode stage : report.required("stages")) {
        String name = stage.required("name").asText();
        StageTotals run =
            new StageTotals(
                name,
                1,
                stage.required("millis").asLong(),
                stage.required("millis").asLong() * stage.path("cores").asLong(),
                stage.required("task_millis").asLong(),
                stage.path("exchange_millis").asLong(),
                stage.required("slowest_millis").asLong(),
                stage.required("bytes_sent").asLong());
        stages.merge(name, run, StageTotals::plus);
      }
      report
          .required("totals")
          .properties()
          .forEach(count -> counts.merge(count.getKey(), count.getValue().asLong(), Long::sum));
    }
    return new EpochBreakdown(
        reports.size(),
        reports.stream().mapToLong(report -> report.required("millis").asLong()).sum(),
        reports.stream().mapToLong(report -> report.required("bytes_written").asLong()).sum(),
        new ArrayList<>(stages.values()),
        counts);
  }

  StageTotals allStages() {
    return stages.stream().reduce(new StageTotals("all", 0, 0, 0, 0, 0, 0, 0), StageTotals::plus);
  }
}
