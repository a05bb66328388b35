package coref.inference;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState;
import coref.model.mentions.Mention;
import java.util.List;
import org.junit.jupiter.api.Test;

class AwaitedMentionsTest {
  @Test
  void aCorpusThatHasShrunkIsNoBaseOfWhichMoreIsToCome() {
    List<Mention> mentions = new TestPopulation(1).mentions("m", 3000, 800);
    try (InMemoryResolver resolver = new InMemoryResolver(2, 1, InferenceSettings.STANDARD, null)) {
      resolver.resolve(TestPopulation.source(mentions));
      for (int part = 0; part < 2; part++) {
        List<Mention> withdrawals =
            mentions.subList(500 * part, 500 * (part + 1)).stream()
                .map(it -> Mention.withdrawal(it.id(), 0, 7))
                .toList();

        ResolutionState left = resolver.resolve(TestPopulation.source(withdrawals));

        assertThat(left.mentions()).isEqualTo(2500 - 500 * part);
        assertThat(left.model().corpusSize()).isEqualTo(3000);
        assertThat(left.mentionsAwaited()).isZero();
      }
    }
  }
}
