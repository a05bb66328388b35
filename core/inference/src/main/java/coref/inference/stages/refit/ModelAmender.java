package coref.inference.stages.refit;

import coref.dataflow.Counters;
import coref.dataflow.Workers;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RoundContext;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.commonvalues.RecountCommonValues;
import coref.inference.stages.fitting.FindProlificEntitiesStage;
import coref.model.CommonValues;
import coref.model.Model;
import java.util.Map;

/**
 * Changes the lists of the model in use, its common values and prolific entities, with no refit.
 */
public record ModelAmender(
    Workers workers, ModelStore models, InferenceSettings settings, long epoch) {

  /**
   * Adds values that have turned common. A model that has just taken over also gets those that its
   * predecessor was given while the corpus was being rescored.
   */
  public ModelState addCommonValues(ModelState state, Map<Long, Long> reported) {
    ModelRef predecessor = state.predecessor();
    if (reported.isEmpty() && predecessor == null) {
      return state;
    }
    Model model = models.load(state.model().address()).with(CommonValues.NONE.with(reported));
    RefitProgress refit = state.refit();
    if (predecessor != null) {
      model = model.with(models.load(predecessor.address()).commonValues());
      refit = refit.forPurge() ? null : refit.with(null);
    }
    return amend(state.withRefit(refit), model);
  }

  /** Takes the values that are no longer common off the list. */
  public ModelState recountCommonValues(ModelState state) {
    String address = state.model().address();
    return amend(
        state,
        models
            .load(address)
            .withOnly(RecountCommonValues.of(workers, models, address, state.generation())));
  }

  /** Lists the prolific entities, and rescores only those. */
  ModelState listProlificEntities(ModelState state, Counters totals) {
    Model listing = withProlific(models.load(state.model().address()), state.generation());
    ModelState amended = amend(state, listing);
    if (amended.equals(state)) {
      return state;
    }
    RoundContext before = rescoring(state.model(), state.generation());
    RoundContext after = rescoring(amended.model(), state.generation());
    return amended.withScore(state.score() + InPlaceRescoring.run(workers, before, after, totals));
  }

  Model withProlific(Model model, int generation) {
    return FindProlificEntitiesStage.addTo(model, workers, settings, generation);
  }

  /** For stages that score a generation's entities under this model, and search nothing. */
  RoundContext rescoring(ModelRef model, int generation) {
    return new RoundContext(
        epoch,
        0,
        settings,
        models,
        model.address(),
        generation,
        RoundContext.BlockingMode.RESCORING);
  }

  private ModelState amend(ModelState state, Model model) {
    ModelRef old = state.model();
    return model.version().equals(old.version())
        ? state
        : state.with(old.withVersion(model.version()).withAddress(models.save(model)));
  }
}
