package coref.inference;

import coref.inference.context.RoundContext;
import coref.inference.context.ShardOverflowException;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.FusingWorkers;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.ExtractConstrainedStage;
import coref.inference.stages.rounds.Rounds;
import java.util.List;

/**
 * Makes the entities obey the analysts' decisions. It runs after the search, in an epoch that has
 * new or revoked decisions, or that revises a mention which a decision names.
 */
final class ConstraintEnforcer {
  private ConstraintEnforcer() {}

  /**
   * Returns the counters of any further rounds.
   *
   * @param totals of the epoch's reading and dispatching; the decision store's counts are added
   * @throws ShardOverflowException if the decisions concern too much for one shard
   */
  static List<Counters> enforce(FusingWorkers workers, RoundContext context, Counters totals) {
    long news = totals.get(DecisionStages.DECISION_EVENTS) + totals.get(DecisionStages.RELEASED);
    if (news == 0) {
      return List.of();
    }
    totals.add(DecisionStages.storeDecisions(workers));
    long summoned = totals.get(DecisionStages.RECHECKED);
    if (summoned == 0) {
      return List.of();
    }
    if (summoned > DecisionStages.MAX_RECHECKED) {
      throw new ShardOverflowException("decisions concern over " + summoned + " mentions");
    }
    totals.add(DecisionStages.resolveConstraints(workers, context.generation()));
    workers.run(new ExtractConstrainedStage(context));
    return Rounds.regroup(workers, context);
  }
}
