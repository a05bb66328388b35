package coref.inference.stages.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RoundContext;
import coref.inference.context.ShardOverflowException;
import coref.inference.schema.LongMentions;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.QuarantineCounts;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.commonvalues.DetectCommonValuesStage;
import coref.inference.stages.commonvalues.RefillValueSketches;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.fitting.FindProlificEntitiesStage;
import coref.inference.stages.fitting.ModelFitter;
import coref.inference.stages.fitting.NewSourceDetector;
import coref.inference.stages.quarantine.UpdateQuarantineStage;
import coref.inference.stages.refit.ClearGenerationStage;
import coref.inference.stages.refit.CorpusSize;
import coref.inference.stages.refit.RescoreEntitiesStage;
import coref.inference.stages.rounds.BlockingStage;
import coref.model.Model;
import coref.model.mentions.Mention;
import coref.model.tuning.Tuning;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import java.util.function.Function;

/**
 * Makes the derived tables of inference anew from the record: the mentions, the entity id of each,
 * and the decisions. No mention changes its entity. It reads no old summary or key, and needs no
 * old model, so the record may come from another version of coref or from an export.
 *
 * <p>A mention that makes it fail is quarantined, and leaves its entity in the epoch that is built
 * on the result.
 *
 * <p>The entities are built one slice at a time, each in a pass that is written to disk before the
 * next begins. So memory follows the size of a slice, and not that of the corpus.
 */
public final class DerivedTableRebuild {
  /** A pass that is still too large then holds one huge entity, which no halving makes smaller. */
  private static final int MAX_HALVINGS = 5;

  /**
   * More unreadable mentions than both of these stop the rebuild. So many would lose their entity
   * ids to a bug that is better mended first.
   */
  private static final long MAX_UNREADABLE = 100;

  private static final double MAX_UNREADABLE_SHARE = 0.01;

  /**
   * Reads one mention as the stages of {@link PassExecutor#finishPass} do, and throws if they
   * would.
   */
  public interface MentionCheck extends Serializable {
    void read(Mention mention);
  }

  /** Runs stages on shards whose entities, pages and blocking index have been dropped. */
  public interface PassExecutor {
    /**
     * Runs the stages, and stores what they wrote for the passes that follow. It may instead return
     * the result of an earlier attempt, so that has to be serializable and the only effect.
     */
    default <T> T run(Function<Pipeline, T> stages) {
      return run(/* bounded= */ false, stages);
    }

    /**
     * The same. If bounded, it throws {@link ShardOverflowException} and stores nothing when a task
     * needs more than {@link InferenceSettings#taskBytes}.
     */
    <T> T run(boolean bounded, Function<Pipeline, T> stages);

    /**
     * Ends a pass that has built entities in this generation's tables. Its mentions are listed as
     * new in {@link coref.inference.schema.InferenceTables#CHANGES}.
     */
    void finishPass(Pipeline workers, ResolutionState resolution, Slice slice);

    MentionCheck mentionCheck();

    /** Drops the derived tables that earlier passes have written. */
    void reset();
  }

