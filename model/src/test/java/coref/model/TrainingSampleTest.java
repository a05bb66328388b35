package coref.model;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrainingSampleTest {
  private final TestRegister register = new TestRegister(TestRegister.seed());

  /** More than a sample holds. */
  private final List<Mention> corpus = register.households(9_000);

  @Test
  void itIsBoundedAndDoesNotDependOnOrder() {
    for (int i = 0; i < 20_000; i++) {
      corpus.add(TestRegister.person("Maria Okafor", "identifier", "n" + i));
    }
    byte[] whole = TestRegister.sample(corpus).toBytes();
    Collections.shuffle(corpus, register.random);
    assertThat(TestRegister.sample(corpus).toBytes()).isEqualTo(whole);

    corpus.addAll(register.households(9_000));
    assertThat(TestRegister.sample(corpus).toBytes().length).isLessThan(whole.length * 12 / 10);
  }

  @Test
  void longMentionsDoNotMakeItOutgrowTheDistributorsHeap() {
    TrainingSample sample = new TrainingSample(1);
    String text = "word ".repeat(500);
    for (Mention mention : corpus) {
      sample.offer(new Mention(mention.id(), null, mention.type(), mention.name(), Map.of(), text));
    }
    assertThat(sample.toBytes().length).isBetween(10 << 20, 64 << 20);
  }

  @Test
  void partsMergeToTheSampleOfTheWhole() {
    assertThat(merged(4).toBytes()).isEqualTo(TestRegister.sample(corpus).toBytes());
  }

  @Test
  void aThousandPartsKeepNearlyAsMuch() {
    TrainingSample merged = merged(1000);
    assertThat(merged.offered()).isEqualTo(corpus.size());
    assertThat(merged.toBytes().length)
        .isGreaterThan(TestRegister.sample(corpus).toBytes().length * 8 / 10);
  }

  private TrainingSample merged(int count) {
    List<TrainingSample> parts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      parts.add(new TrainingSample(count));
    }
    for (Mention mention : corpus) {
      // As shards divide them: by ranges of the id's hash.
      parts.get((int) (((Hashes.of(mention.id()) >>> 32) * count) >>> 32)).offer(mention);
    }
    TrainingSample merged = new TrainingSample(1);
    parts.forEach(part -> merged.merge(part.toBytes()));
    return merged;
  }
}
