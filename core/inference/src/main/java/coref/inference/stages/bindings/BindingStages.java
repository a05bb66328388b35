package coref.inference.stages.bindings;

import coref.dataflow.Counters;
import coref.dataflow.Workers;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.RoundContext;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.rounds.Rounds;
import java.util.List;

/** Runs the stages of the decisions on entities. An epoch that concerns none runs none of them. */
public final class BindingStages {
  /** The change in the score of the generation that a refit is filling. */
  public static final String RESCORED_GAIN = "rescored_gain";

  /** So many released mentions are regrouped one by one, which finds each the better place. */
  private static final int MAX_REGROUPED = 10_000;

  private BindingStages() {}

  /**
   * If the pass has released very many mentions, gives most of them their bindings back at once.
   */
  public static void restoreIfMany(Workers workers, RoundContext context, Counters totals) {
    if (totals.get(DecisionStages.RELEASED) > MAX_REGROUPED) {
      workers.run(new RestoreBindingsStage(context));
      totals.add(workers.run(new RebindEntitiesStage(context, null)));
    }
  }

  /**
   * Binds the mentions of new decisions, and frees those of revoked ones.
   *
   * @param rescoring of the generation that a refit is filling, or null
   * @param events the reports of {@link DecisionStages#storeDecisions}, which has just run
   * @param rounds takes the counters of any sampling
   */
  public static Counters rebind(
      Pipeline workers,
      RoundContext context,
      RoundContext rescoring,
      List<DecisionEvent> events,
      List<Counters> rounds) {
    List<BindMentions.Change> changes = events.stream().map(BindMentions.Change::of).toList();
    Counters counters = workers.run(new BindMentions.ListMembersStage(context, changes));
    workers.run(new BindMentions.ListPagesStage(context));
    counters.add(workers.run(new BindMentions.BindStage(context, rescoring, changes)));
    counters.add(workers.run(new RebindEntitiesStage(context, rescoring)));
    if (context.hasModel() && changes.stream().anyMatch(BindMentions.Change::revokes)) {
      FreedHolders.bringTogether(workers, context);
      rounds.addAll(Rounds.resample(workers, context, new ResampleFreedStage(context)));
    }
    return counters;
  }

  /**
   * Makes the bindings of a damaged record agree with its decisions. It reports parts of a list of
   * losses. A rebuild must follow.
   */
  public static Counters repair(Workers workers, int generation) {
    workers.run(new BindingRepair.CountSurvivorsStage());
    Counters lost = workers.run(new BindingRepair.JudgeSurvivorsStage());
    workers.run(new BindingRepair.DropEndedStage(generation));
    FreedEntitySearch.run(workers, generation);
    return lost;
  }
}