  /** The record does not assign each of its mentions to an entity. */
  public static final class IncompleteRecordException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    IncompleteRecordException(long mentions, long assigned) {
      super("%d of the %d mentions have no entity id".formatted(mentions - assigned, mentions));
    }
  }

  private final ModelStore models;
  private final InferenceSettings settings;
  private final PassExecutor passes;
  private final Tuning tuning;

  /** Null until it has been chosen. */
  private ModelRef fitted;

  private long mentions;

  /** A model that it has to fit gets the tuning. */
  public DerivedTableRebuild(
      ModelStore models, InferenceSettings settings, PassExecutor passes, Tuning tuning) {
    this.tuning = tuning;
    this.models = models;
    this.settings = settings;
    this.passes = passes;
  }

  /**
   * Returns the rebuilt resolution, whose counts are all taken from the record.
   *
   * @param previous says which generation holds the assignments
   * @param model the one to score under, or null to fit one
   */
  public ResolutionState run(ResolutionState previous, Model model) {
    for (long unreadable = 0; ; passes.reset()) {
      try {
        return attempt(previous, model);
      } catch (IncompleteRecordException | CancellationException e) {
        throw e;
      } catch (RuntimeException | StackOverflowError e) {
        if (Thread.currentThread().isInterrupted() || e instanceof UncheckedIOException) {
          throw e;
        }
        Counters found = quarantineUnreadable(e);
        unreadable += found.get(QuarantineUnreadableStage.FOUND);
        if (unreadable > Math.max(MAX_UNREADABLE, MAX_UNREADABLE_SHARE * mentions)) {
          throw new IllegalStateException(
              "%d mentions cannot be read, too many to quarantine. One is %s"
                  .formatted(unreadable, found.reports(QuarantineUnreadableStage.EXAMPLES).get(0)),
              e);
        }
      }
    }
  }

  /**
   * Reading every mention an extra time is expensive, so it is done only after a failure. That is
   * thrown again if all can be read.
   */
  private Counters quarantineUnreadable(Throwable failure) {
    String address = fitted == null ? null : fitted.address();
    Stage stage = new QuarantineUnreadableStage(models, address, passes.mentionCheck());
    return passes.run(
        workers -> {
          Counters found = workers.run(stage);
          if (found.get(QuarantineUnreadableStage.FOUND) == 0) {
            if (failure instanceof Error error) {
              throw error;
            }
            throw (RuntimeException) failure;
          }
          return found;
        });
  }

  private ResolutionState attempt(ResolutionState previous, Model model) {
    int generation = 1 - previous.generation();
    long retryRequests = previous.quarantine().retryRequests();
    Counters counts = passes.run(workers -> count(workers, generation, retryRequests));
    CorpusSize size =
        new CorpusSize(counts.get(CounterNames.ADDED), counts.get(CounterNames.COMPANIES));
    long shards = counts.get(CountRecordStage.SHARDS);
    mentions = size.mentions();
    if (mentions == 0) {
      // Withdrawn mentions may have conflicts and decisions.
      return ResolutionState.EMPTY
          .withConflicts(counts.get(CounterNames.CONFLICTS))
          .withDecisions(counts.get(DecisionStages.ACTIVE))
          .withContradicted(counts.get(DecisionStages.CONTRADICTED));
    }
    if (fitted == null) {
      fitted = model == null ? fit(previous, size, shards) : keep(model, previous, size, shards);
      if (previous.model() != null && !fitted.equals(previous.model())) {
        fitted = NewSourceDetector.inherit(fitted.replacing(previous.model()), previous.model());
      }
    }
    RefitProgress refit =
        fitted.equals(previous.model()) ? restarted(previous.refit()) : owed(previous.refit());
    RoundContext context =
        new RoundContext(
            previous.epoch() + 1,
            0,
            settings,
            models,
            fitted.address(),
            generation,
            RoundContext.BlockingMode.RESCORING);
    ResolutionState empty =
        resolution(context, fitted, refit, counts, new Counters(), retryRequests);
    Counters built = buildSlices(context, empty, shards);
    if (built.get(SummarizeForRebuildStage.SUMMARIZED) != size.mentions()) {
      throw new IncompleteRecordException(
          size.mentions(), built.get(SummarizeForRebuildStage.SUMMARIZED));
    }
    passes.run(workers -> workers.run(new ClearGenerationStage(previous.generation())));
    if (model == null && previous.model() != null && built.get(RescoreEntitiesStage.CROWDS) > 0) {
      // The old model has made false merges, which only a refit's review takes apart.
      refit = new RefitProgress(RefitPhase.OWED, null, null, 0);
    }
    return resolution(context, fitted, refit, counts, built, retryRequests);
  }

  private static Counters count(Workers workers, int generation, long retryRequests) {
    Counters counts =
        workers.run(new ClearGenerationStage(generation).then(new CountRecordStage(retryRequests)));
    counts.add(DecisionStages.rebuild(workers, 1 - generation));
    return counts;
  }

  /** A model that is given counts as tried on this corpus, so that no refit follows by itself. */
  private ModelRef keep(Model given, ResolutionState previous, CorpusSize size, long shards) {
    if (previous.model() != null && given.version().equals(previous.model().version())) {
      return previous.model();
    }
    ModelRef saved = passes.run(workers -> save(given, size));
    if (previous.model() == null) {
      sketch(saved.address(), shards);
    }
    return saved;
  }

  /** The old model cannot be read, as after an upgrade, but the sketches show what it listed. */
  private ModelRef fit(ResolutionState previous, CorpusSize size, long shards) {
    String address =
        passes.run(
            workers ->
                models.save(
                    ModelFitter.fit(
                        ModelFitter.collectSample(
                            workers, size.mentions(), new Counters(), settings.fitBytes()))));
    sketch(address, shards);
    return passes.run(
        workers -> {
          Model listing =
              models.load(address).with(DetectCommonValuesStage.underrated(workers)).with(tuning);
          return save(
              FindProlificEntitiesStage.addTo(listing, workers, settings, previous.generation()),
              size);
        });
  }

  /** An export has no sketches, and an earlier version has watched fewer kinds of values. */
  private void sketch(String model, long shards) {
    for (Slice next = firstSlice(shards); next != null; next = next.next()) {
      Slice slice = next;
      passes.run(
          workers ->
              RefillValueSketches.run(workers, models, model, mentions, slice, 0, (int) shards));
    }
  }

  private Slice firstSlice(long shards) {
    return Slice.firstOf(mentions, settings.sliceMentions() * shards);
  }

  private ModelRef save(Model model, CorpusSize size) {
    return new ModelRef(
        model.version(),
        models.save(model),
        size.mentions(),
        size.companies(),
        Math.min(model.corpusSize(), size.mentions()));
  }

  /**
   * What a refit had rescored is gone with the other derived tables. The model that it replaced may
   * be lost too, so it is dropped: its common values are detected again when they next occur.
   */
  private static RefitProgress restarted(RefitProgress refit) {
    if (refit == null) {
      return null;
    }
    return refit.phase() == RefitPhase.RESCORING
        ? new RefitProgress(RefitPhase.FITTING, null, null, 0)
        : new RefitProgress(refit.phase(), null, refit.slice(), 0);
  }

  /** The new model is no substitute for a refit's review, since a rebuild moves no mention. */
  private static RefitProgress owed(RefitProgress refit) {
    return refit == null || refit.forPurge()
        ? null
        : new RefitProgress(RefitPhase.OWED, null, null, 0);
  }

  private Counters buildSlices(RoundContext context, ResolutionState resolution, long shards) {
    Counters total = new Counters();
    for (Slice slice = firstSlice(shards); slice != null; slice = slice.next()) {
      SummarizeForRebuildStage next =
          new SummarizeForRebuildStage(context, slice, new long[(int) shards], 0);
      while (next != null) {
        SummarizeForRebuildStage step = next;
        try {
          Counters counters =
              passes.run(
                  step.halvings() < MAX_HALVINGS, workers -> build(workers, step, resolution));
          counters.sums().forEach(total::add);
          next = step.remainder(counters);
        } catch (ShardOverflowException e) {
          next = step.halved();
        }
      }
    }
    return total;
  }

  private Counters build(
      Pipeline workers, SummarizeForRebuildStage step, ResolutionState resolution) {
    Counters counters = workers.run(step);
    counters.add(workers.run(new RescoreEntitiesStage(step.context())));
    workers.add(new BlockingStage(step.context(), false));
    passes.finishPass(workers, resolution, step.slice());
    return counters;
  }

  private static ResolutionState resolution(
      RoundContext context,
      ModelRef model,
      RefitProgress refit,
      Counters counts,
      Counters built,
      long retryRequests) {
    return new ResolutionState(
        context.epoch(),
        counts.get(CounterNames.ADDED),
        built.get(RescoreEntitiesStage.CREATED),
        built.get(CounterNames.GAIN),
        counts.get(CounterNames.CONFLICTS),
        model,
        context.generation(),
        counts.get(CounterNames.UNSETTLED),
        refit,
        counts.get(CounterNames.ADDED),
        counts.get(CounterNames.COMPANIES),
        counts.get(DecisionStages.ACTIVE),
        counts.get(DecisionStages.CONTRADICTED),
        UpdateQuarantineStage.after(new QuarantineCounts(0, 0, retryRequests), counts),
        0,
        LongMentions.NONE.after(counts),
        0);
  }
}
