package coref.inference.stages.refit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RefitDiskSpace;
import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.WorkerFailure;
import coref.inference.dataflow.Workers;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.admission.DetectCommonValuesStage;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.admission.RecountCommonValues;
import coref.inference.stages.fitting.CollectTrainingSampleStage;
import coref.inference.stages.fitting.FindProlificEntitiesStage;
import coref.inference.stages.fitting.ModelFitter;
import coref.inference.stages.fitting.NewSourceDetector;
import coref.inference.stages.fitting.RefitTrial;
import coref.inference.stages.rounds.BlockingStage;
import coref.model.CommonValues;
import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Keeps the model fit for the corpus, without stopping the epochs.
 *
 * <p>A refit has three phases. The model is fitted on a sample, beside the epochs. Each epoch then
 * rescores one slice of the corpus into the other generation's tables, and the last one switches to
 * them. Finally each epoch reviews one slice of the entities under the new model. A corpus that is
 * tiny, or that this epoch has more than doubled, goes through all of it at once, unless its
 * mentions are too long for that.
 *
 * <p>A bulk load's model is fitted to all of its mentions while they are in the log. Any other load
 * ends in a refit, and until then has a model that is made for a larger corpus than it has seen.
 */
public final class RefitController {
  /**
   * The growth since the fit that calls for another, at the next pause in ingest. A small part of a
   * corpus has few entities of several mentions to learn from. A model of a quarter can fail the
   * gate on the entities that a day joins or splits (journal/loading-a-base.md).
   */
  private static final double REFIT_GROWTH = 2;

  /** A load refits sooner, so that no day soon after it has to. */
  private static final double GROWTH_BY_LOAD = 1.5;

  /** With this much, it does not wait for a pause. */
  private static final int REFIT_GROWTH_WHILE_BUSY = 32;

  /** A model that is this many times too large loses about 0.002 of F1. */
  private static final int MAX_OVERSIZE = 3;

  /** The share of repeats that a fit may have seen. */
  private static final double MAX_REPEATS = 0.05;

  private static final long TINY_CORPUS_MENTIONS = 10_000;

  /** An epoch that adds no more than this share of the corpus is no part of a load. */
  private static final double QUIET_EPOCH_SHARE = 0.01;

  private static final int QUIET_EPOCHS = 2;

  /** Nobody has asked for a purge's refit, so it takes little of each epoch. */
  private static final int PURGE_SLICES = 16;

  private static final long PURGE_FIT_WAIT_MILLIS = 1000;

  private static final String NO_ROOM = "the disks had no room for it, or its epochs kept failing";

  private static final RefitProgress TRYING = new RefitProgress(RefitPhase.TRYING, null, null, 0);
  private static final RefitProgress FITTING = new RefitProgress(RefitPhase.FITTING, null, null, 0);

  private final ModelStore models;
  private final InferenceSettings settings;
  private final BiFunction<Model, TrainingSampleBySource, RefitTrial> fitter;

  /** Lost with the distributor, whose successor fits again. */
  private CompletableFuture<RefitTrial> fitting;

  private boolean fittingForPurge;

  /** The epoch that has begun to rescore with it, or 0. Its pass may be thrown away. */
  private long usedIn;

  /** The corpus that it sees. */
  private CorpusSize sampledCorpus;

  private long sampledBytes;

  /** The part of the old model's {@link ModelRef#arrived} that it sees. */
  private Map<Integer, Long> sampledArrivals;

  /** A corpus's mentions, and how many of them are of companies. */
  public record CorpusSize(long mentions, long companies) {
    /** A type with less than this share is no reason to rescore all the rest. */
    private static final double MIN_TYPE_SHARE = 0.01;

    /** Whether it has grown so much that a refit is due, load or no load. */
    public boolean hasOutgrown(ModelRef model) {
      return hasGrown(REFIT_GROWTH, model);
    }

    /** Each type has weights of its own, and one may begin to come long after the other. */
    boolean hasGrown(double times, ModelRef model) {
      return mentions >= times * model.corpusSize()
          || hasGrown(times, model.companies(), companies)
          || hasGrown(times, model.corpusSize() - model.companies(), mentions - companies);
    }

