package coref.inference.stages.fitting;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.InMemoryWorkers;
import coref.inference.TestPopulation;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.model.Model;
import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import coref.model.sampling.WordCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class WordCountsTest {
  private final SplittableRandom random = new SplittableRandom(TestPopulation.seed());
  private final List<Mention> corpus = new ArrayList<>();

  @Test
  void tellAUniqueNameFromOneThatManyHaveWhereTheSampleHasNeither() {
    for (int i = 0; i < 40_000; i++) {
      corpus.add(person(word() + " Family" + random.nextInt(600)));
    }
    TrainingSample sample = new TrainingSample(1);
    corpus.subList(0, 200).forEach(sample::offer);
    sample.extrapolate(200);
    for (int i = 0; i < 200; i++) {
      corpus.add(person(word() + " Shared"));
      corpus.add(person("Ann Giant"));
    }
    corpus.add(person("Ann Unique"));
    Model sampled = ModelFitter.fit(sample);
    assertThat(weight(sampled, "Unique")).isEqualTo(weight(sampled, "Shared"));

    List<String> versions = new ArrayList<>();
    for (int shards : new int[] {1, 7}) {
      try (InMemoryWorkers workers = new InMemoryWorkers(shards, 2)) {
        workers.run(new ReadMentionsStage(TestPopulation.source(corpus), Integer.MAX_VALUE, null));
        workers.run(new AdmitMentionsStage(0));
        WordCounts words = new WordCounts();
        new CollectTrainingSampleStage(SourceClassifier.ONE, 1, /* countsWords= */ true)
            .runOn(workers, new TrainingSampleBySource(SourceClassifier.ONE, 1), words);
        sample.setWords(words);
      }
      Model counted = ModelFitter.fit(sample);
      assertThat(weight(counted, "Unique"))
          .isGreaterThan(weight(counted, "Shared") + 2 * FixedPoint.NAT)
          .isEqualTo(weight(counted, "Giant"));
      versions.add(counted.version());
    }
    assertThat(versions.get(0)).isEqualTo(versions.get(1));
  }

  private int weight(Model model, String name) {
    return model.summarize(person(name)).distinctiveness();
  }

  private Mention person(String name) {
    return new Mention("m" + corpus.size(), null, Mention.Type.PERSON, name, Map.of(), null);
  }

  private String word() {
    StringBuilder word = new StringBuilder();
    random.ints(9, 'a', 'z' + 1).forEach(word::appendCodePoint);
    return word.toString();
  }
}
