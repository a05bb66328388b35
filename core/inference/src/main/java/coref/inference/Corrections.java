package coref.inference;

import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.context.RoundContext.Marks;
import coref.inference.pass.PassResult;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.bindings.BindingStages;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.erasure.RemoveErasedMentionsStage;
import coref.inference.stages.erasure.ResampleAfterErasureStage;
import coref.inference.stages.refit.ClearGenerationStage;
import coref.inference.stages.rounds.Rounds;
import coref.inference.updates.SummaryRevision;

/** The steps of a pass that carry out erasures, withdrawals and analysts' decisions. */
final class Corrections {
  private Corrections() {}

  static boolean anyErased(PassState pass) {
    return pass.totals.get(CounterNames.ERASED) + pass.totals.get(CounterNames.WITHDRAWN) > 0;
  }

  /** Removes the mentions that the pass erases or withdraws, and samples their entities again. */
  static void erase(PassState pass) {
    RoundContext context = pass.context();
    long retryRequests = pass.previous.quarantine().retryRequests();
    pass.totals.add(pass.workers.run(new RemoveErasedMentionsStage(context, retryRequests)));
    if (context.hasModel()) {
      pass.addRounds(
          Rounds.resample(pass.workers, context, new ResampleAfterErasureStage(context)));
    } else {
      pass.workers.discard(SummaryRevision.CHANNEL);
    }
  }

  static void enforceDecisions(PassState pass, Marks marks) {
    pass.addRounds(
        ConstraintEnforcer.enforce(
            pass.workers, pass.context().with(marks), pass.rescoring(), pass.totals));
    pass.addToRescoredScore(pass.totals.get(BindingStages.RESCORED_GAIN));
  }

  /** Goes on where the last pass has left the decisions {@link DecisionStages#UNFINISHED}. */
  static void regroupFurther(PassState pass) {
    pass.addRounds(
        ConstraintEnforcer.resume(pass.workers, pass.context().with(Marks.TRANSFERS), pass.totals));
  }

  /**
   * Every mention is erased or withdrawn. No model can be fitted to nothing, so the next mentions
   * get one.
   */
  static void startAfresh(PassState pass) {
    pass.workers.add(new ClearGenerationStage(0));
    pass.workers.add(new ClearGenerationStage(1));
    pass.result = new PassResult(pass.withCounts(ResolutionState.EMPTY), pass.totals, pass.rounds);
  }
}
