package coref.inference;

import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.context.RoundContext;
import coref.inference.context.RoundContext.BlockingMode;
import coref.inference.context.RoundContext.Marks;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.FusingWorkers;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.admission.DetectCommonValuesStage;
import coref.inference.stages.admission.DetectCommonValuesStage.ModelToCheck;
import coref.inference.stages.admission.DropCarriedSearchStage;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.admission.MentionInput.NamePass;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.admission.UpdateQuarantineStage;
import coref.inference.stages.attach.SendRevisionsStage;
import coref.inference.stages.attach.SummarizeMentionsStage;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.erasure.RemoveErasedMentionsStage;
import coref.inference.stages.erasure.ResampleAfterErasureStage;
import coref.inference.stages.fitting.NewSourceDetector;
import coref.inference.stages.ids.SettleIds;
import coref.inference.stages.refit.ClearGenerationStage;
import coref.inference.stages.refit.RefitController;
import coref.inference.stages.refit.RefitController.CorpusSize;
import coref.inference.stages.refit.RefitController.ModelState;
import coref.inference.stages.rounds.Rounds;
import coref.inference.stages.rounds.StoppingRule;
import coref.model.Model;
import java.util.List;

/**
 * The distributor's part of inference: runs the stages of one epoch in order. It sees only counters
 * and a bounded sample, never the corpus.
 */
public final class EpochResolver {
  /**
   * The new state, the whole epoch's counters (see {@link CounterNames}), and those of each round.
   */
  public record Result(ResolutionState resolution, Counters totals, List<Counters> rounds) {}

  /**
   * An expansion may mark mentions in turn, so that a false merge comes apart level by level. But
   * an entity that comes together again each time would keep the service busy for ever.
   */
  private static final int MAX_EXPANSIONS = 3;

  private final ModelStore models;
  private final InferenceSettings settings;
  private final Model given;
  private final RefitController refitController;

  /** With a model given, none is ever fitted. */
  public EpochResolver(ModelStore models, InferenceSettings settings, Model given) {
    this.models = models;
    this.settings = settings;
    this.given = given;
    this.refitController = new RefitController(models, settings);
  }

  /**
   * Resolves the input's mentions, and continues any search left over from the last epoch. Once the
   * stages that it leaves deferred have run, every mention is assigned, and {@link
   * InferenceTables#CHANGES} lists those that changed.
   *
   * @param refit whether to begin a refit although the corpus has not outgrown its model
   * @throws coref.inference.context.ShardOverflowException if the input has to be split over
   *     several passes
   */
  public Result runEpoch(
      FusingWorkers workers, ResolutionState previous, MentionInput input, boolean refit) {
    return runEpoch(workers, previous, input, refit, null);
  }