    private boolean hasGrown(double times, long then, long now) {
      return now >= times * then && now >= MIN_TYPE_SHARE * mentions;
    }
  }

  /** The model in use, its tables, the score under it, and the refit under way or null. */
  public record ModelState(ModelRef model, int generation, long score, RefitProgress refit) {
    /** The model that this one has only just taken over from, or null. */
    public ModelRef predecessor() {
      return is(RefitPhase.REVIEWING) ? refit.model() : null;
    }

    ModelState with(RefitProgress refit) {
      return new ModelState(model, generation, score, refit);
    }

    boolean is(RefitPhase phase) {
      return refit != null && refit.phase() == phase;
    }

    boolean isForPurge() {
      return refit != null && refit.forPurge();
    }

    boolean isFitting() {
      return is(RefitPhase.TRYING) || is(RefitPhase.FITTING);
    }
  }

  public RefitController(ModelStore models, InferenceSettings settings) {
    this(models, settings, RefitTrial::of);
  }

  RefitController(
      ModelStore models,
      InferenceSettings settings,
      BiFunction<Model, TrainingSampleBySource, RefitTrial> fitter) {
    this.models = models;
    this.settings = settings;
    this.fitter = fitter;
  }

  public ModelRef save(Model model, CorpusSize size) {
    return new ModelRef(
        model.version(), models.save(model), size.mentions, size.companies, model.corpusSize());
  }

  /** Whether rescoring all that there was costs little beside an epoch that ends with so many. */
  public static boolean isCheap(ResolutionState previous, long mentions) {
    return previous.mentions() <= Math.max(TINY_CORPUS_MENTIONS, mentions / 2);
  }

  /**
   * The entities to review in this pass, or null. A refit that was made at once is reviewed at
   * once: its single slice would hold all that later passes add.
   */
  public Slice review(ModelState state, boolean refittedAtOnce) {
    boolean now = refittedAtOnce || models.diskSpaceForRefit() == RefitDiskSpace.ENOUGH;
    return now && state.is(RefitPhase.REVIEWING) && !state.isForPurge()
        ? state.refit.slice()
        : null;
  }

  /** The state once the search has reviewed a slice. */
  public static ModelState reviewed(ModelState state, Slice slice) {
    return state.with(
        slice.next() == null
            ? null
            : new RefitProgress(RefitPhase.REVIEWING, null, slice.next(), 0));
  }

  /** Runs after the epoch's mentions are admitted, and before they are resolved. */
  public ModelState beforeSearch(
      Workers workers,
      ResolutionState previous,
      ModelState state,
      CorpusSize size,
      boolean requested,
      MentionInput input) {
    if (state.model == null) {
      return new ModelState(fit(workers, input, size, CommonValues.NONE, 0), 0, 0, null);
    }
    // A model that is made for a larger corpus waits for the end of its load.
    boolean outgrown = state.model.madeFor() <= size.mentions && size.hasOutgrown(state.model);
    boolean due =
        input.beginsLoad() || (isCheap(previous, size.mentions) && (requested || outgrown));
    long epoch = previous.epoch() + 1;
    if (!due
        || !models.mayRefitImmediately()
        || hasTooMuchText(previous, workers.sharding().shards())
        || (previous.decisions() > 0 && !waitingChains(workers, state, epoch, null).isEmpty())) {
      return state;
    }
    abandon(workers, state);
    CommonValues common = models.load(state.model.address()).commonValues();
    ModelRef model = fit(workers, input, size, common, state.generation);
    RefitProgress refit = new RefitProgress(RefitPhase.RESCORING, model, new Slice(0, 1), 0);
    return rescore(workers, state.with(refit), epoch, false, true);
  }

  /** For a single slice, however few the mentions are. */
  private boolean hasTooMuchText(ResolutionState corpus, int shards) {
    return corpus.longMentions().bytesOfLongest(corpus.mentions()) / shards > settings.textBytes();
  }

