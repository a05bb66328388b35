package coref.inference.stages.refit;

import coref.dataflow.Counters;
import coref.dataflow.Workers;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RefitDiskSpace;
import coref.inference.context.RoundContext;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.commonvalues.DetectCommonValuesStage;
import coref.inference.stages.fitting.CollectTrainingSampleStage;
import coref.inference.stages.fitting.ModelFitter;
import coref.inference.stages.fitting.NewSourceDetector;
import coref.inference.stages.fitting.RefitTrial;
import coref.inference.stages.refit.RefitPolicy.Demand;
import coref.inference.stages.rounds.BlockingStage;
import coref.model.CommonValues;
import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import coref.model.tuning.Tuning;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Runs one pass's share of a refit, as the {@link RefitPolicy} says.
 *
 * <p>A refit has three parts. The model is fitted on a sample, beside the epochs. Each epoch then
 * rescores one slice of the corpus into the other generation's tables, and the last one switches to
 * them. Finally each epoch reviews one slice of the entities under the new model. A corpus that is
 * tiny, or that this epoch has more than doubled, goes through all of it at once, unless its
 * mentions are too long for that.
 *
 * <p>A base's model is fitted to its survey, before most of its mentions have come. Any other load
 * ends in a refit, and until then has a model that is made for a larger corpus than it has seen.
 */
public final class RefitRunner {
  /** Nobody has asked for a purge's refit, so it takes little of each epoch. */
  private static final int PURGE_SLICES = 16;

  /**
   * Each slice scans all assignments and opens most blocks of text, so a large shard takes no more
   * slices than this if its memory allows. One of them then costs about half as much as a day.
   */
  private static final int USUAL_SLICES = 16;

  /** For each shard. An epoch of so many keeps nobody waiting long. */
  private static final long SHORT_SLICE_MENTIONS = 50_000;

  /** A base has only paused, until other feeds have added this share to what it has stored. */
  private static final double MAX_SHARE_BESIDE_BASE = 0.01;

  /** A fit that is lost so often may be what ends its distributors. */
  private static final int MAX_LOST_FITS = 10;

  private static final String NO_ROOM = "the disks had no room for it, or its epochs kept failing";

  private final Workers workers;
  private final ModelStore models;
  private final InferenceSettings settings;
  private final BackgroundFit fit;
  private final ResolutionState previous;
  private final PassSpec spec;
  private final boolean isPartOfBase;
  private final long epoch;
  private final ModelAmender amender;

  public RefitRunner(
      Workers workers,
      ModelStore models,
      InferenceSettings settings,
      BackgroundFit fit,
      ResolutionState previous,
      PassSpec spec) {
    this.workers = workers;
    this.models = models;
    this.settings = settings;
    this.fit = fit;
    this.previous = previous;
    this.spec = spec;
    this.isPartOfBase = spec.kind() instanceof PassKind.ByName;
    this.epoch = previous.epoch() + 1;
    this.amender = new ModelAmender(workers, models, settings, epoch);
  }

  /** Fits the first model, or makes a whole refit at once if one is due and that is cheap. */
  public ModelState beforeSearch(ModelState state, CorpusSize size) {
    if (state.model() == null) {
      return new ModelState(fitNow(size, CommonValues.NONE, tuningAfter(state), 0), 0, 0, null);
    }
    // A model that is made for a larger corpus waits for the end of its load.
    boolean outgrown =
        state.model().madeFor() <= size.mentions() && size.hasOutgrown(state.model());
    boolean due =
        spec.kind() instanceof PassKind.LoadStart
            || (RefitPolicy.isCheap(previous, size.mentions())
                && (spec.refitRequested() || outgrown));
    if (!due
        || !spec.refitAllowance().atOnce()
        || hasTooMuchTextForOneSlice()
        || (previous.decisions() > 0 && !waitingChains(state, null).isEmpty())) {
      return state;
    }
    abandon(state);
    CommonValues common = models.load(state.model().address()).commonValues();
    ModelRef model = fitNow(size, common, tuningAfter(state), state.generation());
    RefitProgress refit = new RefitProgress(RefitPhase.RESCORING, model, new Slice(0, 1), 0);
    return rescore(state.withRefit(refit), /* dispatched= */ false, /* advancing= */ true);
  }

  /**
   * The entities to review in this pass, or null. A refit that was made at once is reviewed at
   * once: its single slice would hold all that later passes add.
   */
  public Slice sliceToReview(ModelState state, boolean refittedAtOnce) {
    boolean now = refittedAtOnce || room() == RefitDiskSpace.ENOUGH;
    return now && state.is(RefitPhase.REVIEWING) && !state.isForPurge()
        ? state.refit().slice()
        : null;
  }