  /**
   * The same, and then {@linkplain SettleIds settles the ids}.
   *
   * @param published null unless a snapshot is going to show the outcome of this pass
   */
  public Result runEpoch(
      FusingWorkers workers,
      ResolutionState previous,
      MentionInput input,
      boolean refit,
      SettleIds.PublishedSizes published) {
    ModelRef known = previous.model();
    RecoveryPass recovery = input.recovery();
    if (RecoveryPass.STEP.equals(recovery)) {
      return regroupFurther(workers, previous);
    }
    boolean resolves = recovery == null || recovery.action() == RecoveryAction.RESOLVE;
    boolean abandons = recovery != null && recovery.action() == RecoveryAction.ABANDON_REFIT;
    boolean dropsSearch = abandons && !mayBlameRefit(previous, refit);
    ModelToCheck modelToCheck =
        given != null || !resolves
            ? null
            : new ModelToCheck(models, known == null ? null : known.address());
    Counters totals =
        new ReadMentionsStage(input, settings.taskBytes(), modelToCheck).runOn(workers);
    long epoch = previous.epoch() + 1;
    ModelState state =
        new ModelState(previous.model(), previous.generation(), previous.score(), previous.refit());
    long atMost = previous.mentions() + totals.get(ReadMentionsStage.READ);
    NamePass byName = input.namePass();
    // A pass by name holds all of the epoch's mentions of its names, so their high counts do not
    // mean that they turned common.
    DetectCommonValuesStage count =
        byName == null
            ? DetectCommonValuesStage.of(modelToCheck, known, previous.mentions(), atMost)
            : DetectCommonValuesStage.of(modelToCheck, known, byName.before(), byName.after());
    Stage admit =
        new AdmitMentionsStage(previous.generation())
            .then(input.endsRecovery() ? count.andAllThatHaveSurged() : count);
    if (recovery != null || previous.quarantine().mentions() > 0) {
      admit = admit.then(new UpdateQuarantineStage(previous, models, recovery));
    }
    if (dropsSearch) {
      admit = admit.then(new DropCarriedSearchStage());
    }
    // If no fit is near, mentions are summarized in the task that admits them.
    // A corpus that has more of some names than of others would mislead a fit.
    boolean biased = byName != null && !byName.last();
    boolean mayFit = input.beginsLoad() || (!biased && RefitController.isCheap(previous, atMost));
    boolean stays = known != null && (recovery != null || !mayFit);
    long read = totals.get(ReadMentionsStage.READ);
    // Most mentions of an epoch that doubles the corpus would find no old entity to join.
    boolean doubling = byName == null ? read > previous.mentions() : byName.doubling();
    boolean attaching =
        read > 0
            && !doubling
            && resolves
            && settings.placement() == InferenceSettings.PlacementStrategy.EDGES;
    boolean newEvidence =
        read + totals.get(DecisionStages.DECISION_EVENTS) > 0 || refit || previous.refit() != null;
    int expansions = newEvidence ? 0 : previous.expansions();
    Marks marks = expansions < MAX_EXPANSIONS ? Marks.ANY : Marks.TRANSFERS;
    BlockingMode mode = attaching ? BlockingMode.ATTACHING : BlockingMode.INDEXING;
    Counters admitted =
        workers.run(
            stays
                ? admit.then(summarizeMentions(revisions(epoch, state, mode, known, input)))
                : admit);
    admitted.sums().forEach(totals::add);
    long mentions = previous.mentions() + totals.get(CounterNames.ADDED);
    if (mentions == 0) {
      return new Result(previous, totals, List.of());
    }
    CorpusSize size =
        new CorpusSize(mentions, previous.companies() + totals.get(CounterNames.COMPANIES));
    if (!stays) {
      state =
          given == null
              ? refitController.beforeSearch(workers, previous, state, size, refit, input)
              : new ModelState(
                  refitController.save(given, size), state.generation(), state.score(), null);
    }
    ModelRef storedUnder = state.model();
    boolean recounted = false;
    if (recovery == null) {
      boolean takesOver = state.predecessor() != null;
      state = refitController.addCommonValues(state, DetectCommonValuesStage.reported(admitted));
      recounted = takesOver && models.load(state.model().address()).commonValues().size() > 0;
      state = recounted ? refitController.recountCommonValues(workers, state) : state;
    }
    // With no entities, none is stored under another model.
    ModelRef former = known == null ? state.model() : storedUnder;
    SendRevisionsStage revisions = revisions(epoch, state, mode, former, input);
    RoundContext search = revisions.context().with(marks);
    Counters dispatched = admitted;
    if (!stays || recounted || !state.model().equals(storedUnder)) {
      // This replaces the messages and rows of an earlier SummarizeMentionsStage.
      dispatched = workers.run(summarizeMentions(revisions));
      totals.add(dispatched);
    }
    boolean refitted = !storedUnder.equals(known);
    Slice review = recovery == null ? refitController.review(state, refitted) : null;
    boolean quarantines = recovery != null && recovery.quarantines();
    List<Counters> rounds =
        Rounds.search(
            workers,
            quarantines ? search.withoutRounds() : search,
            revisions,
            review,
            input.resumesSearch(),
            (attaching || byName != null) && review == null && recovery == null
                ? StoppingRule.afterAttaching(read)
                : StoppingRule.THOROUGH);
    if (totals.get(CounterNames.ERASED) > 0) {
      rounds.addAll(erase(workers, context(epoch, state), previous, totals));
      size =
          new CorpusSize(
              mentions - totals.get(RemoveErasedMentionsStage.REMOVED),
              previous.companies() + totals.get(CounterNames.COMPANIES));
    }
    rounds.forEach(totals::add);
    for (Counters round :
        ConstraintEnforcer.enforce(workers, context(epoch, state).with(marks), totals)) {
      rounds.add(round);
      totals.add(round);
    }
    if (size.mentions() == 0) {
      return new Result(startAfresh(workers), totals, rounds);
    }
    if (published != null && previous.mentions() > 0) {
      totals.add(SettleIds.RENAMED, SettleIds.run(workers, context(epoch, state), published));
    }
    long score = state.score() + totals.get(CounterNames.GAIN);
    ModelRef model = state.model();
    if (!refitted) {
      model = NewSourceDetector.add(model, dispatched, totals.get(CounterNames.ADDED), models);
    }
    state = new ModelState(model, state.generation(), score, state.refit());
    if (review != null) {
      state = RefitController.reviewed(state, review);
    }
    // A refit's own review can make a row shrink and grow again, which must not call for another.
    boolean unseen = read > 0 || state.model().corpusSize() != size.mentions();
    boolean outgrown = given == null && unseen && totals.get(CounterNames.OUTGROWN) > 0;
    if (recovery != null) {
      state = refitController.duringRecovery(workers, state, size, epoch, recovery);
      state = outgrown && !abandons ? RefitController.request(state) : state;
    } else if (biased) {
      state = refitController.standStill(workers, state, epoch);
    } else if (given == null) {
      boolean endsLoad = byName != null || input.endsRecovery();
      boolean needed =
          (refit && !refitted)
              || outgrown
              || (endsLoad && RefitController.hasSeenRepeats(state.model(), size));
      ModelState next = refitController.afterSearch(workers, previous, state, size, needed);
      state =
          refitController.listProlificWithoutRefit(
              workers, state, next, epoch, published != null, totals);
    }

    int expanding = Long.signum(totals.get(CounterNames.EXPANDED));
    long unsettled =
        (input.resumesSearch() || dropsSearch ? 0 : previous.restless())
            + totals.get(CounterNames.UNSETTLED)
            + Long.signum(totals.get(CounterNames.TRANSFERRING))
            + expanding;
    // A recovery pass has not asked whether a refit is due.
    boolean settled = unsettled == 0 && state.refit() == null && (recovery == null || abandons);
    boolean madeUp = settled && state.model().refitGivenUp() == null;
    ResolutionState resolution =
        new ResolutionState(
            epoch,
            size.mentions(),
            previous.entities() + totals.get(CounterNames.ENTITIES),
            state.score(),
            previous.conflicts() + totals.get(CounterNames.CONFLICTS),
            madeUp ? state.model().withRefitGivenUp(null) : state.model(),
            state.generation(),
            unsettled,
            state.refit(),
            settled ? size.mentions() : previous.mentionsWhenSettled(),
            size.companies(),
            previous.decisions() + totals.get(DecisionStages.ACTIVE),
            previous.contradicted() + totals.get(DecisionStages.CONTRADICTED),
            UpdateQuarantineStage.after(previous.quarantine(), totals),
            expansions + expanding,
            previous.longMentions().after(totals));
    return new Result(resolution, totals, rounds);
  }