  /**
   * Adds values that have turned common to the model in use. A model that has just taken over also
   * gets those that its predecessor was given while the corpus was being rescored.
   */
  public ModelState addCommonValues(ModelState state, Map<Long, Long> reported) {
    ModelRef predecessor = state.predecessor();
    if (reported.isEmpty() && predecessor == null) {
      return state;
    }
    Model model = models.load(state.model.address()).with(CommonValues.NONE.with(reported));
    RefitProgress refit = state.refit;
    if (predecessor != null) {
      model = model.with(models.load(predecessor.address()).commonValues());
      refit = refit.forPurge() ? null : refit.with(null);
    }
    return amend(state.with(refit), model);
  }

  /** Takes the values that are no longer common off the list of the model in use. */
  public ModelState recountCommonValues(Workers workers, ModelState state) {
    String address = state.model.address();
    return amend(
        state, models.load(address).withOnly(RecountCommonValues.of(workers, models, address)));
  }

  private ModelState amend(ModelState state, Model model) {
    ModelRef old = state.model;
    ModelRef amended =
        model.version().equals(old.version())
            ? old
            : new ModelRef(
                model.version(),
                models.save(model),
                old.corpusSize(),
                old.companies(),
                old.madeFor(),
                old.arrived(),
                old.refitGivenUp(),
                old.timesGivenUp());
    return new ModelState(amended, state.generation, state.score, state.refit);
  }

  /** Runs after the search: takes a refit one step on, and begins one if it is due. */
  public ModelState afterSearch(
      Workers workers,
      ResolutionState previous,
      ModelState state,
      CorpusSize size,
      boolean requested) {
    long epoch = previous.epoch() + 1;
    forgetStaleFit(state, epoch);
    if (state.is(RefitPhase.OWED)) {
      return request(state);
    }
    long added = size.mentions - previous.mentions();
    if (requested) {
      state = request(state);
    } else if (size.hasGrown(REFIT_GROWTH_WHILE_BUSY, state.model)
        && !state.is(RefitPhase.RESCORING)
        && !state.isFitting()) {
      state = state.with(TRYING);
    } else if (state.is(RefitPhase.DUE)
        || (state.refit == null && isDue(state.model, previous, size))) {
      state = state.with(awaitQuietEpochs(state.refit, added <= QUIET_EPOCH_SHARE * size.mentions));
    }
    RefitDiskSpace room = models.diskSpaceForRefit();
    if (room == RefitDiskSpace.NONE && state.refit != null && state.refit.needsDiskSpace()) {
      return giveUp(workers, state, NO_ROOM);
    }
    boolean advancing = room == RefitDiskSpace.ENOUGH;
    boolean fitted =
        (state.is(RefitPhase.TRYING) || (advancing && state.is(RefitPhase.FITTING)))
            && hasFitted(workers, state, size, added);
    if (fitted && ranOutOfMemory()) {
      return giveUp(workers, asTried(state, size), "its fit needed more memory than the heap has");
    }
    if (fitted && state.is(RefitPhase.TRYING)) {
      state = applyTrial(state);
      // What came after the sample may call for another, and there may be no next epoch to ask.
      if (state.refit == null && isDue(state.model, previous, size)) {
        state = state.with(awaitQuietEpochs(null, false));
      }
    }
    if (fitted && advancing && state.is(RefitPhase.FITTING)) {
      int least =
          state.isForPurge()
              ? (int) Math.min(PURGE_SLICES, size.mentions / (2 * TINY_CORPUS_MENTIONS))
              : 1;
      Slice first = new Slice(0, Math.max(least, slices(size, workers.sharding().shards())));
      Model model =
          withProlific(
              takeTrial().model().with(DetectCommonValuesStage.underrated(workers)),
              workers,
              state.generation);
      usedIn = epoch;
      state =
          state.with(
              new RefitProgress(
                  RefitPhase.RESCORING, save(model, sampledCorpus), first, 0, state.isForPurge()));
    }
    if (!state.is(RefitPhase.RESCORING)) {
      return state;
    }
    // A purge's model will call for no refit, so it gets the review that the old one calls for.
    if (state.isForPurge()
        && state.refit.slice().next() == null
        && isDue(state.model, previous, size)) {
      state = request(state);
    }
    return rescore(workers, state, epoch, true, advancing);
  }

