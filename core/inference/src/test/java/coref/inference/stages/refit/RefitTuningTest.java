package coref.inference.stages.refit;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.TestPopulation;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.admission.MentionInput;
import coref.model.tuning.Tuning;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RefitTuningTest {
  private static final PassSpec REFIT = PassSpec.of(MentionInput.NOTHING).withRefitRequested(true);

  /** The smaller corpus is refitted at once, and the larger one in slices. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 11_000})
  void aRefitAppliesTheWantedTuningExactlyAndOtherwiseKeepsTheModelsOwn(int mentions) {
    TestPopulation population = new TestPopulation(TestPopulation.seed());
    Tuning strict = Tuning.NONE.withStrictness(8);
    try (InMemoryResolver job = new InMemoryResolver(4, 2, InferenceSettings.STANDARD, null)) {
      ResolutionState loose =
          job.resolve(TestPopulation.source(population.mentions("m", mentions, mentions / 4)));
      job.tune(strict);
      assertThat(job.resolve(REFIT).entities()).isGreaterThan(loose.entities());
      long[] score = {0};
      job.forEachEntity(
          (handles, entity) ->
              score[0] +=
                  TestPopulation.score(
                      job.model(),
                      LongStream.of(handles)
                          .mapToObj(at -> job.shardFor(at).mention(at))
                          .toList()));
      assertThat(job.resolution().score()).isEqualTo(score[0]);

      job.tune(null);
      job.resolve(REFIT);
      assertThat(job.model().tuning()).isEqualTo(strict);
    }
  }
}
