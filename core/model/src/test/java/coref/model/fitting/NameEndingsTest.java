package coref.model.fitting;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.features.Features;
import coref.model.features.NameEndings;
import coref.model.features.ReadingRules;
import coref.model.mentions.Mention;
import coref.model.reading.ReadingRulesEstimator;
import coref.model.sampling.WrittenSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class NameEndingsTest {
  private static Mention named(String name, String doc, Map<String, String> attrs) {
    return new Mention("", doc, Mention.Type.PERSON, name, attrs, "said on Monday");
  }

  /** Of 500 documents that each name someone twice, so many inflect the name the second time. */
  private static ReadingRules rules(int inflecting, Map<String, String> attrs) {
    Random random = new Random(1);
    List<Mention> mentions = new ArrayList<>();
    for (int doc = 0; doc < 500; doc++) {
      String stem = "K" + new String(random.ints(5, 'a', 'z').toArray(), 0, 5) + "k";
      String ending = doc >= inflecting ? "" : doc % 2 == 0 ? "a" : "owi";
      mentions.add(named(stem, "d" + doc, attrs));
      mentions.add(named(stem + ending, "d" + doc, attrs));
    }
    return rules(mentions);
  }

  private static ReadingRules rules(List<Mention> mentions) {
    WrittenSample sample =
        new WrittenSample(mentions::stream, List.<Mention>of()::stream, mentions.size());
    ByteWriter out = new ByteWriter();
    ReadingRulesEstimator.estimate(true, List.of(sample)).get(0).writeTo(out);
    return ReadingRules.read(new ByteReader(out.toBytes()));
  }

  @Test
  void theCasesOfANameAreReadAlikeWhereProseInflectsNames() {
    ReadingRules rules = rules(200, Map.of());
    for (String name : List.of("Marcin Nowak", "Marcina Nowaka", "Marcinowi Nowakowi")) {
      assertThat(Features.of(named(name, null, Map.of()), rules).name().words())
          .containsExactly("marcin", "nowak");
    }
  }

  @Test
  void aStemKeepsOrLosesItsLastLetterInAllOfItsCases() {
    List<Mention> mentions = new ArrayList<>();
    Random random = new Random(1);
    for (int doc = 0; doc < 200; doc++) {
      String stem = "K" + new String(random.ints(5, 'a', 'z').toArray(), 0, 5) + "k";
      mentions.add(named(stem, "d" + doc, Map.of()));
      mentions.add(named(stem + (doc % 2 == 0 ? "ie" : "zie"), "d" + doc, Map.of()));
    }
    ReadingRules rules = rules(mentions);
    assertThat(Features.of(named("Ortizie", null, Map.of()), rules).name())
        .isEqualTo(Features.of(named("Ortiz", null, Map.of()), rules).name());
  }

  @Test
  void aFewRelativesAreNoGrammarAndNorIsAnythingInARegister() {
    assertThat(rules(20, Map.of()).nameEndings()).isEqualTo(NameEndings.NONE);
    assertThat(rules(200, Map.of("city", "Lodz")).nameEndings()).isEqualTo(NameEndings.NONE);
  }
}