  private boolean isDue(ModelRef model, ResolutionState previous, CorpusSize size) {
    return isOversized(model, size)
        || isOutgrown(model, previous, size)
        || NewSourceDetector.needsRefit(model, models, size.mentions);
  }

  /** Notes that a refit is needed. One that is rescoring will do, but not for a purge alone. */
  public static ModelState request(ModelState state) {
    RefitProgress refit = state.refit;
    return state.with(
        state.is(RefitPhase.RESCORING)
            ? new RefitProgress(refit.phase(), refit.model(), refit.slice(), refit.score())
            : FITTING);
  }

  /**
   * Runs after {@link #afterSearch}. If a refit cannot help an entity that nears its limit, the
   * model in use lists the prolific entities itself, and only those are rescored. So does a model
   * that has just taken over, for an entity that has outgrown its row since the fit: once at its
   * limit, that would never call for another refit.
   *
   * @param before the state that {@code afterSearch} was given
   * @param last whether this is the epoch's last pass. An earlier one never has room
   */
  public ModelState listProlificWithoutRefit(
      Workers workers,
      ModelState before,
      ModelState state,
      long epoch,
      boolean last,
      Counters totals) {
    boolean givenUp = state.model.refitGivenUp() != null;
    boolean outgrown = totals.get(CounterNames.OUTGROWN) > 0;
    boolean due =
        (givenUp && (outgrown || (before.refit != null && state.refit == null)))
            || (outgrown && last && models.diskSpaceForRefit() != RefitDiskSpace.ENOUGH)
            || (state.generation != before.generation
                && InPlaceRescoring.anyOutgrown(
                    workers, rescoring(epoch, state.model, state.generation)));
    // A rescoring takes its slices by the pages, which must stay.
    if (!due || state.is(RefitPhase.RESCORING)) {
      return state;
    }
    Model listing = withProlific(models.load(state.model.address()), workers, state.generation);
    ModelRef amended = amend(state, listing).model;
    if (amended.equals(state.model)) {
      return state;
    }
    long gain =
        InPlaceRescoring.run(
            workers,
            rescoring(epoch, state.model, state.generation),
            rescoring(epoch, amended, state.generation),
            totals);
    return new ModelState(amended, state.generation, state.score + gain, state.refit);
  }

  private RoundContext rescoring(long epoch, ModelRef model, int generation) {
    return new RoundContext(
        epoch,
        0,
        settings,
        models,
        model.address(),
        generation,
        RoundContext.BlockingMode.RESCORING);
  }

  /** The sample of another refit, or of a failed attempt, may hold what a purge is to remove. */
  private void forgetStaleFit(ModelState state, long epoch) {
    if (!state.isFitting()
        || state.isForPurge() != fittingForPurge
        || (usedIn != 0 && usedIn != epoch)) {
      fitting = null;
    }
  }

  /** So many that none has too many mentions for a shard, or too many bytes. */
  private int slices(CorpusSize size, int shards) {
    long perSlice = settings.sliceMentions() * shards;
    long byCount = (size.mentions + perSlice - 1) / perSlice;
    long byBytes = 1 + sampledBytes / shards / settings.textBytes();
    return Math.toIntExact(Math.max(byCount, byBytes));
  }

  /** Takes the place of {@link #afterSearch}: the refit is paused, or is given up. */
  public ModelState duringRecovery(
      Workers workers, ModelState state, CorpusSize size, long epoch, RecoveryPass recovery) {
    if (recovery.action() == RecoveryPass.RecoveryAction.ABANDON_REFIT) {
      return giveUp(
          workers, asTried(state, size), "its epoch failed, or needed more memory than a task has");
    }
    return standStill(workers, state, epoch);
  }

  /** The model counts as tried on this corpus, or the same refit would be due again at once. */
  private static ModelState asTried(ModelState state, CorpusSize size) {
    ModelRef old = state.model;
    ModelRef tried =
        new ModelRef(
            old.version(),
            old.address(),
            size.mentions,
            size.companies,
            Math.min(old.madeFor(), size.mentions));
    return new ModelState(tried.replacing(old), state.generation, state.score, state.refit);
  }

