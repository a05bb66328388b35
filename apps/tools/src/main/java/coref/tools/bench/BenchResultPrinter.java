package coref.tools.bench;

import com.google.errorprone.annotations.FormatMethod;
import coref.tools.bench.BenchResult.CatchUpResult;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;

/** A result as text for people. */
public final class BenchResultPrinter {
  private final PrintWriter out;

  public BenchResultPrinter(PrintWriter out) {
    this.out = out;
  }

  public void print(BenchResult result) {
    line(
        "%-10s %12s %9s %9s %7s %12s %22s",
        "", "mentions", "seconds", "ingest s", "epochs", "CPU seconds", "mentions/core-second");
    if (result.base() != null) {
      print(result.base());
    }
    result.days().forEach(this::print);
    if (result.total() != null) {
      print(result.total());
      printCosts(result);
      print("queries during the days", result.queries());
      print(result.epochs(), result.total(), result.cores());
    }
    if (result.preparation() != null) {
      line("%n%s", describe(result.preparation()));
    }
    if (result.paced() != null) {
      line(
          "%nAt %,d mentions a second, from acknowledged to found: %s",
          result.paced().mentionsPerSecond(), summary(result.paced().freshness()));
      print("queries meanwhile", result.paced().queries());
    }
    if (result.queryCosts() != null) {
      line(
          "%n%-24s %9s %9s %9s %9s %9s",
          "one query, while idle", "calls", "packets", "CPU ms", "p50 ms", "p99");
      result.queryCosts().forEach(this::print);
    }
    if (result.quality() != null) {
      line(
          "%n%-10s %12s %10s %8s %8s %16s",
          "B-cubed", "mentions", "precision", "recall", "F1", "F1 from scratch");
      result.quality().forEach(this::print);
    }
    if (result.searchLoss() != null) {
      line("%n%s", result.searchLoss().describe());
    }
    line("");
    result.passed().forEach(finding -> line("ok      %s", finding));
    result.failures().forEach(finding -> line("FAILED  %s", finding));
    out.flush();
  }

  private void print(CatchUpResult day) {
    String cpu =
        day.cpuSeconds() == 0 ? "-" : String.format(Locale.ROOT, "%,.1f", day.cpuSeconds());
    line(
        "%-10s %,12d %,9.1f %,9.1f %7d %12s %,22.0f",
        day.name(),
        day.mentions(),
        day.seconds(),
        day.ingestSeconds(),
        day.epochs(),
        cpu,
        day.mentionsPerCoreSecond());
  }

  private void printCosts(BenchResult result) {
    CatchUpResult total = result.total();
    double micros = 1e6 / (double) total.mentions();
    line(
        "A day's mention cost %,.0f µs of wall time × cores%s. A day had %.1f stages.",
        micros * total.seconds() * result.cores(),
        total.cpuSeconds() == 0
            ? ""
            : String.format(Locale.ROOT, ", and %,.0f µs of CPU", micros * total.cpuSeconds()),
        (double) result.epochs().allStages().runs() / result.days().size());
  }

  private void print(QueryCosts.Cost cost) {
    line(
        "%-24s %9.1f %9.1f %9.2f %9.1f %9.1f",
        cost.kind(),
        cost.calls(),
        cost.packets(),
        cost.cpuMillis(),
        cost.latency().p50(),
        cost.latency().p99());
  }

  private void print(QualityCheck.SliceScores row) {
    String scratch =
        row.scratchF1() == null ? "-" : String.format(Locale.ROOT, "%.4f", row.scratchF1());
    line(
        "%-10s %,12d %10.4f %8.4f %8.4f %16s",
        row.slice(), row.mentions(), row.precision(), row.recall(), row.f1(), scratch);
  }

  private void print(String title, Map<String, Percentiles> queries) {
    if (queries.isEmpty()) {
      return;
    }
    line(
        "%n%-24s %10s %7s %9s %9s %9s %9s %9s",
        title, "count", "errors", "p50 ms", "p90", "p99", "p99.9", "max");
    queries.forEach(
        (kind, ms) ->
            line(
                "%-24s %,10d %,7d %9.1f %9.1f %9.1f %9.1f %9.1f",
                kind, ms.count(), ms.errors(), ms.p50(), ms.p90(), ms.p99(), ms.p999(), ms.max()));
  }

  private void print(EpochBreakdown epochs, CatchUpResult total, int cores) {
    EpochBreakdown.StageTotals all = epochs.allStages();
    double mentions = total.mentions();
    line(
        "%n%-16s %5s %9s %11s %11s %12s %16s",
        "stage", "runs", "seconds", "in tasks s", "exchange s", "slowest s", "bytes/mention");
    epochs.stages().forEach(stage -> print(stage, mentions));
    print(all, mentions);
    line(
        "Of %.1f s, %.1f were in stages, %.1f between them, and %.1f outside epochs.",
        total.seconds(),
        all.millis() / 1e3,
        (epochs.millis() - all.millis()) / 1e3,
        total.seconds() - epochs.millis() / 1e3);
    double percent =
        100.0 / Math.max(1, all.coreMillis() > 0 ? all.coreMillis() : all.millis() * cores);
    line(
        "In stages, the cores spent %.0f%% on tasks, %.0f%% on the exchange, and %.0f%% waiting at barriers.",
        percent * all.taskMillis(),
        percent * all.exchangeMillis(),
        100 - percent * (all.taskMillis() + all.exchangeMillis()));
    line(
        "For each new mention: %,.0f bytes sent, %,.0f written to each copy, %.1f proposals, %.2f mentions moved.",
        all.bytesSent() / mentions,
        epochs.bytesWritten() / mentions,
        epochs.counts().getOrDefault("proposals", 0L) / mentions,
        epochs.counts().getOrDefault("moved_mentions", 0L) / mentions);
  }

  private void print(EpochBreakdown.StageTotals stage, double mentions) {
    line(
        "%-16s %5d %9.2f %11.2f %11.2f %12.2f %,16.0f",
        stage.name(),
        stage.runs(),
        stage.millis() / 1e3,
        stage.taskMillis() / 1e3,
        stage.exchangeMillis() / 1e3,
        stage.slowestMillis() / 1e3,
        stage.bytesSent() / mentions);
  }

  static String describe(BenchResult.BasePreparation base) {
    return String.format(
        Locale.ROOT,
        "The base's time includes %,.1f s in which the client made up the mentions, and %,.1f s more to check, sample and sort them.",
        base.generateSeconds(),
        base.sortSeconds());
  }

  static String summary(Percentiles ms) {
    return String.format(
        Locale.ROOT, "p50 %,.1f ms, p99 %,.1f ms, at most %,.1f ms", ms.p50(), ms.p99(), ms.max());
  }

  @FormatMethod
  private void line(String format, Object... values) {
    out.println(String.format(Locale.ROOT, format, values));
  }
}
