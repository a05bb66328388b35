package coref.cluster.spark;

import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.store.EpochReport.StageReport;
import coref.store.Manifest;
import coref.store.epoch.EpochWorkers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch's stages on Spark.
 *
 * <p>A large epoch has a task for each shard, and Spark mends whatever fails. A small one has a
 * task for each core: see {@link Bundles}. If that fails, its stages so far are run again, which
 * gives what they gave before, so the caller never knows.
 */
final class SparkWorkers implements EpochWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(SparkWorkers.class);

  /** After this many tries with a task for each core, the epoch is treated as a large one. */
  private static final int TRIES_BY_CORE = 2;

  private final StageRunner runner;
  private final Crew crew;
  private final Manifest base;
  private final List<Stage> stages = new ArrayList<>();
  private final List<StageReport> reports = new ArrayList<>();
  private int triesByCore;
  private Lineage lineage;

  SparkWorkers(StageRunner runner, Crew crew, Manifest base, boolean small) {
    this.runner = runner;
    this.crew = crew;
    this.base = base;
    this.triesByCore = small ? TRIES_BY_CORE : 0;
  }

  @Override
  public Sharding sharding() {
    return base.sharding();
  }

  @Override
  public Tally run(Stage stage) {
    long began = System.nanoTime();
    stages.add(stage);
    List<Outcome> outcomes;
    try {
      outcomes = catchUp();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException("Stopped in " + stage.name()));
    }
    long[] nanos = outcomes.stream().mapToLong(Outcome::nanos).toArray();
    long sent = outcomes.stream().mapToLong(Outcome::bytesSent).sum();
    reports.add(StageReport.of(stage.name(), System.nanoTime() - began, nanos, sent));
    Tally tally = new Tally();
    outcomes.forEach(outcome -> tally.add(outcome.tally()));
    return tally;
  }

  /** Runs the stages that the lineage lacks, as a rule only the last, and returns how that went. */
  private List<Outcome> catchUp() throws IOException, InterruptedException {
    while (true) {
      if (lineage == null) {
        crew.awaitExecutors();
        Bundles bundles =
            triesByCore-- > 0
                ? crew.bundleByCore()
                : new Bundles.ByShard(crew, sharding().shards());
        lineage = new Lineage(runner, base, bundles);
      }
      try {
        List<Outcome> outcomes = lineage.extend(stages.get(lineage.length()));
        if (lineage.length() == stages.size()) {
          return outcomes;
        }
      } catch (IOException e) {
        if (triesByCore < 0) {
          throw e;
        }
        LOG.warn("Running the epoch's {} stages so far again. {}", stages.size(), e.getMessage());
        close();
      }
    }
  }

  @Override
  public List<StageReport> reports() {
    return List.copyOf(reports);
  }

  @Override
  public void close() {
    if (lineage != null) {
      lineage.discard();
      lineage = null;
    }
  }
}
