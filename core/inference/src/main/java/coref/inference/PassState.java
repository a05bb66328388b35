package coref.inference;

import coref.dataflow.Counters;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RoundContext;
import coref.inference.context.RoundContext.BlockingMode;
import coref.inference.context.RoundContext.Marks;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassResult;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.attach.ModelAmendment;
import coref.inference.stages.commonvalues.DetectCommonValuesStage.ModelToCheck;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.erasure.RemoveErasedMentionsStage;
import coref.inference.stages.quarantine.UpdateQuarantineStage;
import coref.inference.stages.refit.BackgroundFit;
import coref.inference.stages.refit.CorpusSize;
import coref.inference.stages.refit.ModelState;
import coref.inference.stages.refit.RefitRunner;
import coref.inference.stages.rounds.Search;
import coref.inference.stages.rounds.StoppingRule;
import coref.model.Model;
import java.util.ArrayList;
import java.util.List;

/** What the distributor knows of the pass under way. The steps of the pass add to it in turn. */
final class PassState {
  /** With so many, all shards wait longer for the stages of a small expansion than it takes. */
  private static final int MANY_SHARDS = 64;

  /** A pass of more mentions than both of these takes about as long as the largest expansion. */
  private static final long MAX_SMALL_MENTIONS = 10_000;

  private static final long MAX_SMALL_PER_SHARD = 100;

  final Pipeline workers;
  final ResolutionState previous;
  final PassSpec spec;
  final InferenceSettings settings;
  final ModelStore models;

  /** With a model given, none is fitted or amended. */
  final Model given;

  final RefitRunner refits;
  final Counters totals = new Counters();
  final List<Counters> rounds = new ArrayList<>();

  /** Its score leaves out this pass's gain until {@link #addGainToScore}. */
  ModelState model;

  /** The model that the pass has begun with, or has fitted, before any amendment. */
  ModelRef fitted;

  /** Whether it may fit a model before its search. */
  boolean mayFit;

  /** Whether it takes up the search that earlier passes have left. */
  boolean resumes = true;

  /** How its new mentions use the blocking index. */
  BlockingMode mode = BlockingMode.INDEXING;

  /** How many mentions it has read, repeats included. */
  long read;

  /** Null if it does not look for values that have turned common. */
  ModelToCheck modelToCheck;

  /** Whether the new mentions were summarized under the model that is now in use. */
  boolean isSummarized;

  /** Null unless the pass has added common values to its model, and done nothing else to it. */
  ModelAmendment amendment;

  /** The results of the task that has stored the mentions, and later of the one that summarized. */
  Counters admitted;

  /** The entities that its search reviews for a refit, or null. */
  Slice review;

  Search search;
  PassResult result;

  PassState(
      Pipeline workers,
      ResolutionState previous,
      PassSpec spec,
      InferenceSettings settings,
      ModelStore models,
      Model given,
      BackgroundFit fit) {
    this.workers = workers;
    this.previous = previous;
    this.spec = spec;
    this.settings = settings.withIdSalt(spec.idSalt());
    this.models = models;
    this.given = given;
    this.refits = new RefitRunner(workers, models, this.settings, fit, previous, spec);
    this.model = ModelState.of(previous);
    this.fitted = previous.model();
    this.mayFit = previous.model() == null;
  }

  /** Null unless the pass is a {@link PassKind.Recovery}. */
  RecoveryPass recovery() {
    return spec.kind() instanceof PassKind.Recovery recovery ? recovery.pass() : null;
  }

  boolean attaches() {
    return mode == BlockingMode.ATTACHING;
  }

  boolean isEmpty() {
    return size().mentions() == 0;
  }

  long decisionEvents() {
    return totals.get(DecisionStages.DECISION_EVENTS);
  }

  /** Whether it has begun by fitting a model and rescoring under it. */
  boolean hasRefitted() {
    return !fitted.equals(previous.model());
  }

  /** The model of the stored entities. With no entities, none is stored under another model. */
  ModelRef storedUnder() {
    return previous.model() == null ? model.model() : fitted;
  }

  /** A pass that is large itself does all expansions, and needs no further epoch for them. */
  boolean releasesExpansions() {
    return spec.releasesExpansions() || (isLarge() && recovery() == null);
  }

  /** Whether its time goes to tasks rather than to barriers, as that of a day does. */
  boolean isLarge() {
    return read > Math.max(MAX_SMALL_MENTIONS, MAX_SMALL_PER_SHARD * workers.sharding().shards())
        && !(spec.kind() instanceof PassKind.Feed);
  }

  Marks allowedMarks() {
    if (expansionsSoFar() >= StoppingRule.MAX_EXPANSIONS) {
      return Marks.TRANSFERS;
    }
    // The epoch that takes the queue leaves none, or a steady feed would never be settled.
    if (!attaches() || releasesExpansions()) {
      return Marks.ANY;
    }
    return workers.sharding().shards() < MANY_SHARDS ? Marks.QUEUING_LARGE : Marks.QUEUING_ALL;
  }

