package coref.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.model.mentions.Mention;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.FileSearchLoss;
import coref.tools.evaluation.SearchLoss;
import coref.tools.evaluation.SearchLossMeter;
import coref.tools.evaluation.TruthSample;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SearchLossTest {
  @Test
  void blamesTheSearchForAnAssignmentThatNobodySearched() {
    SyntheticCorpus corpus = new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 3, 2000));
    List<Mention> mentions = new ArrayList<>();
    corpus.forEach(0, CorpusPart.WHOLE, labeled -> mentions.add(labeled.mention()));
    try (InMemoryResolver resolver = new InMemoryResolver(1, 1, InferenceSettings.STANDARD, null)) {
      resolver.resolve((part, parts, consumer) -> mentions.forEach(consumer));
      List<Consumer<BiConsumer<String, String>>> assignments =
          List.of(
              to -> resolver.forEachAssignment((id, entity) -> to.accept(id, "e" + entity)),
              to -> mentions.forEach(mention -> to.accept(mention.id(), mention.id())));
      List<SearchLoss> losses =
          assignments.stream()
              .map(
                  assignment ->
                      FileSearchLoss.measure(
                          new SearchLossMeter(resolver.model()),
                          TruthSample.of(corpus, 2000, 2000),
                          assignment,
                          mentions::forEach))
              .toList();

      SearchLoss searched = losses.get(0);
      SearchLoss apart = losses.get(1);
      assertThat(searched.mentions()).isEqualTo(2000);
      // In so few mentions, one entity that is left in two costs up to .004.
      assertThat(searched.lostToSearch()).isLessThan(apart.lostToSearch() / 20);
      assertThat(apart.precision()).isEqualTo(1);
      assertThat(apart.recall()).isCloseTo(apart.entities() / 2000.0, within(1e-9));
      assertThat(apart.recall() + apart.lostToSearch()).isCloseTo(searched.recall(), within(0.03));
    }
  }
}
