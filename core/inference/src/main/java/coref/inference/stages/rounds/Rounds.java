package coref.inference.stages.rounds;

import static coref.dataflow.plan.Plan.discard;
import static coref.dataflow.plan.Plan.named;
import static coref.dataflow.plan.Plan.note;
import static coref.dataflow.plan.Plan.repeat;
import static coref.dataflow.plan.Plan.sequence;
import static coref.dataflow.plan.Plan.step;
import static coref.dataflow.plan.Plan.stopIf;
import static coref.dataflow.plan.Plan.when;

import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.dataflow.plan.Pipeline;
import coref.dataflow.plan.Plan;
import coref.inference.blocking.CandidatePairs;
import coref.inference.context.RoundContext;
import coref.inference.stages.attach.InitialClusteringStage;
import coref.inference.stages.attach.LookUpKeysStage;
import coref.inference.stages.attach.RouteMentionsStage;
import coref.inference.stages.attach.SendExpansionsStage;
import coref.inference.superentities.FormSuperEntitiesStage;
import coref.inference.superentities.RandomPlacementStage;
import coref.inference.updates.EntityUpdates;
import java.util.List;
import java.util.function.Function;

/** The plans of the search: attaching, a first sampling, then rounds until they stop paying. */
public final class Rounds {
  private static final Plan<Search> AWAIT = step("await", Search::await);

  /** It first applies what the last sampling has sent. */
  private static final Plan<Search> PAIR =
      stage(BlockingStage.class, context -> new BlockingStage(context, true));

  private static final Plan<Search> SAMPLE =
      sequence(stage(SampleSuperEntitiesStage.class, SampleSuperEntitiesStage::new), AWAIT);

  private static final Plan<Search> APPLY =
      stage(ApplyEntityUpdatesStage.class, context -> new ApplyEntityUpdatesStage(context, false));

  /** Only a page's shard knows the page's mentions, so their assignments take a stage more. */
  private static final Plan<Search> APPLY_PAGES =
      when("pages of mentions have moved", search -> search.round().pagesMoved() > 0, APPLY);

  private static final Plan<Search> SEND_EXPANSIONS =
      stage(SendExpansionsStage.class, SendExpansionsStage::new);

  /**
   * The paper's round, once the candidates are paired. The marks of the last sampling have reached
   * their mentions by the time of the scoring, so their expansion needs no barrier of its own.
   */
  private static final Plan<Search> ROUND =
      sequence(
          note(Search::beginRound),
          stage(SelectCandidatesStage.class, SelectCandidatesStage::new),
          stage(ScoreCandidatesStage.class, ScoreCandidatesStage::new),
          when(
              "mentions are marked for expansion",
              Search::mayExpandInRound,
              note(Search::takeMarks),
              SEND_EXPANSIONS),
          AWAIT,
          stopIf(
              "no pair gains, and no mention is marked",
              search -> search.round().edges() == 0 && !search.round().isExpansion()),
          stage(FormSuperEntitiesStage.class, FormSuperEntitiesStage::new),
          SAMPLE);

  /** Applies the last sampling. The probes that it has scheduled are kept for the next epoch. */
  private static final Plan<Search> LEAVE_PROBES =
      sequence(
          note(Search::leaveProbes),
          stage(BlockingStage.class, context -> new BlockingStage(context, false)),
          APPLY_PAGES);

  private static final Plan<Search> FOLLOW_EDGES =
      repeat(
          "the round",
          stopIf("the stopping rule is met", Search::mayStop, LEAVE_PROBES),
          PAIR,
          AWAIT,
          stopIf("no entity has a candidate", search -> !search.isPaired(), APPLY_PAGES),
          stopIf(
              "two rounds have gained nothing",
              Search::isFutile,
              discard(CandidatePairs.CHANNEL),
              APPLY_PAGES),
          stopIf(
              "no round is left",
              search -> !search.hasRoundsLeft(),
              stage(
                  ApplyEntityUpdatesStage.class,
                  context -> new ApplyEntityUpdatesStage(context, true)),
              AWAIT),
          ROUND);

  /** Samples the marked mentions that no round has taken along, and then those that this marks. */
  private static final Plan<Search> EXPAND =
      repeat(
          "the expansion",
          stopIf("no mention is marked, or another epoch follows", search -> !search.mayExpand()),
          note(Search::beginExpansion),
          SEND_EXPANSIONS,
          Plan.stage(InitialClusteringStage.class, Search::samplingOfExpansions),
          AWAIT,
          FOLLOW_EDGES.abridged("the rounds, as above"));

  /**
   * No entity looks for candidates here, so the probes that each sampling schedules are dropped.
   */
  private static final Plan<Search> PLACE_RANDOMLY =
      sequence(
          repeat(
              "the round",
              discard(EntityUpdates.PENDING_PROBES),
              stopIf("no round is left", search -> !search.hasRoundsLeft()),
              note(Search::beginRound),
              stage(RandomPlacementStage.class, RandomPlacementStage::new),
              SAMPLE),
          APPLY,
          APPLY,
          AWAIT);

  /** Finds the old entities that share keys with the new mentions, and sends each to one owner. */
  public static final Plan<Search> ATTACH =
      named(
          "attach",
          stage(LookUpKeysStage.class, LookUpKeysStage::new),
          Plan.stage(RouteMentionsStage.class, search -> new RouteMentionsStage()),
          note(Search::endAttaching));

  private static final Plan<Search> FIRST_SAMPLING =
      sequence(Plan.stage(InitialClusteringStage.class, Search::firstSampling), AWAIT);

  /** Takes the place of {@link #SEARCH} in a pass that leaves all further rounds to later ones. */
  public static final Plan<Search> SEARCH_ONE_ROUND =
      named(
          "search",
          FIRST_SAMPLING,
          PAIR,
          AWAIT,
          stopIf("no entity has a candidate", search -> !search.isPaired(), APPLY_PAGES),
          ROUND,
          LEAVE_PROBES);

  /** It follows the stages that send the new mentions and the revisions to their owners. */
  public static final Plan<Search> SEARCH =
      named(
          "search",
          FIRST_SAMPLING,
          stopIf(
              "entities are placed at random",
              Search::placesRandomly,
              PLACE_RANDOMLY.abridged("the paper's baseline")),
          FOLLOW_EDGES,
          EXPAND);

  /**
   * It follows a stage that has sampled, and one that has found {@link CandidatePairs} in its own
   * way.
   */
  public static final Plan<Search> FOLLOW_PAIRS = named("search", AWAIT, ROUND, FOLLOW_EDGES);

  private Rounds() {}

  /**
   * Runs a stage that samples some entities again, and then one round for the resulting entities.
   * Returns the counters of that sampling, and of each round after it.
   */
  public static List<Counters> resample(Pipeline workers, RoundContext context, Stage first) {
    Search search = new Search(workers, context, SearchLimits.of(StoppingRule.ONE_ROUND));
    workers.add(first);
    search.await();
    FOLLOW_EDGES.run(search, workers);
    return search.counters();
  }

  private static Plan<Search> stage(
      Class<? extends Stage> type, Function<RoundContext, Stage> stage) {
    return Plan.stage(type, search -> stage.apply(search.context()));
  }
}