  /** Takes the place of {@link #afterSearch}: no refit begins or advances. */
  public ModelState standStill(Workers workers, ModelState state, long epoch) {
    forgetStaleFit(state, epoch);
    if (!state.is(RefitPhase.RESCORING)) {
      return state;
    }
    return models.diskSpaceForRefit() == RefitDiskSpace.NONE
        ? giveUp(workers, state, NO_ROOM)
        : rescore(workers, state, epoch, true, false);
  }

  /** The snapshots say so until a refit has made up for it, which the distributor requests. */
  private ModelState giveUp(Workers workers, ModelState state, String reason) {
    ModelRef kept = state.model.withRefitGivenUp(reason);
    return abandon(workers, new ModelState(kept, state.generation, state.score, state.refit));
  }

  private ModelState abandon(Workers workers, ModelState state) {
    fitting = null;
    if (state.is(RefitPhase.RESCORING)) {
      workers.run(new ClearGenerationStage(1 - state.generation));
    }
    return state.with(null);
  }

  /** Fits to a whole bulk load, or else to the stored mentions, for the corpus that is expected. */
  private ModelRef fit(
      Workers workers, MentionInput input, CorpusSize stored, CommonValues common, int generation) {
    MentionInput unread = input.namePass() == null ? null : input.namePass().unread();
    if (unread != null) {
      TrainingSampleBySource sample =
          ModelFitter.collectSample(workers, unread, settings.fitBytes());
      CorpusSize whole =
          new CorpusSize(
              sample.samples().stream().mapToLong(TrainingSample::offered).sum(),
              sample.samples().stream().mapToLong(own -> own.offered(Mention.Type.COMPANY)).sum());
      return save(withProlific(ModelFitter.fit(sample).with(common), workers, generation), whole);
    }
    TrainingSampleBySource sample =
        ModelFitter.collectSample(workers, new Counters(), settings.fitBytes());
    double ahead = Math.max(1, (double) input.expectedCorpus() / stored.mentions);
    sample.samples().forEach(own -> own.extrapolate(ahead));
    return save(withProlific(ModelFitter.fit(sample).with(common), workers, generation), stored);
  }

  private Model withProlific(Model model, Workers workers, int generation) {
    return FindProlificEntitiesStage.addTo(model, workers, settings, generation);
  }

  /** At the end of a load. A fit to mentions that are still in the log takes each repeat as new. */
  public static boolean hasSeenRepeats(ModelRef model, CorpusSize size) {
    return model.corpusSize() > (1 + MAX_REPEATS) * size.mentions;
  }

  private static boolean isOversized(ModelRef model, CorpusSize size) {
    return model.madeFor() > MAX_OVERSIZE * size.mentions;
  }

  private static boolean isOutgrown(ModelRef model, ResolutionState previous, CorpusSize size) {
    boolean loaded = 4 * size.mentions >= 5 * previous.mentionsWhenSettled();
    return size.hasGrown(loaded ? GROWTH_BY_LOAD : REFIT_GROWTH, model);
  }

  /**
   * A load would outgrow the new model too, so wait for it to end. One quiet epoch may only be its
   * feeds backing off.
   */
  private static RefitProgress awaitQuietEpochs(RefitProgress due, boolean quiet) {
    Slice lull = new Slice(0, QUIET_EPOCHS);
    if (quiet) {
      lull = (due == null ? lull : due.slice()).next();
    }
    return lull == null ? TRYING : new RefitProgress(RefitPhase.DUE, null, lull, 0);
  }

  /** Begins the fit if need be. An epoch that has added nothing waits for it to finish. */
  private boolean hasFitted(Workers workers, ModelState state, CorpusSize size, long added) {
    if (fitting == null) {
      Model old = models.load(state.model.address());
      Counters survey = new Counters();
      TrainingSampleBySource sample =
          ModelFitter.collectSample(workers, survey, settings.fitBytes());
      sampledCorpus = size;
      sampledArrivals = state.model.arrived();
      sampledBytes = survey.get(CollectTrainingSampleStage.BYTES);
      fitting = CompletableFuture.supplyAsync(() -> fitter.apply(old, sample));
      fittingForPurge = state.isForPurge();
      usedIn = 0;
    }
    sampledArrivals = NewSourceDetector.stillCounted(sampledArrivals, state.model);
    if (state.isForPurge() && added <= 0) {
      fitting
          .handle((trial, failure) -> null)
          .completeOnTimeout(null, PURGE_FIT_WAIT_MILLIS, MILLISECONDS)
          .join();
      return fitting.isDone();
    }
    return added <= 0 || fitting.isDone();
  }

