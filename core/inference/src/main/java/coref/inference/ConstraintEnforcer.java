package coref.inference;

import coref.dataflow.Counters;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.stages.bindings.BindingStages;
import coref.inference.stages.constraints.ConstraintStages;
import coref.inference.stages.decisions.DecisionStages;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the entities obey the analysts' decisions. It runs after the search, in an epoch that has
 * new or revoked decisions, or that revises a mention which a decision names, or that erases or
 * withdraws any; and after a salvage.
 */
final class ConstraintEnforcer {
  /**
   * Later ones of a pass are not sampled, so that sampling and gathering cannot alternate for ever.
   */
  private static final int MAX_SAMPLED_GATHERINGS = 32;

  /** Likewise, verdicts on a full chain cannot alternate for ever. */
  private static final int MAX_JUDGED_AGAIN = 64;

  private final Pipeline workers;
  private final RoundContext context;
  private final Counters totals;
  private final List<Counters> rounds = new ArrayList<>();

  private ConstraintEnforcer(Pipeline workers, RoundContext context, Counters totals) {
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
      Pipeline workers, RoundContext context, RoundContext rescoring, Counters totals) {
    ConstraintEnforcer enforcer = new ConstraintEnforcer(workers, context, totals);
    enforcer.store(rescoring);
    Counters last =
        totals.get(DecisionStages.RECHECKED) > 0 ? enforcer.enforceBatch(new Counters()) : totals;
    return enforcer.enforceRest(last);
  }

  /** The same for a pass that only takes the next step in regrouping a long chain of decisions. */
  static List<Counters> resume(Pipeline workers, RoundContext context, Counters totals) {
    ConstraintEnforcer enforcer = new ConstraintEnforcer(workers, context, totals);
    return enforcer.enforceRest(enforcer.enforceBatch(DecisionStages.takeStaleDecisions(workers)));
  }

  private List<Counters> enforceRest(Counters ofLastBatch) {
    Counters last = ofLastBatch;
    while (last.get(DecisionStages.UNFINISHED) == 0
        && (last.get(DecisionStages.STALE) > 0 || last.get(DecisionStages.TO_CHECK) > 0)) {
      last = enforceBatch(DecisionStages.takeStaleDecisions(workers));
    }
    return rounds;
  }

  private void store(RoundContext rescoring) {
    long pending =
        totals.get(DecisionStages.DECISION_EVENTS)
            + totals.get(DecisionStages.RELEASED)
            + totals.get(CounterNames.ERASED)
            + totals.get(CounterNames.WITHDRAWN);
    if (pending > 0) {
      BindingStages.restoreIfMany(workers, context, totals);
      Counters stored = DecisionStages.storeDecisions(workers);
      stored.sums().forEach(totals::add);
      if (stored.get(DecisionStages.REBOUND) > 0) {
        totals.add(
            BindingStages.rebind(
                workers, context, rescoring, stored.reports(DecisionStages.REBINDINGS), rounds));
      }
    }
  }

  /** The counters say what is left. */
  private Counters enforceBatch(Counters taken) {
    boolean samples = totals.get(ConstraintStages.GATHERS) < MAX_SAMPLED_GATHERINGS;
    // An expansion releases decided mentions. If putting them back called for another, none would
    // end.
    RoundContext search =
        totals.get(DecisionStages.RELEASED) > 0
            ? context.with(RoundContext.Marks.TRANSFERS)
            : context;
    boolean mayJudgeAgain = totals.get(ConstraintStages.JUDGED_AGAIN) < MAX_JUDGED_AGAIN;
    Counters counters =
        ConstraintStages.enforceBatch(workers, search, taken, samples, mayJudgeAgain, rounds);
    totals.add(counters);
    return counters;
  }
}