  /**
   * If so, the search that was carried over gets another epoch, without the refit. A purge would
   * leave it none, since it begins its refit again at once.
   */
  private static boolean mayBlameRefit(ResolutionState previous, boolean requested) {
    RefitProgress refit = previous.refit();
    return previous.model() != null
        && (requested
            || (refit != null && (!refit.forPurge() || previous.model().refitGivenUp() == null)));
  }

  /** Goes on where the last pass has left the decisions {@link DecisionStages#UNFINISHED}. */
  private Result regroupFurther(FusingWorkers workers, ResolutionState previous) {
    long epoch = previous.epoch() + 1;
    ModelState state =
        new ModelState(previous.model(), previous.generation(), previous.score(), previous.refit());
    Counters totals = new Counters();
    totals.add(DecisionStages.STALE, 1);
    RoundContext context = context(epoch, state).with(Marks.TRANSFERS);
    List<Counters> rounds = ConstraintEnforcer.enforce(workers, context, totals);
    rounds.forEach(totals::add);
    long score = state.score() + totals.get(CounterNames.GAIN);
    state = new ModelState(state.model(), state.generation(), score, state.refit());
    state = refitController.standStill(workers, state, epoch);
    ResolutionState resolution =
        new ResolutionState(
            epoch,
            previous.mentions(),
            previous.entities() + totals.get(CounterNames.ENTITIES),
            state.score(),
            previous.conflicts(),
            state.model(),
            state.generation(),
            previous.restless()
                + totals.get(CounterNames.UNSETTLED)
                + Long.signum(totals.get(CounterNames.TRANSFERRING)),
            state.refit(),
            previous.mentionsWhenSettled(),
            previous.companies(),
            previous.decisions() + totals.get(DecisionStages.ACTIVE),
            previous.contradicted() + totals.get(DecisionStages.CONTRADICTED),
            previous.quarantine(),
            previous.expansions(),
            previous.longMentions());
    return new Result(resolution, totals, rounds);
  }

  /** Removes the mentions that the pass erases, and returns the counters of the further rounds. */
  private static List<Counters> erase(
      FusingWorkers workers, RoundContext context, ResolutionState previous, Counters totals) {
    long retryRequests = previous.quarantine().retryRequests();
    totals.add(workers.run(new RemoveErasedMentionsStage(context, retryRequests)));
    return Rounds.resample(workers, context, new ResampleAfterErasureStage(context));
  }

  /** Every mention is erased. No model can be fitted to nothing, so the next mentions get one. */
  private static ResolutionState startAfresh(FusingWorkers workers) {
    workers.run(new ClearGenerationStage(0).then(new ClearGenerationStage(1)));
    return ResolutionState.EMPTY;
  }

  /**
   * Revisions have to be sent in the stage just before {@link
   * coref.inference.stages.attach.InitialClusteringStage}. An epoch that attaches first has further
   * stages in between, and sends them later.
   */
  private static Stage summarizeMentions(SendRevisionsStage revisions) {
    Stage dispatch = new SummarizeMentionsStage(revisions.context());
    return revisions.context().attaching() ? dispatch : dispatch.then(revisions);
  }

  private SendRevisionsStage revisions(
      long epoch, ModelState state, BlockingMode mode, ModelRef storedUnder, MentionInput input) {
    return new SendRevisionsStage(
        context(epoch, state).with(mode), storedUnder.address(), input.resumesSearch());
  }

  private RoundContext context(long epoch, ModelState state) {
    return new RoundContext(
        epoch,
        0,
        settings,
        models,
        state.model().address(),
        state.generation(),
        BlockingMode.INDEXING);
  }
}
