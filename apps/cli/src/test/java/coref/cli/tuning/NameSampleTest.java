package coref.cli.tuning;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.FeatureReader;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class NameSampleTest {
  private static final List<String> SPELLINGS = List.of("Ann %s", "%s, Ann", "Dr B. %s");

  @Test
  void surnamesAreDrawnWholeInAnyOrder() {
    List<Mention> corpus = corpus(2000, 6);
    List<Mention> drawn = sample(corpus, 1200).mentions();
    assertThat(drawn).hasSizeBetween(900, 1500);
    assertThat(drawn.stream().collect(groupingBy(Mention::doc, counting())).values())
        .containsOnly(6L);
    Collections.shuffle(corpus, new Random(1));
    assertThat(sample(corpus, 1200).mentions()).isEqualTo(drawn);
  }

  @Test
  void aCorpusThatFitsIsTakenWhole() {
    List<Mention> corpus = corpus(1, 50);
    assertThat(sample(corpus, 50).mentions()).containsExactlyInAnyOrderElementsOf(corpus);
  }

  @Test
  void aNameThatOutgrowsTheSampleIsLeftOutAndCounted() {
    NameSample sample = new NameSample(FeatureReader.USUAL, 10, 10);
    corpus(2, 30).forEach(sample::offer);
    assertThat(sample.mentions()).isEmpty();
    assertThat(sample.tooCommon()).isEqualTo(2);
  }

  private static NameSample sample(List<Mention> corpus, int size) {
    NameSample sample = new NameSample(FeatureReader.USUAL, size, corpus.size());
    corpus.forEach(sample::offer);
    return sample;
  }

  /** Each mention's filing is its surname. */
  private static List<Mention> corpus(int surnames, int mentionsOfEach) {
    Random random = new Random(0);
    List<Mention> corpus = new ArrayList<>();
    for (int i = 0; i < surnames; i++) {
      String surname = "K" + new String(random.ints(8, 'a', 'z').toArray(), 0, 8);
      for (int j = 0; j < mentionsOfEach; j++) {
        String name = SPELLINGS.get(j % SPELLINGS.size()).formatted(surname);
        corpus.add(new Mention(i + "-" + j, surname, Mention.Type.PERSON, name, Map.of(), null));
      }
    }
    return corpus;
  }
}
