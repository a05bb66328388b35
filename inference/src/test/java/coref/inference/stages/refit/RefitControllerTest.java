package coref.inference.stages.refit;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.EpochResolver;
import coref.inference.TestPopulation;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.dataflow.FusingWorkers;
import coref.inference.dataflow.InMemoryWorkers;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.fitting.RefitTrial;
import coref.inference.stages.refit.RefitController.CorpusSize;
import coref.inference.stages.refit.RefitController.ModelState;
import coref.model.Model;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefitControllerTest {
  /** The fit here needs 2 KiB for each mention of its sample. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aPurgesRefitTakesASampleThatTheHeapHasRoomFor(int mebibytes) {
    InferenceSettings settings = InferenceSettings.STANDARD.withFitBytes(mebibytes << 20);
    InMemoryModelStore models = new InMemoryModelStore();
    RefitController refits =
        new RefitController(
            models,
            settings,
            (old, sample) -> {
              int mentions = sample.samples().get(0).uniformMentions().size();
              if (mentions > 500 * mebibytes) {
                throw new OutOfMemoryError("Java heap space");
              }
              return RefitTrial.of(old, sample);
            });
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      FusingWorkers pipeline = new FusingWorkers(workers);
      MentionInput input = TestPopulation.source(new TestPopulation(1).mentions("m", 5000, 1200));
      ResolutionState stored =
          new EpochResolver(models, settings, TestPopulation.MODEL)
              .runEpoch(pipeline, ResolutionState.EMPTY, input, false)
              .resolution();
      pipeline.flush();
      workers.endEpoch();

      ModelState state = new ModelState(stored.model(), 0, stored.score(), RefitProgress.FOR_PURGE);
      while (state.isFitting()) {
        state = refits.afterSearch(workers, stored, state, new CorpusSize(5000, 0), false);
      }

      assertThat(state.model().refitGivenUp()).isNull();
      assertThat(state.generation()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 200})
  void aPurgesRefitHasAReviewIfOneWasDueAndElseLeavesGrowthCounted(int fittedTo) {
    InMemoryModelStore models = new InMemoryModelStore();
    RefitController refits = new RefitController(models, InferenceSettings.STANDARD);
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      FusingWorkers pipeline = new FusingWorkers(workers);
      MentionInput input = TestPopulation.source(new TestPopulation(1).mentions("m", 500, 120));
      ResolutionState stored =
          new EpochResolver(models, InferenceSettings.STANDARD, TestPopulation.MODEL)
              .runEpoch(pipeline, ResolutionState.EMPTY, input, false)
              .resolution();
      pipeline.flush();
      workers.endEpoch();

      var earlier = refits.save(TestPopulation.MODEL, new CorpusSize(fittedTo, 0));
      earlier = new ModelRef(earlier.version(), earlier.address(), fittedTo, 0, fittedTo);
      earlier = earlier.withArrived(Map.of(Model.UNFAMILIAR, 8L));
      ModelState state = new ModelState(earlier, 0, stored.score(), RefitProgress.FOR_PURGE);
      while (state.isFitting()) {
        state = refits.afterSearch(workers, stored, state, new CorpusSize(500, 0), false);
      }

      assertThat(state.generation()).isOne();
      assertThat(state.model().arrived())
          .as("they may have come after the sample")
          .containsEntry(Model.UNFAMILIAR, 8L);
      boolean due = fittedTo == 200;
      assertThat(refits.review(state, true) != null).isEqualTo(due);
      assertThat(state.model().corpusSize()).isEqualTo(due ? 500 : fittedTo);
    }
  }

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
