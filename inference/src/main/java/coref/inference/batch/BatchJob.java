package coref.inference.batch;

import coref.inference.Distributor;
import coref.inference.context.Models;
import coref.inference.context.Settings;
import coref.inference.dataflow.BatchWorkers;
import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.dataflow.Workers;
import coref.inference.schema.Lookup;
import coref.inference.schema.Resolution;
import coref.inference.schema.Resolution.Slice;
import coref.inference.schema.Tables;
import coref.inference.stages.admission.Source;
import coref.inference.stages.idle.IdleSearch;
import coref.model.Model;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/**
 * Resolves a corpus with no log and no snapshots: the workers keep all rows. The answer depends on
 * the mentions, the settings and the number of shards, and not on where the stages run.
 */
public class BatchJob {
  private static final Source NOTHING = (part, parts, consumer) -> {};

  private final BatchWorkers workers;
  private final Models models;
  private final Settings settings;
  private final Model model;
  private final Tally totals = new Tally();
  private final List<Tally> rounds = new ArrayList<>();
  private Distributor distributor;
  private UnaryOperator<Stage> interceptor = stage -> stage;
  private Resolution resolution = Resolution.EMPTY;

  /** With a null model, one is fitted. */
  public BatchJob(BatchWorkers workers, Models models, Settings settings, Model model) {
    this.workers = workers;
    this.models = models;
    this.settings = settings;
    this.model = model;
    // The whole corpus is one epoch, so memory is bounded by the number of shards alone.
    distributor = new Distributor(models, settings.withTaskBytes(Long.MAX_VALUE / 4), model);
  }

  /** Applies the limits on entities that a service with this budget for a task would have. */
  public void limitTaskBytes(long taskBytes) {
    distributor = new Distributor(models, settings.withTaskBytes(taskBytes), model);
  }

  /** Tells the observer of each stage as it begins. */
  public void observe(Consumer<Stage> observer) {
    intercept(
        stage -> {
          observer.accept(stage);
          return stage;
        });
  }

  /** Runs what the interceptor makes of each stage in its place. */
  public void intercept(UnaryOperator<Stage> interceptor) {
    this.interceptor = interceptor;
  }

  /** Takes up the mentions, and goes on until the search has settled. */
  public Resolution resolve(Source source) {
    advance(source, false);
    while (!resolution.settled()) {
      advance();
    }
    return resolution;
  }

  /** One epoch without new mentions. */
  public Resolution advance() {
    return advance(NOTHING, false);
  }

  /** One epoch. */
  public Resolution advance(Source source, boolean refit) {
    return epoch(pipeline -> distributor.advance(pipeline, resolution, source, refit));
  }

  /** One pass of the {@link IdleSearch}, in so many epochs. */
  public Resolution searchAgain(long pass, int slices) {
    for (int index = 0; index < slices; index++) {
      Slice slice = new Slice(index, slices);
      epoch(pipeline -> IdleSearch.run(pipeline, models, settings, resolution, pass, slice));
    }
    return resolution;
  }

  private Resolution epoch(Function<Pipeline, Distributor.Outcome> stages) {
    Workers observed =
        new Workers() {
          @Override
          public Sharding sharding() {
            return workers.sharding();
          }

          @Override
          public Tally run(Stage stage) {
            return workers.run(interceptor.apply(stage));
          }
        };
    Pipeline pipeline = new Pipeline(observed);
    Distributor.Outcome outcome = stages.apply(pipeline);
    pipeline.flush();
    workers.endEpoch();
    totals.add(outcome.totals());
    rounds.addAll(outcome.rounds());
    resolution = outcome.resolution();
    return resolution;
  }

  public Resolution resolution() {
    return resolution;
  }

  public Model model() {
    return models.load(resolution.model().address());
  }

  /** The counts of all epochs so far. */
  public Tally totals() {
    return totals;
  }

  public List<Tally> rounds() {
    return rounds;
  }

  /** The entities likeliest to have swallowed others, the worst first. */
  public List<Suspect> suspects(int limit) {
    return SuspectSearch.run(workers, models, resolution, limit);
  }

  /** Gives the id and the entity of each mention on one shard. */
  public static void forEachAssignment(Lookup shard, ObjLongConsumer<String> consumer) {
    shard
        .rows()
        .scan(
            Tables.MENTIONS,
            (handle, row) -> {
              consumer.accept(Lookup.idOf(row), shard.assignment(handle).entity());
              return true;
            });
  }
}
