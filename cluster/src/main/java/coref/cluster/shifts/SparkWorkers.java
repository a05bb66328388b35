package coref.cluster.shifts;

import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.store.EpochReport.StageReport;
import coref.store.epoch.EpochWorkers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One attempt at an epoch on Spark. Its stages share one shuffle. */
final class SparkWorkers implements EpochWorkers {
  private final Courier courier;
  private final Crew crew;
  private final Lineage lineage;
  private final int shuffle;
  private final Runnable whenClosed;
  private final List<StageReport> reports = new ArrayList<>();
  private volatile String running;

  /** It tries those executors again that failed in the last attempt. */
  SparkWorkers(Courier courier, Crew crew, Lineage lineage, int shuffle, Runnable whenClosed) {
    this.courier = courier;
    this.crew = crew;
    this.lineage = lineage;
    this.shuffle = shuffle;
    this.whenClosed = whenClosed;
    crew.forgive();
  }

  @Override
  public Sharding sharding() {
    return new Sharding(lineage.shards());
  }

  @Override
  public Tally run(Stage stage) {
    long began = System.nanoTime();
    Step step;
    Tasks tasks = new Tasks(courier, shuffle);
    running = stage.name();
    try {
      step = new StageRunner(crew, lineage, stage, tasks).run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException("Stopped in " + stage.name()));
    } finally {
      running = null;
    }
    List<Outcome> outcomes =
        IntStream.range(0, sharding().shards()).mapToObj(s -> step.output(s).outcome()).toList();
    reports.add(report(stage, System.nanoTime() - began, outcomes, tasks));
    Tally tally = new Tally();
    outcomes.forEach(outcome -> tally.add(outcome.tally()));
    return tally;
  }

  private StageReport report(Stage stage, long wallNanos, List<Outcome> outcomes, Tasks tasks) {
    return StageReport.of(
            stage.name(),
            wallNanos,
            Math.min(lineage.shards(), crew.seats().stream().mapToInt(Crew.Seat::cores).sum()),
            outcomes.stream().mapToLong(Outcome::nanos).toArray(),
            outcomes.stream().mapToLong(Outcome::bytesSent).sum())
        .onCluster(tasks.exchangeNanos(), tasks.lastToEnd().node());
  }

  /** The name of the stage under way, or null. */
  String running() {
    return running;
  }

  @Override
  public List<StageReport> reports() {
    return List.copyOf(reports);
  }

  @Override
  public void close() {
    whenClosed.run();
  }
}
