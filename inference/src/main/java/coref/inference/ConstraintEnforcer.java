package coref.inference;

import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.FusingWorkers;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.ExtractConstrainedStage;
import coref.inference.stages.decisions.RegroupConstrainedStage;
import coref.inference.stages.rounds.Rounds;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the entities obey the analysts' decisions. It runs after the search, in an epoch that has
 * new or revoked decisions, or that revises a mention which a decision names, or that erases any;
 * and after a salvage.
 */
final class ConstraintEnforcer {
  private ConstraintEnforcer() {}

  /**
   * Returns the counters of any further rounds.
   *
   * @param totals of the epoch's reading and dispatching; the decision store's counts are added
   */
  static List<Counters> enforce(FusingWorkers workers, RoundContext context, Counters totals) {
    List<Counters> rounds = new ArrayList<>();
    long pending =
        totals.get(DecisionStages.DECISION_EVENTS)
            + totals.get(DecisionStages.RELEASED)
            + totals.get(CounterNames.ERASED);
    if (pending > 0) {
      totals.add(DecisionStages.storeDecisions(workers));
    }
    boolean stale =
        totals.get(DecisionStages.RECHECKED) > 0
            ? regroup(workers, context, totals, rounds)
            : totals.get(DecisionStages.STALE) > 0;
    while (stale) {
      DecisionStages.takeStaleDecisions(workers);
      stale = regroup(workers, context, totals, rounds);
    }
    return rounds;
  }

  /** Returns whether this pass takes another batch. */
  private static boolean regroup(
      FusingWorkers workers, RoundContext context, Counters totals, List<Counters> rounds) {
    Counters resolved = DecisionStages.resolveConstraints(workers, context);
    totals.add(resolved);
    workers.run(new ExtractConstrainedStage(context));
    boolean unfinished = resolved.get(DecisionStages.UNFINISHED) > 0;
    // A round would mend the chains that are still in pieces by undoing the step.
    RoundContext search = unfinished ? context.withoutRounds() : context;
    rounds.addAll(Rounds.resample(workers, search, new RegroupConstrainedStage(context)));
    return !unfinished && resolved.get(DecisionStages.STALE) > 0;
  }
}
