package coref.inference.stages.idle;

import coref.inference.Distributor.Outcome;
import coref.inference.context.Context;
import coref.inference.context.Counts;
import coref.inference.context.Models;
import coref.inference.context.Settings;
import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Resolution;
import coref.inference.schema.Resolution.Slice;
import coref.inference.stages.rounds.Rounds;
import coref.model.codec.Hashes;
import java.util.List;
import java.util.concurrent.CancellationException;

/**
 * The search that goes on when no mentions wait, and looks where a day cannot afford to.
 *
 * <p>A pass over the corpus is a number of slices, each an epoch of its own. A slice anneals its
 * share of the entities one by one, joins all entities on its share of the blocking keys, and
 * follows the resulting edges for one round. Only moves that raise the score are kept.
 */
public final class IdleSearch {
  private IdleSearch() {}

  /**
   * Searches one slice of a settled resolution, which stays settled. As after {@link
   * coref.inference.Distributor#advance}, a last stage may be left deferred.
   *
   * @param pass each number draws other random choices
   */
  public static Outcome run(
      Pipeline workers,
      Models models,
      Settings settings,
      Resolution previous,
      long pass,
      Slice slice) {
    Context context =
        new Context(
            previous.epoch() + 1,
            0,
            settings
                .withSeed(Hashes.of(settings.seed(), pass))
                .withTactics(settings.tactics().whenIdle()),
            models,
            previous.model().address(),
            previous.generation(),
            Context.Mode.LISTING);
    Stage scan = new ScanKeys(context, slice).then(new Resample(context, slice));
    List<Tally> rounds = Rounds.once(workers, context, scan, new MatchHolders(context));
    Tally totals = new Tally();
    rounds.forEach(totals::add);
    return new Outcome(
        previous.afterMoves(totals.get(Counts.GAIN), totals.get(Counts.ENTITIES)), totals, rounds);
  }

  /** Ends the task of a slice that was abandoned, since new mentions are waiting for its core. */
  static void checkInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("interrupted");
    }
  }
}
