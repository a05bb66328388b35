package coref.inference.pass;

import coref.dataflow.Counters;
import coref.inference.context.CounterNames;
import coref.inference.context.RecoveryPass;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.decisions.DecisionStages;
import java.util.List;
import java.util.Optional;

/** The new state, the whole pass's counters (see {@link CounterNames}), and those of each round. */
public record PassResult(ResolutionState resolution, Counters totals, List<Counters> rounds) {
  /**
   * The pass that has to follow in this epoch, if a long chain of decisions is not regrouped yet.
   */
  public Optional<RecoveryPass> nextStep() {
    return totals.get(DecisionStages.UNFINISHED) > 0
        ? Optional.of(RecoveryPass.STEP)
        : Optional.empty();
  }
}