  /** How many there have been since the last mention or decision, or the last step of a refit. */
  private int expansionsSoFar() {
    boolean newEvidence =
        read + decisionEvents() > 0 || spec.refitRequested() || previous.refit() != null;
    return (newEvidence ? 0 : previous.expansions()) + (int) totals.get(CounterNames.EXPANSIONS);
  }

  void endSearch() {
    addRounds(search.counters());
    if (review != null) {
      model = model.reviewed(review);
    }
  }

  long epoch() {
    return previous.epoch() + 1;
  }

  /** For a stage under the model that is now in use. */
  RoundContext context() {
    return new RoundContext(
        epoch(),
        0,
        settings,
        models,
        model.model() == null ? null : model.model().address(),
        model.generation(),
        BlockingMode.INDEXING);
  }

  /** For a stage in the generation that a refit is filling. Null if none is. */
  RoundContext rescoring() {
    return !model.is(ResolutionState.RefitPhase.RESCORING)
        ? null
        : new RoundContext(
            epoch(),
            0,
            settings,
            models,
            model.refit().model().address(),
            1 - model.generation(),
            BlockingMode.RESCORING);
  }

  void addToRescoredScore(long gain) {
    if (gain != 0) {
      ResolutionState.RefitProgress refit = model.refit();
      model =
          model.withRefit(
              new ResolutionState.RefitProgress(
                  refit.phase(),
                  refit.model(),
                  refit.slice(),
                  refit.score() + gain,
                  refit.forPurge()));
    }
  }

  /** The corpus after the stages so far. */
  CorpusSize size() {
    return new CorpusSize(
        previous.mentions()
            + totals.get(CounterNames.ADDED)
            - totals.get(RemoveErasedMentionsStage.REMOVED),
        previous.companies() + totals.get(CounterNames.COMPANIES));
  }

  /** A state without mentions, with the conflicts and decisions of those that are withdrawn. */
  ResolutionState withCounts(ResolutionState empty) {
    return empty
        .withConflicts(previous.conflicts() + totals.get(CounterNames.CONFLICTS))
        .withDecisions(previous.decisions() + totals.get(DecisionStages.ACTIVE))
        .withContradicted(previous.contradicted() + totals.get(DecisionStages.CONTRADICTED));
  }

  void addRounds(List<Counters> more) {
    rounds.addAll(more);
    more.forEach(totals::add);
  }

  void addGainToScore() {
    model = model.withScore(model.score() + totals.get(CounterNames.GAIN));
  }

  void finish() {
    finish(resumes, /* maySettle= */ true);
  }

  /** Unless it has given a refit up, a recovery pass has not asked whether one is due. */
  void finishRecovery() {
    finish(
        Refits.dropsCarriedSearch(this),
        recovery().action() == RecoveryPass.RecoveryAction.ABANDON_REFIT);
  }

  /** For a pass that has only regrouped decisions. */
  void finishStep() {
    result =
        result(previous.restless() + leftUnsettled(), /* settled= */ false, previous.expansions());
  }

  void finishEmpty() {
    result = new PassResult(withCounts(previous), totals, List.of());
  }

  private void finish(boolean tookUpSearch, boolean maySettle) {
    int expanding =
        Long.signum(totals.get(CounterNames.EXPANDED) - totals.get(CounterNames.EXPANDED_AT_ONCE));
    long unsettled = (tookUpSearch ? 0 : previous.restless()) + leftUnsettled() + expanding;
    boolean settled = maySettle && unsettled == 0 && model.refit() == null;
    result = result(unsettled, settled, expansionsSoFar() + expanding);
  }

  private long queuedExpansions() {
    long earlier = totals.get(CounterNames.QUEUES_TAKEN) > 0 ? 0 : previous.queuedExpansions();
    return earlier + totals.get(CounterNames.QUEUED);
  }

  /** The entities that this pass leaves for a later search, and one if a merge is under way. */
  private long leftUnsettled() {
    return totals.get(CounterNames.UNSETTLED) + Long.signum(totals.get(CounterNames.TRANSFERRING));
  }

  /**
   * @param unsettled how much search is left
   * @param settled whether neither search nor refit is left
   */
  private PassResult result(long unsettled, boolean settled, int expansions) {
    ModelRef inUse = model.model();
    CorpusSize size = size();
    ResolutionState resolution =
        new ResolutionState(
            epoch(),
            size.mentions(),
            previous.entities() + totals.get(CounterNames.ENTITIES),
            model.score(),
            previous.conflicts() + totals.get(CounterNames.CONFLICTS),
            settled && inUse.refitGivenUp() == null ? inUse.withTimesGivenUp(0) : inUse,
            model.generation(),
            unsettled,
            model.refit(),
            settled ? size.mentions() : previous.mentionsWhenSettled(),
            size.companies(),
            previous.decisions() + totals.get(DecisionStages.ACTIVE),
            previous.contradicted() + totals.get(DecisionStages.CONTRADICTED),
            UpdateQuarantineStage.after(previous.quarantine(), totals),
            expansions,
            previous.longMentions().after(totals),
            queuedExpansions());
    return new PassResult(resolution, totals, rounds);
  }
}
