package coref.inference.batch;

import coref.dataflow.BatchWorkers;
import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.plan.Pipeline;
import coref.inference.EpochResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RecoveryPass;
import coref.inference.pass.PassResult;
import coref.inference.pass.PassSpec;
import coref.inference.pass.RefitAllowance;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.idle.IdleSearch;
import coref.inference.stages.ids.SettleIds;
import coref.model.Model;
import coref.model.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Resolves a corpus with no log and no snapshots: the workers keep all rows. The answer depends on
 * the mentions, the settings and the number of shards, and not on where the stages run.
 */
public class BatchJob {
  private final BatchWorkers workers;
  private final ModelStore models;
  private final InferenceSettings settings;
  private final Model model;
  private final Counters totals = new Counters();
  private final List<Counters> rounds = new ArrayList<>();
  private EpochResolver resolver;
  private UnaryOperator<Stage> interceptor = stage -> stage;
  private RefitAllowance refitAllowance = RefitAllowance.UNLIMITED;
  private Tuning tuning;
  private ResolutionState resolution = ResolutionState.EMPTY;

  /** Takes one mention's row of the result. */
  public interface RowConsumer {
    /** The confidence is null if the mention stands alone, or if none was computed. */
    void accept(String id, String entity, Double confidence);
  }

  /** With a null model, one is fitted. */
  public BatchJob(
      BatchWorkers workers, ModelStore models, InferenceSettings settings, Model model) {
    this.workers = workers;
    this.models = models;
    this.settings = settings;
    this.model = model;
    // The whole corpus is one epoch, so memory is bounded by the number of shards alone.
    resolver = new EpochResolver(models, settings.withTaskBytes(Long.MAX_VALUE / 4), model);
  }

  /** Applies the limits on entities that a service with this budget for a task would have. */
  public void limitTaskBytes(long taskBytes) {
    resolver = new EpochResolver(models, settings.withTaskBytes(taskBytes), model);
  }

  /** Tells the observer of each stage as it begins. */
  public void observe(Consumer<Stage> observer) {
    intercept(
        stage -> {
          observer.accept(stage);
          return stage;
        });
  }

  /** Replaces each stage with what the interceptor returns for it. */
  public void intercept(UnaryOperator<Stage> interceptor) {
    this.interceptor = interceptor;
  }

  /** Limits the refits of all later epochs, as a service's disks and passes do. */
  public void limitRefits(RefitAllowance allowance) {
    refitAllowance = allowance;
  }

  /** Gives this tuning to each model that is fitted from now on. */
  public void tune(Tuning wanted) {
    tuning = wanted;
  }

  /** Adds the mentions, and runs epochs until the search has settled. */
  public ResolutionState resolve(MentionInput input) {
    return resolve(PassSpec.of(input));
  }

  /** The same, beginning with this pass. */
  public ResolutionState resolve(PassSpec first) {
    advance(first);
    while (!resolution.settled() || resolution.queuedExpansions() > 0) {
      if (resolution.settled()) {
        runQueuedExpansions();
      } else {
        advance();
      }
    }
    return resolution;
  }

  /** Runs one epoch without new mentions, which takes up the queue of large expansions. */
  public ResolutionState runQueuedExpansions() {
    return advance(PassSpec.of(MentionInput.NOTHING).withReleasesExpansions(true));
  }

  /** Runs one epoch without new mentions. */
  public ResolutionState advance() {
    return advance(MentionInput.NOTHING, false);
  }

  /** One epoch. */
  public ResolutionState advance(MentionInput input, boolean refit) {
    return advance(input, refit, null);
  }

  /** The same. With the last epoch's sizes it also settles the ids, as a service does. */
  public ResolutionState advance(
      MentionInput input, boolean refit, SettleIds.PublishedSizes published) {
    return advance(PassSpec.of(input).withRefitRequested(refit).withPublished(published));
  }

  /** One epoch, which begins with this pass. */
  public ResolutionState advance(PassSpec first) {
    ResolutionState base = resolution;
    long steps = totals.get(DecisionStages.UNFINISHED);
    epoch(pipeline -> resolver.runEpoch(pipeline, base, first.with(refitAllowance).with(tuning)));
    for (; steps < totals.get(DecisionStages.UNFINISHED); steps++) {
      PassSpec step = PassSpec.of(MentionInput.NOTHING, RecoveryPass.STEP).with(refitAllowance);
      epoch(pipeline -> resolver.runEpoch(pipeline, resolution.atSameEpoch(base), step));
    }
    return resolution;
  }

  /** One pass of the {@link IdleSearch}, in so many epochs. */
  public ResolutionState runIdleSearchPass(long pass, int slices) {
    for (int index = 0; index < slices; index++) {
      Slice slice = new Slice(index, slices);
      epoch(pipeline -> IdleSearch.run(pipeline, models, settings, resolution, pass, slice));
    }
    return resolution;
  }

  private ResolutionState epoch(Function<Pipeline, PassResult> stages) {
    Workers observed =
        new Workers() {
          @Override
          public Sharding sharding() {
            return workers.sharding();
          }

          @Override
          public Counters run(Stage stage) {
            return workers.run(interceptor.apply(stage));
          }
        };
    Pipeline pipeline = new Pipeline(observed);
    PassResult outcome = stages.apply(pipeline);
    totals.add(pipeline.await());
    workers.endEpoch();
    totals.add(outcome.totals());
    rounds.addAll(outcome.rounds());
    resolution = outcome.resolution();
    return resolution;
  }

  public ResolutionState resolution() {
    return resolution;
  }

  public Model model() {
    return models.load(resolution.model().address());
  }

  /** The counts of all epochs so far. */
  public Counters totals() {
    return totals;
  }

  public List<Counters> rounds() {
    return rounds;
  }

  /** The entities likeliest to be false merges, the worst first. */
  public List<SuspectedFalseMerge> suspectedFalseMerges(int limit) {
    return FalseMergeDetector.run(workers, models, resolution, limit);
  }

  /** Gives each mention a confidence, for {@link #forEachRow}. They last until the next epoch. */
  public void computeConfidences() {
    if (resolution.mentions() > 0) {
      ConfidenceStages.run(workers, models, resolution);
    }
  }

  /** Gives the result's row for each mention on one shard. */
  public static void forEachRow(ShardLookup shard, RowConsumer consumer) {
    shard
        .rows()
        .scan(
            InferenceTables.MENTIONS,
            (handle, row) -> {
              consumer.accept(
                  ShardLookup.idOf(row),
                  EntityIds.format(shard.assignment(handle).entity()),
                  ConfidenceStages.confidenceOf(handle, shard.rows()));
              return true;
            });
  }
}