  /** Takes a refit one step on, and begins one if it is due. */
  public ModelState afterSearch(
      ModelState state, CorpusSize size, boolean needed, Counters totals) {
    long added = size.mentions() - previous.mentions();
    if (added > 0 && !isPartOfBase && size.mentions() < state.model().corpusSize()) {
      state = state.with(NewSourceDetector.addBesideBase(state.model(), added));
    }
    ModelState next = advance(state, size, needed);
    // A rescoring takes its slices by the pages, which must stay.
    return needsProlificList(state, next, totals) && !next.is(RefitPhase.RESCORING)
        ? amender.listProlificEntities(next, totals)
        : next;
  }

  ModelState advance(ModelState before, CorpusSize size, boolean requested) {
    fit.forgetIfStale(before, epoch);
    Demand demand = requested ? Demand.REQUESTED : demand(before.model(), size);
    ModelState state =
        before.withRefit(
            RefitPolicy.afterDemand(before.refit(), demand, RefitPolicy.isQuiet(previous, size)));
    if (before.is(RefitPhase.OWED)) {
      return state;
    }
    return switch (RefitPolicy.nextAction(state.refit(), room())) {
      case WAIT -> state;
      case TRY_MODEL -> onceFitted(state, size, fitted -> judgeTrial(fitted, size));
      case FIT_MODEL -> onceFitted(state, size, fitted -> beginRescoring(fitted, size));
      case RESCORE_SLICE -> rescoreAfterSearch(state, size, /* advancing= */ true);
      case UPDATE_SLICES -> rescoreAfterSearch(state, size, /* advancing= */ false);
      case GIVE_UP -> giveUp(state, NO_ROOM);
    };
  }

  /** Takes the place of {@link #afterSearch} in an epoch that has failed without any mention. */
  public ModelState giveUpAfterFailure(ModelState state, CorpusSize size) {
    return giveUp(asTried(state, size), "its epoch failed, or needed more memory than a task has");
  }

  /** Takes the place of {@link #afterSearch}: the refit is paused. */
  public ModelState duringRecovery(ModelState state, CorpusSize size, boolean needed) {
    ModelState paused = standStill(state);
    return needed ? paused.withRefit(RefitPolicy.request(paused.refit())) : paused;
  }

  /** Takes the place of {@link #afterSearch}: no refit begins or advances. */
  public ModelState standStill(ModelState state) {
    fit.forgetIfStale(state, epoch);
    if (!state.is(RefitPhase.RESCORING)) {
      return state;
    }
    return room() == RefitDiskSpace.NONE
        ? giveUp(state, NO_ROOM)
        : rescore(state, /* dispatched= */ true, /* advancing= */ false);
  }

  private Demand demand(ModelRef model, CorpusSize size) {
    if (RefitPolicy.isUrgent(model, size)) {
      return Demand.URGENT;
    }
    return isOutgrown(model, size) ? Demand.OUTGROWN : Demand.NONE;
  }

  private boolean isOutgrown(ModelRef model, CorpusSize size) {

    boolean mayBeInBase =
        isPartOfBase
            || (size.mentions() >= previous.mentions()
                && NewSourceDetector.besideBase(model) <= MAX_SHARE_BESIDE_BASE * size.mentions());
    return RefitPolicy.isOfAnotherSize(model, previous, size, mayBeInBase)
        || NewSourceDetector.needsRefit(model, models, size.mentions());
  }

  private RefitDiskSpace room() {
    return spec.refitAllowance().diskSpace().get();
  }

  /** Begins the fit if need be, and takes the next step if its result is there. */
  private ModelState onceFitted(ModelState state, CorpusSize size, UnaryOperator<ModelState> next) {
    if (!fit.hasBegun()) {
      if (state.refit().fitsBegun() >= MAX_LOST_FITS) {
        return giveUp(asTried(state, size), "its fit kept failing, or ending with its distributor");
      }
      Model old = models.load(state.model().address());
      Counters survey = new Counters();
      TrainingSampleBySource sample =
          ModelFitter.collectSample(workers, size.mentions(), survey, settings.fitBytes());
      long bytes = survey.get(CollectTrainingSampleStage.BYTES);
      fit.begin(state, old, sample, new BackgroundFit.Sampled(size, bytes));
      if (!fit.isAwaited()) {
        return state.withRefit(state.refit().afterBeginningFit());
      }
      if (size.mentions() / workers.sharding().shards() > SHORT_SLICE_MENTIONS) {
        return state; // A day that has arrived meanwhile is not to wait for a slice as well.
      }
    }
    if (!fit.isReady(state, size.mentions() > previous.mentions())) {
      return state;
    }
    return fit.ranOutOfMemory()
        ? giveUp(asTried(state, size), "its fit needed more memory than the heap has")
        : next.apply(state);
  }

