package coref.inference.stages.rounds;

import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.dataflow.plan.Pipeline;
import coref.inference.blocking.CandidatePairs;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.stages.attach.InitialClusteringStage;
import coref.inference.stages.attach.RouteMentionsStage;
import coref.inference.stages.attach.SendExpansionsStage;
import coref.inference.superentities.FormSuperEntitiesStage;
import coref.inference.superentities.RandomPlacementStage;
import coref.inference.updates.EntityUpdates;
import java.util.ArrayList;
import java.util.List;

/** The search of one epoch: attaching, a first sampling, then rounds until they stop paying. */
public final class Rounds {
  private static final int FUTILE_ROUNDS = 2;

  private final Pipeline workers;
  private final List<Counters> rounds = new ArrayList<>();
  private RoundContext context;

  private Rounds(Pipeline workers, RoundContext context) {
    this.workers = workers;
    this.context = context;
  }

  /** Returns the counters of the first sampling, and of each round after it. */
  public static List<Counters> search(
      Pipeline workers, RoundContext context, Stage revisions, SearchPlan plan) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Counters());
    if (context.attaching()) {
      search.attach(revisions);
    }
    search.run(
        new InitialClusteringStage(
            search.context, plan.review(), plan.resumes(), plan.maxCarriedProbes()));
    if (context.settings().placement() == InferenceSettings.PlacementStrategy.EDGES) {
      search.followEdges(plan.rule());
      if (plan.rule().settles()) {
        search.expand(plan);
      }
    } else {
      search.placeRandomly();
    }
    return search.rounds;
  }

  /**
   * Runs a stage that samples some entities again, and then one round for the resulting entities.
   */
  public static List<Counters> resample(Pipeline workers, RoundContext context, Stage first) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Counters());
    search.run(first);
    search.followEdges(StoppingRule.ONE_ROUND);
    return search.rounds;
  }

  /**
   * One round on the {@link CandidatePairs} that two stages find, and those that it leads to. The
   * first may sample entities too.
   */
  public static List<Counters> runOneRound(
      Pipeline workers, RoundContext context, Stage first, Stage second) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Counters());
    search.run(first);
    search.run(new BlockingStage(context, true).then(second));
    if (search.round()) {
      search.followEdges(StoppingRule.UNTIL_SETTLED);
    }
    return search.rounds;
  }

  /** Scores the new mentions against old entities, and sends each to its owner. */
  private void attach(Stage revisions) {
    if (run(new BlockingStage(context, true)).get(CounterNames.PAIRS) > 0) {
      run(new SelectCandidatesStage(context));
      run(new ScoreCandidatesStage(context));
    }
    run(new RouteMentionsStage().then(revisions));
    context = context.with(RoundContext.BlockingMode.INDEXING);
  }

  /**
   * Samples the mentions that the search has marked for expansion, and then those that this marks.
   * While a merge in steps is under way another epoch follows anyway, and does it.
   */
  private void expand(SearchPlan plan) {
    while (total(CounterNames.EXPANDED) > total(CounterNames.EXPANDED_AT_ONCE)
        && total(CounterNames.TRANSFERRING) == 0
        && context.round() < context.settings().rounds()) {
      beginRound();
      // The stage below takes up the marks, and probes only if this pass has left some.
      boolean probes = total(CounterNames.POSTPONED) + total(CounterNames.UNSETTLED) > 0;
      current()
          .add(
              CounterNames.EXPANDED_AT_ONCE,
              total(CounterNames.EXPANDED) - total(CounterNames.EXPANDED_AT_ONCE));
      for (Counters earlier : rounds) {
        earlier.add(CounterNames.UNSETTLED, -earlier.get(CounterNames.UNSETTLED));
        earlier.add(CounterNames.POSTPONED, -earlier.get(CounterNames.POSTPONED));
      }
      current().add(CounterNames.EXPANSIONS, 1);
      if (total(CounterNames.EXPANSIONS) == StoppingRule.MAX_EXPANSIONS) {
        context = context.with(RoundContext.Marks.TRANSFERS);
      }
      run(new SendExpansionsStage(context));
      run(new InitialClusteringStage(context, null, true, probes ? plan.maxCarriedProbes() : 0));
      followEdges(plan.rule());
    }
  }

  private long total(String counter) {
    return rounds.stream().mapToLong(round -> round.get(counter)).sum();
  }

  private void followEdges(StoppingRule rule) {
    while (true) {
      long probing = current().get(CounterNames.PROBING);
      boolean leavesProbes = probing == 0 || (probing > rule.fewProbing() && !isFutile());
      if (!rule.shouldContinue(rounds) && leavesProbes) {
        current().add(rule.settles() ? CounterNames.POSTPONED : CounterNames.UNSETTLED, probing);
        end();
        return;
      }
      Counters probed = run(new BlockingStage(context, true));
      boolean paired = probed.get(CounterNames.PAIRS) > 0;
      if (paired && isFutile()) {
        workers.discard(CandidatePairs.CHANNEL);
        paired = false;
      }
      if (!paired || context.round() == context.settings().rounds()) {
        if (paired) {
          run(new ApplyEntityUpdatesStage(context, true));
        } else if (current().get(CounterNames.PAGES_MOVED) > 0) {
          workers.add(new ApplyEntityUpdatesStage(context, false));
        }
        return;
      }
      if (!round()) {
        return;
      }
    }
  }

  /** Edges whose moves the sampler refuses would have their entities probe for ever. */
  private boolean isFutile() {
    return rounds.size() > FUTILE_ROUNDS
        && rounds.subList(rounds.size() - FUTILE_ROUNDS, rounds.size()).stream()
            .allMatch(
                round ->
                    round.get(CounterNames.GAIN) <= 0 && round.get(CounterNames.EXPANSIONS) == 0);
  }

  /** Scores the pairs, and samples along those that pay. Returns whether there were any. */
  private boolean round() {
    beginRound();
    run(new SelectCandidatesStage(context));
    if (run(new ScoreCandidatesStage(context)).get(CounterNames.EDGES) == 0) {
      return false;
    }
    run(new FormSuperEntitiesStage(context));
    run(new SampleSuperEntitiesStage(context));
    return true;
  }

  /**
   * Applies the last round's updates. The probes that they would lead to are kept for the next
   * epoch.
   */
  private void end() {
    if (current().get(CounterNames.PAGES_MOVED) > 0) {
      run(new BlockingStage(context, false));
      workers.add(new ApplyEntityUpdatesStage(context, false));
    } else {
      workers.add(new BlockingStage(context, false));
    }
  }

  /**
   * No entity looks for candidates here, so the probes that each sampling schedules are discarded.
   */
  private void placeRandomly() {
    workers.discard(EntityUpdates.PENDING_PROBES);
    while (context.round() < context.settings().rounds()) {
      beginRound();
      run(new RandomPlacementStage(context));
      run(new SampleSuperEntitiesStage(context));
      workers.discard(EntityUpdates.PENDING_PROBES);
    }
    run(new ApplyEntityUpdatesStage(context, false));
    run(new ApplyEntityUpdatesStage(context, false));
  }

  private void beginRound() {
    context = context.nextRound();
    rounds.add(new Counters());
  }

  private Counters current() {
    return rounds.get(rounds.size() - 1);
  }

  private Counters run(Stage stage) {
    workers.add(stage);
    return workers.await(current());
  }
}
