package coref.inference.stages.idle;

import static coref.dataflow.plan.Plan.named;
import static coref.dataflow.plan.Plan.stage;

import coref.dataflow.Counters;
import coref.dataflow.codec.Hashes;
import coref.dataflow.plan.Pipeline;
import coref.dataflow.plan.Plan;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RoundContext;
import coref.inference.pass.PassResult;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.rounds.BlockingStage;
import coref.inference.stages.rounds.Rounds;
import coref.inference.stages.rounds.Search;
import coref.inference.stages.rounds.SearchLimits;
import coref.inference.stages.rounds.StoppingRule;
import java.util.List;

/**
 * The search that goes on when no mentions wait, and looks where a day cannot afford to.
 *
 * <p>A pass over the corpus is a number of slices, each an epoch of its own. A slice anneals its
 * share of the entities one by one, joins all entities on its share of the blocking keys, and
 * follows the resulting edges for one round. Only moves that raise the score are kept.
 */
public final class IdleSearch {
  private record State(Search search, Slice slice) {
    RoundContext context() {
      return search.context();
    }
  }

  private static final Plan<State> PLAN =
      named(
          "idle",
          stage(
              ScanBlockingKeysStage.class, it -> new ScanBlockingKeysStage(it.context(), it.slice)),
          stage(
              ResampleEntitiesStage.class, it -> new ResampleEntitiesStage(it.context(), it.slice)),
          stage(BlockingStage.class, it -> new BlockingStage(it.context(), true)),
          stage(ScoreBlocksStage.class, it -> new ScoreBlocksStage(it.context())),
          Rounds.FOLLOW_PAIRS.within(State::search, (it, search) -> {}));

  private IdleSearch() {}

  /** The plan of a slice, as text. */
  public static String describe() {
    return PLAN.toString();
  }

  /**
   * Searches one slice of a settled resolution, which stays settled. As after {@link
   * coref.inference.EpochResolver#runEpoch}, a last stage may be left in the pipeline.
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
    Search search = new Search(workers, context, SearchLimits.of(StoppingRule.UNTIL_SETTLED));
    PLAN.run(new State(search, slice), workers);
    List<Counters> rounds = search.counters();
    Counters totals = new Counters();
    rounds.forEach(totals::add);
    return new PassResult(
        previous.afterMoves(totals.get(CounterNames.GAIN), totals.get(CounterNames.ENTITIES)),
        totals,
        rounds);
  }
}
