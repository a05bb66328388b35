package coref.inference;

import coref.dataflow.Counters;
import coref.dataflow.FusingWorkers;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.stages.bindings.BindingStages;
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
  private final FusingWorkers workers;
  private final RoundContext context;
  private final Counters totals;
  private final List<Counters> rounds = new ArrayList<>();

  private ConstraintEnforcer(FusingWorkers workers, RoundContext context, Counters totals) {
    this.workers = workers;
    this.context = context;
    this.totals = totals;
  }

  /**
   * Returns the counters of any further rounds.
   *
   * @param rescoring of the generation that a refit is filling, or null
   * @param totals of the epoch's reading and dispatching; the decision store's counts are added
   */
  static List<Counters> enforce(
      FusingWorkers workers, RoundContext context, RoundContext rescoring, Counters totals) {
    ConstraintEnforcer enforcer = new ConstraintEnforcer(workers, context, totals);
    enforcer.store(rescoring);
    Counters last = totals.get(DecisionStages.RECHECKED) > 0 ? enforcer.regroup() : totals;
    while (last.get(DecisionStages.UNFINISHED) == 0) {
      if (last.get(DecisionStages.STALE) > 0) {
        DecisionStages.takeStaleDecisions(workers);
        last = enforcer.regroup();
      } else if (last.get(DecisionStages.TO_CHECK) > 0) {
        last = BindingStages.check(workers, context, enforcer.rounds);
        totals.add(last);
      } else {
        break;
      }
    }
    return enforcer.rounds;
  }

  private void store(RoundContext rescoring) {
    long pending =
        totals.get(DecisionStages.DECISION_EVENTS)
            + totals.get(DecisionStages.RELEASED)
            + totals.get(CounterNames.ERASED);
    if (pending > 0) {
      BindingStages.restoreIfMany(workers, context, totals);
      Counters stored = DecisionStages.storeDecisions(workers);
      stored.sums().forEach(totals::add);
      if (stored.get(DecisionStages.REBOUND) > 0) {
        totals.add(BindingStages.rebind(workers, context, rescoring, stored.payloads(), rounds));
      }
    }
  }

  /** Takes one batch of decided mentions. The counters say what is left. */
  private Counters regroup() {
    Counters resolved = DecisionStages.resolveConstraints(workers, context);
    totals.add(resolved);
    workers.run(new ExtractConstrainedStage(context));
    boolean unfinished = resolved.get(DecisionStages.UNFINISHED) > 0;
    // A round would mend the chains that are still in pieces by undoing the step.
    RoundContext search = unfinished ? context.withoutRounds() : context;
    rounds.addAll(Rounds.resample(workers, search, new RegroupConstrainedStage(context)));
    return resolved;
  }
}