  /**
   * Either way the old model counts as tried, so that a refit without disk space is not begun
   * daily. Only what came after the sample stays counted, so refits end when the mentions do.
   */
  private ModelState judgeTrial(ModelState state, CorpusSize size) {
    RefitTrial trial = fit.result();
    ModelRef old = state.model();
    CorpusSize sampled = fit.sampled().corpus();
    ModelRef tried =
        new ModelRef(
                old.version(),
                old.address(),
                sampled.mentions(),
                sampled.companies(),
                old.madeFor())
            .withArrived(NewSourceDetector.since(fit.sampledArrivals(), old))
            .replacing(old);
    // The regret hides a new source's errors, if the fit could not tell that source apart.
    boolean hasFoundRegister =
        NewSourceDetector.hasNewFeeds(old, sampled.mentions())
            && trial.model().sources().countOfAllTypes()
                > models.load(old.address()).sources().countOfAllTypes();
    if (RefitPolicy.suitsSample(old, sampled)
        && !hasFoundRegister
        && !trial.isWorthRescoring()
        && !NewSourceDetector.hasUnfamiliar(old, sampled.mentions())) {
      fit.forget();
      // What came after the sample may call for another, and there may be no next epoch to ask.
      Demand demand = isOutgrown(tried, size) ? Demand.OUTGROWN : Demand.NONE;
      return state.with(tried).withRefit(RefitPolicy.afterDemand(null, demand, /* quiet= */ false));
    }
    ModelState chosen = state.with(tried).withRefit(RefitPolicy.FITTING);
    return room() == RefitDiskSpace.ENOUGH ? beginRescoring(chosen, size) : chosen;
  }

  private ModelState beginRescoring(ModelState state, CorpusSize size) {
    long least =
        state.isForPurge()
            ? Math.min(PURGE_SLICES, size.mentions() / (2 * RefitPolicy.TINY_CORPUS_MENTIONS))
            : 1;
    Slice first = new Slice(0, Math.toIntExact(Math.max(least, slices(size))));
    Model model =
        amender.withProlific(
            fit.result().model().with(DetectCommonValuesStage.underrated(workers)),
            state.generation());
    fit.markUsedIn(epoch);
    ModelRef saved = fit.sampled().corpus().save(model.with(tuningAfter(state)), models);
    RefitProgress refit =
        new RefitProgress(RefitPhase.RESCORING, saved, first, 0, state.isForPurge());
    return rescoreAfterSearch(state.withRefit(refit), size, /* advancing= */ true);
  }

  /** So many that none has too many mentions for a shard, or too many bytes. */
  private long slices(CorpusSize size) {
    int shards = workers.sharding().shards();
    long wanted = Math.max(SHORT_SLICE_MENTIONS, 1 + size.mentions() / shards / USUAL_SLICES);
    long perSlice = Math.min(wanted, settings.sliceMentions()) * shards;
    long byCount = (size.mentions() + perSlice - 1) / perSlice;
    return Math.max(byCount, 1 + fit.sampled().bytes() / shards / settings.textBytes());
  }

  private boolean hasTooMuchTextForOneSlice() {
    long bytes = previous.longMentions().bytesOfLongest(previous.mentions());
    return bytes / workers.sharding().shards() > settings.textBytes();
  }

  private ModelState rescoreAfterSearch(ModelState state, CorpusSize size, boolean advancing) {
    // A purge's model will call for no refit, so it gets the review that the old one calls for.
    boolean needsReview =
        state.isForPurge()
            && state.refit().slice().next() == null
            && isOutgrown(state.model(), size);
    ModelState next = needsReview ? state.withRefit(RefitPolicy.request(state.refit())) : state;
    return rescore(next, /* dispatched= */ true, advancing);
  }

