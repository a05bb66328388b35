package coref.inference.stages.rounds;

import coref.dataflow.Counters;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.stages.attach.InitialClusteringStage;
import java.util.ArrayList;
import java.util.List;

/** What the distributor knows of a search under way. The plans in {@link Rounds} branch on it. */
public final class Search {
  private static final int FUTILE_ROUNDS = 2;

  private final Pipeline workers;
  private final SearchLimits limits;
  private final List<Counters> rounds = new ArrayList<>(List.of(new Counters()));
  private RoundContext context;
  private boolean isPaired;
  private boolean hadProbesLeft;

  public Search(Pipeline workers, RoundContext context, SearchLimits limits) {
    this.workers = workers;
    this.context = context;
    this.limits = limits;
  }

  /** Those of the first sampling, and of each round after it. */
  public List<Counters> counters() {
    return rounds;
  }

  public RoundContext context() {
    return context;
  }

  /** Takes the results of the stages so far, as a part of this round. */
  public void await() {
    isPaired = workers.await(current()).get(CounterNames.PAIRS) > 0;
  }

  /** Whether the stages that were awaited last have sent candidate pairs. */
  boolean isPaired() {
    return isPaired;
  }

  RoundResult round() {
    return RoundResult.of(current());
  }

  void endAttaching() {
    context = context.with(RoundContext.BlockingMode.INDEXING);
  }

  InitialClusteringStage firstSampling() {
    return new InitialClusteringStage(
        context, limits.review(), limits.resumes(), limits.maxCarriedProbes());
  }

  boolean placesRandomly() {
    return context.settings().placement() != InferenceSettings.PlacementStrategy.EDGES;
  }

  void beginRound() {
    context = context.nextRound();
    rounds.add(new Counters());
  }

  boolean hasRoundsLeft() {
    return context.round() < context.settings().rounds();
  }

  boolean mayStop() {
    long probing = round().probing();
    boolean leavesProbes = probing == 0 || (probing > limits.rule().fewProbing() && !isFutile());
    return !limits.rule().shouldContinue(results()) && leavesProbes;
  }

  /** Edges whose moves the sampler refuses would have their entities probe for ever. */
  boolean isFutile() {
    return rounds.size() > FUTILE_ROUNDS
        && results().subList(rounds.size() - FUTILE_ROUNDS, rounds.size()).stream()
            .allMatch(round -> round.gain() <= 0 && !round.isExpansion());
  }

  void leaveProbes() {
    String left = limits.rule().settles() ? CounterNames.POSTPONED : CounterNames.UNSETTLED;
    current().add(left, round().probing());
  }

  /** While a merge in steps is under way another epoch follows anyway, and expands. */
  boolean mayExpand() {
    return limits.rule().settles()
        && marked() > 0
        && total(CounterNames.TRANSFERRING) == 0
        && hasRoundsLeft();
  }

  /** Only in the rounds that run anyway, so that expansions cannot keep the rounds going. */
  boolean mayExpandInRound() {
    return context.round() <= limits.rule().minRounds() && mayExpand();
  }

  void takeMarks() {
    current().add(CounterNames.EXPANDED_AT_ONCE, marked());
  }

  /** Its sampling takes up the marks and the probes that the search has left so far. */
  void beginExpansion() {
    beginRound();
    hadProbesLeft = total(CounterNames.POSTPONED) + total(CounterNames.UNSETTLED) > 0;
    takeMarks();
    for (Counters earlier : rounds) {
      earlier.add(CounterNames.UNSETTLED, -earlier.get(CounterNames.UNSETTLED));
      earlier.add(CounterNames.POSTPONED, -earlier.get(CounterNames.POSTPONED));
    }
    current().add(CounterNames.EXPANSIONS, 1);
    if (total(CounterNames.EXPANSIONS) == StoppingRule.MAX_EXPANSIONS) {
      context = context.with(RoundContext.Marks.TRANSFERS);
    }
  }

  /** It takes up probes only if this pass has left some. */
  InitialClusteringStage samplingOfExpansions() {
    return new InitialClusteringStage(
        context, null, true, hadProbesLeft ? limits.maxCarriedProbes() : 0);
  }

  private long marked() {
    return total(CounterNames.EXPANDED) - total(CounterNames.EXPANDED_AT_ONCE);
  }

  private long total(String counter) {
    return rounds.stream().mapToLong(round -> round.get(counter)).sum();
  }

  private List<RoundResult> results() {
    return rounds.stream().map(RoundResult::of).toList();
  }

  private Counters current() {
    return rounds.get(rounds.size() - 1);
  }
}
