package coref.inference.rounds;

import coref.inference.decisions.Decisions;
import coref.inference.stage.Pipeline;
import coref.inference.stage.Tally;
import java.util.List;

/**
 * Makes the entities obey the analysts' decisions, after the search of an epoch that has news of
 * any.
 */
final class Deciding {
  /** So few entities fit a heap, however large they are. */
  private static final int FEW = 16;

  /** Summaries take about so many times their bytes once they are unpacked, and searched twice. */
  private static final int EXPANSION = 8;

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
    // Halving a pass divides its entities, but makes no entity smaller. So each counts only up to
    // its share of the limit, and any number of decisions on a few huge entities take one pass.
    long maxBytes = context.settings().taskBytes() / EXPANSION;
    Tally bytesByShard = workers.run(new Lift(context, maxBytes / FEW));
    long most = bytesByShard.sums().values().stream().max(Long::compare).orElse(0L);
    if (news > FEW && most > maxBytes) {
      throw new OverflowException("decisions bring " + most + " bytes of entities to one shard");
    }
    return Rounds.regroup(workers, context);
  }
}
