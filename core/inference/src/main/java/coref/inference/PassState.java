package coref.inference;

import coref.dataflow.Counters;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RoundContext;
import coref.inference.context.RoundContext.BlockingMode;
import coref.inference.pass.PassResult;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.stages.admission.UpdateQuarantineStage;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.erasure.RemoveErasedMentionsStage;
import coref.inference.stages.refit.CorpusSize;
import coref.inference.stages.refit.ModelState;
import java.util.ArrayList;
import java.util.List;

/** What the distributor knows of the pass under way. The steps of the pass add to it in turn. */
final class PassState {
  final Pipeline workers;
  final ResolutionState previous;
  final PassSpec spec;
  final InferenceSettings settings;
  final ModelStore models;
  final Counters totals = new Counters();
  final List<Counters> rounds = new ArrayList<>();

  /** Its score leaves out this pass's gain until {@link #addGainToScore}. */
  ModelState model;

  PassState(
      Pipeline workers,
      ResolutionState previous,
      PassSpec spec,
      InferenceSettings settings,
      ModelStore models) {
    this.workers = workers;
    this.previous = previous;
    this.spec = spec;
    this.settings = settings.withIdSalt(spec.idSalt());
    this.models = models;
    this.model = ModelState.of(previous);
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

  /** The entities that this pass leaves for a later search, and one if a merge is under way. */
  long leftUnsettled() {
    return totals.get(CounterNames.UNSETTLED) + Long.signum(totals.get(CounterNames.TRANSFERRING));
  }

  /**
   * @param unsettled how much search is left
   * @param settled whether neither search nor refit is left
   */
  PassResult result(long unsettled, boolean settled, int expansions) {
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
            previous.longMentions().after(totals));
    return new PassResult(resolution, totals, rounds);
  }
}
