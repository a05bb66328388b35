package coref.model;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.Hashes;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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
  void aMentionOfAnySizeIsKeptWithWhatTheModelReadsOfIt() {
    Map<String, String> attrs = new HashMap<>(Map.of("postcode", "LS1 4AP", "identifier", "4711"));
    attrs.put("a_scan", "\u00e9\ud83d\ude00 x".repeat(9_000));
    for (int i = 0; i < 2_000; i++) {
      attrs.put("column" + i, "value " + i);
    }
    Mention wide = new Mention("w", "d".repeat(9_000), Mention.Type.PERSON, "Al Bo", attrs, null);

    TrainingSample sample = TestRegister.sample(List.of(wide));

    assertThat(sample.toBytes().length).isLessThan(2 * 7_000);
    assertThat(sample.uniformMentions()).hasSize(1);
    Features kept = Features.of(sample.uniformMentions().get(0));
    assertThat(kept.identifier()).isEqualTo("4711");
    assertThat(kept.fields()).map(TokenizedField::key).contains("postcode", "ascan");
    assertThat(kept.fields()).usingRecursiveComparison().isEqualTo(Features.of(wide).fields());
  }

  @Test
  void theFitHoldsTheValuesOfBoundedlyManyKeys() {
    TrainingSample sample = new TrainingSample(1);
    for (int i = 0; i < 3_000; i++) {
      sample.offer(TestRegister.person("Al Bo", "key" + i, "value", "city", "Leeds"));
    }
    assertThat(
            sample.fit(Mention.Type.PERSON, Features::of).observations().stream()
                .flatMap(one -> one.features().fields().stream())
                .map(TokenizedField::key)
                .distinct())
        .contains("city")
        .hasSizeLessThan(1_000);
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
