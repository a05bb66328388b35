package coref.inference;

import coref.inference.context.Context;
import coref.inference.context.OverflowException;
import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Tally;
import coref.inference.stages.decisions.Decisions;
import coref.inference.stages.decisions.Lift;
import coref.inference.stages.rounds.Rounds;
import java.util.List;

/**
 * Makes the entities obey the analysts' decisions, after the search of an epoch that has news of
 * any.
 */
final class Deciding {
  private Deciding() {}

  /**
   * Returns the tallies of any further rounds.
   *
   * @param totals of the epoch's reading and dispatching; the docket's counts are added
   * @throws OverflowException if the decisions concern too much for one shard
   */
  static List<Tally> enforce(Pipeline workers, Context context, Tally totals) {
    long news = totals.get(Decisions.RULINGS) + totals.get(Decisions.RELEASED);
    if (news == 0) {
      return List.of();
    }
    totals.add(Decisions.hear(workers));
    long summoned = totals.get(Decisions.SUMMONED);
    if (summoned == 0) {
      return List.of();
    }
    if (summoned > Decisions.MOST_SUMMONED) {
      throw new OverflowException("decisions concern over " + summoned + " mentions");
    }
    totals.add(Decisions.rule(workers, context.generation()));
    workers.run(new Lift(context));
    return Rounds.regroup(workers, context);
  }
}
