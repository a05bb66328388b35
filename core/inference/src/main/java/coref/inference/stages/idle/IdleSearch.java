package coref.inference.stages.idle;

import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.dataflow.codec.Hashes;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RoundContext;
import coref.inference.pass.PassResult;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.rounds.Rounds;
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
   * coref.inference.EpochResolver#runEpoch}, a last stage may be left deferred.
   *
   * @param pass each number draws other random choices
   */
  public static PassResult run(
      Pipeline workers,
      ModelStore models,
      InferenceSettings settings,
      ResolutionState previous,
      long pass,
      Slice slice) {
    RoundContext context =
        RoundContext.after(
                previous,
                settings
                    .withSeed(Hashes.of(settings.seed(), pass))
                    .withSamplerSettings(settings.samplerSettings().forIdleSearch()),
                models)
            .with(RoundContext.Marks.NONE);
    Stage scan =
        new ScanBlockingKeysStage(context, slice).then(new ResampleEntitiesStage(context, slice));
    List<Counters> rounds =
        Rounds.runOneRound(workers, context, scan, new ScoreBlocksStage(context));
    Counters totals = new Counters();
    rounds.forEach(totals::add);
    return new PassResult(
        previous.afterMoves(totals.get(CounterNames.GAIN), totals.get(CounterNames.ENTITIES)),
        totals,
        rounds);
  }

  /** Ends the task of a slice that was abandoned, since new mentions are waiting for its core. */
  static void checkInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("interrupted");
    }
  }
}
