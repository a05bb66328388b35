package coref.inference.stages.refit;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.TestPopulation;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.dataflow.InMemoryWorkers;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.refit.RefitController.CorpusSize;
import coref.inference.stages.refit.RefitController.ModelState;
import org.junit.jupiter.api.Test;

class RefitControllerTest {
  @Test
  void aFitThatOutgrowsTheHeapIsGivenUpAndNotBegunAgain() {
    RefitController refits =
        new RefitController(
            new InMemoryModelStore(),
            InferenceSettings.STANDARD,
            (old, sample) -> {
              throw new OutOfMemoryError("Java heap space");
            });
    ModelState state =
        new ModelState(refits.save(TestPopulation.MODEL, new CorpusSize(100, 0)), 0, 0, null);
    CorpusSize outgrown = new CorpusSize(3000, 0);
    ResolutionState previous =
        new ResolutionState(1, 3000, 0, 0, 0, state.model(), 0, 0, null, 0, 0, 0, 0, null, 0, null);

    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      state = refits.afterSearch(workers, previous, state, outgrown, true);
      assertThat(state.refit()).isNull();
      assertThat(state.model().refitGivenUp()).contains("memory");

      assertThat(refits.afterSearch(workers, previous, state, outgrown, false)).isEqualTo(state);
    }
  }
}
