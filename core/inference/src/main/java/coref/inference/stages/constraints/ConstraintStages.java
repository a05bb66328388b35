package coref.inference.stages.constraints;

import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.rounds.Rounds;
import java.util.Arrays;
import java.util.List;

/** Runs the stages that make the entities obey one batch of decisions. */
public final class ConstraintStages {
  // What ResolveConstraintsStage has requested.
  static final String WIDENED = "batches_widened";
  static final String REGROUPS = "regroupings";
  public static final String GATHERS = "gatherings";

  /** How often a batch was queued again, to see whether more of it fits the heap. */
  public static final String JUDGED_AGAIN = "judged_again";

  /** Positive if a step of gathering makes only some of the moves that are needed. */
  static final String MOVES_LEFT = "moves_left";

  private ConstraintStages() {}

  /**
   * Judges the batch that the stage before has taken, and makes the next moves that it needs. It
   * counts {@link DecisionStages#STALE}, {@link DecisionStages#TO_CHECK} and {@link
   * DecisionStages#UNFINISHED}.
   *
   * @param taken what {@link DecisionStages#takeStaleDecisions} has returned; empty after {@link
   *     DecisionStages#storeDecisions}
   * @param samplesGathered whether entities are sampled once they have been put together
   * @param rounds takes the counters of any sampling
   */
  public static Counters enforceBatch(
      Pipeline workers,
      RoundContext context,
      Counters taken,
      boolean samplesGathered,
      boolean mayJudgeAgain,
      List<Counters> rounds) {
    Counters resolved = resolveConstraints(workers, context, taken, mayJudgeAgain);
    Counters counters = new Counters();
    resolved.sums().forEach(counters::add);
    Stage moves;
    if (resolved.get(REGROUPS) > 0) {
      workers.run(new ExtractConstrainedStage(context));
      moves = new RegroupConstrainedStage(context);
    } else if (resolved.get(GATHERS) > 0) {
      counters.add(
          workers.run(new SendHoldersStage(context, resolved.reports(SendHoldersStage.CLASSES))));
      counters.add(DecisionStages.UNFINISHED, Long.signum(counters.get(MOVES_LEFT)));
      moves =
          new GatherBoundStage(
              context, samplesGathered && counters.get(DecisionStages.UNFINISHED) == 0);
      context = samplesGathered ? context : context.withoutRounds();
    } else {
      return counters;
    }
    // A round would mend the groups that are still in pieces by undoing the step.
    RoundContext search =
        counters.get(DecisionStages.UNFINISHED) > 0 ? context.withoutRounds() : context;
    List<Counters> sampled = Rounds.resample(workers, search, moves);
    rounds.addAll(sampled);
    long[] broken = numbersIn(sampled.get(0).reports(GatherBoundStage.BROKEN));
    if (broken.length > 0) {
      workers.add(new QueueBrokenStage(broken));
    }
    return counters;
  }

  private static long[] numbersIn(List<long[]> reports) {
    return reports.stream().flatMapToLong(Arrays::stream).toArray();
  }

  /** The reports are those of the last stage. */
  private static Counters resolveConstraints(
      Workers workers, RoundContext context, Counters taken, boolean mayJudgeAgain) {
    InferenceSettings settings = context.settings();
    Counters counters = new Counters();
    Counters last = taken;
    for (int widenings = 0; ; widenings++) {
      long[] onEntities = numbersIn(last.reports(DecisionStages.ON_ENTITIES));
      workers.run(new FindBoundStage(context.generation(), onEntities));
      workers.run(new LocateMentionsStage(context.generation())).sums().forEach(counters::add);
      last =
          workers.run(
              new ResolveConstraintsStage(
                  settings.movableBytes(),
                  settings.chainBytes(),
                  onEntities,
                  widenings,
                  mayJudgeAgain));
      if (last.get(WIDENED) == 0) {
        counters.add(last);
        return counters;
      }
      last.sums().forEach(counters::add);
    }
  }
}