  /**
   * @param dispatched whether the pass's mentions have their entities already
   * @param advancing if not, it only keeps the earlier slices up to date
   */
  private ModelState rescore(ModelState state, boolean dispatched, boolean advancing) {
    RefitProgress refit = state.refit();
    int other = 1 - state.generation();
    RoundContext context = amender.rescoring(refit.model(), other);
    // A refit that is made at once has asked before its fit.
    Set<Long> waiting = advancing && dispatched ? waitingChains(state, refit.slice()) : Set.of();
    workers.run(new SummarizeForRefitStage(context, refit.slice(), dispatched, advancing, waiting));
    long score =
        refit.score() + workers.run(new RescoreEntitiesStage(context)).get(CounterNames.GAIN);
    workers.run(new BlockingStage(context, false));
    Slice next = advancing && waiting.isEmpty() ? refit.slice().next() : refit.slice();
    if (next != null) {
      return state.withRefit(
          new RefitProgress(RefitPhase.RESCORING, refit.model(), next, score, refit.forPurge()));
    }
    workers.run(new ClearGenerationStage(state.generation()));
    Slice first = new Slice(0, refit.slice().of());
    ModelRef successor =
        refit.forPurge()
            ? refit.model().replacingUnreviewed(state.model())
            : refit.model().makingUpFor(state.model());
    // A refit that is made at once has sampled all that there is.
    return new ModelState(
        dispatched ? NewSourceDetector.inherit(successor, state.model(), models) : successor,
        other,
        score,
        new RefitProgress(RefitPhase.REVIEWING, state.model(), first, 0, refit.forPurge()));
  }

  private Set<Long> waitingChains(ModelState state, Slice slice) {
    return LongChains.thatHaveToWait(
        workers, amender.rescoring(state.model(), state.generation()), slice);
  }

  /**
   * If a refit cannot help an entity that nears its limit, the model in use has to list the
   * prolific entities itself. So does a model that has just taken over, for an entity that has
   * outgrown its row since the fit: once at its limit, that would never call for another refit.
   * Only an epoch's last pass ever has room for a refit, and a base is to need none.
   */
  private boolean needsProlificList(ModelState before, ModelState after, Counters totals) {
    boolean givenUp = after.model().refitGivenUp() != null;
    boolean outgrown = totals.get(CounterNames.OUTGROWN) > 0;
    return (givenUp && (outgrown || (before.refit() != null && after.refit() == null)))
        || (outgrown && isPartOfBase)
        || (outgrown && spec.published() != null && room() != RefitDiskSpace.ENOUGH)
        || (after.generation() != before.generation()
            && InPlaceRescoring.anyOutgrown(
                workers, amender.rescoring(after.model(), after.generation())));
  }

  /** The model counts as tried on this corpus, or the same refit would be due again at once. */
  private static ModelState asTried(ModelState state, CorpusSize size) {
    ModelRef old = state.model();
    ModelRef tried =
        new ModelRef(
            old.version(),
            old.address(),
            size.mentions(),
            size.companies(),
            Math.min(old.madeFor(), size.mentions()));
    return state.with(tried.replacing(old));
  }

  /** The snapshots say so until a refit has made up for it, which the distributor requests. */
  private ModelState giveUp(ModelState state, String reason) {
    return abandon(state.with(state.model().afterGivingUp(reason)));
  }

  private ModelState abandon(ModelState state) {
    fit.forget();
    if (state.is(RefitPhase.RESCORING)) {
      workers.run(new ClearGenerationStage(1 - state.generation()));
    }
    return state.withRefit(null);
  }

  /**
   * Fits to the survey of a base, or else to the stored mentions, for the corpus that is expected.
   */
  private ModelRef fitNow(CorpusSize stored, CommonValues common, Tuning tuning, int generation) {
    TrainingSampleBySource sample;
    CorpusSize seen = stored;
    if (spec.kind() instanceof PassKind.ByName base && base.survey() != null) {
      sample = base.survey().collectSample(workers, settings.fitBytes());
      seen =
          new CorpusSize(
              sample.samples().stream().mapToLong(TrainingSample::offered).sum(),
              sample.samples().stream().mapToLong(own -> own.offered(Mention.Type.COMPANY)).sum());
    } else {
      sample =
          ModelFitter.collectSample(
              workers, stored.mentions(), new Counters(), settings.fitBytes());
      long expected = spec.kind() instanceof PassKind.LoadStart load ? load.expectedCorpus() : 0;
      double ahead = Math.max(1, (double) expected / stored.mentions());
      sample.samples().forEach(own -> own.extrapolate(ahead));
    }
    return seen.save(
        amender.withProlific(ModelFitter.fit(sample).with(common), generation).with(tuning),
        models);
  }

  /** That of the next model. A purge's refit reviews nothing, so it must change no weight. */
  private Tuning tuningAfter(ModelState state) {
    if (spec.tuning() != null && !state.isForPurge()) {
      return spec.tuning();
    }
    return state.model() == null ? Tuning.NONE : models.load(state.model().address()).tuning();
  }
}