  /** Waits for the fit. Another would need as much, and each may take the process down. */
  private boolean ranOutOfMemory() {
    return fitting
        .handle((trial, failure) -> failure != null && WorkerFailure.ranOutOfMemory(failure))
        .join();
  }

  /** Forgets a fit that has failed, so that the next attempt makes another. */
  private RefitTrial takeTrial() {
    CompletableFuture<RefitTrial> fitted = fitting;
    fitting = fitted.isCompletedExceptionally() ? null : fitted;
    return fitted.join();
  }

  /**
   * Either way the old model counts as tried, so that a refit without disk space is not begun
   * daily. Only what came after the sample stays counted, so refits end when the mentions do.
   */
  private ModelState applyTrial(ModelState state) {
    RefitTrial trial = takeTrial();
    ModelRef old = state.model;
    // The regret is an average, which hides what a model of too small a corpus gets wrong.
    boolean ofItsSize =
        !isOversized(old, sampledCorpus)
            && !sampledCorpus.hasGrown(GROWTH_BY_LOAD, old)
            && sampledCorpus.mentions < REFIT_GROWTH * old.madeFor();
    // So it hides a new source's errors, if the fit could not tell that source apart.
    boolean stays =
        ofItsSize
            && !trial.isWorthRescoring()
            && !NewSourceDetector.hasUnfamiliar(old, sampledCorpus.mentions);
    fitting = stays ? null : fitting;
    ModelRef tried =
        new ModelRef(
                old.version(),
                old.address(),
                sampledCorpus.mentions,
                sampledCorpus.companies,
                old.madeFor())
            .withArrived(NewSourceDetector.since(sampledArrivals, old));
    return new ModelState(
        tried.replacing(old), state.generation, state.score, stays ? null : FITTING);
  }

  private Set<Long> waitingChains(Workers workers, ModelState state, long epoch, Slice slice) {
    return LongChains.thatHaveToWait(
        workers, rescoring(epoch, state.model, state.generation), slice);
  }

  /** Unless it is advancing, it only keeps the earlier slices up to date. */
  private ModelState rescore(
      Workers workers, ModelState state, long epoch, boolean dispatched, boolean advancing) {
    RefitProgress refit = state.refit;
    int other = 1 - state.generation;
    RoundContext context = rescoring(epoch, refit.model(), other);
    // A refit that is made at once has asked before its fit.
    Set<Long> waiting =
        advancing && dispatched ? waitingChains(workers, state, epoch, refit.slice()) : Set.of();
    workers.run(new SummarizeForRefitStage(context, refit.slice(), dispatched, advancing, waiting));
    long score =
        refit.score() + workers.run(new RescoreEntitiesStage(context)).get(CounterNames.GAIN);
    workers.run(new BlockingStage(context, false));
    Slice next = advancing && waiting.isEmpty() ? refit.slice().next() : refit.slice();
    if (next != null) {
      return state.with(
          new RefitProgress(RefitPhase.RESCORING, refit.model(), next, score, refit.forPurge()));
    }
    workers.run(new ClearGenerationStage(state.generation));
    Slice first = new Slice(0, refit.slice().of());
    ModelRef successor =
        refit.forPurge()
            ? refit.model().replacingUnreviewed(state.model)
            : refit.model().makingUpFor(state.model);
    // A refit that is made at once has sampled all that there is.
    return new ModelState(
        dispatched ? NewSourceDetector.inherit(successor, state.model, models) : successor,
        other,
        score,
        new RefitProgress(RefitPhase.REVIEWING, state.model, first, 0, refit.forPurge()));
  }
}
