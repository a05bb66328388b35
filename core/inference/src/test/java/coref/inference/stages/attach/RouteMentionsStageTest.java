package coref.inference.stages.attach;

import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.TestPopulation;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RouteMentionsStageTest {
  private static final String ADDRESS = "17 Quenby Road";

  /** The larger is the father in one run and the son in the other, so that no id decides. */
  @ParameterizedTest
  @CsvSource({"600,40,father", "40,600,son"})
  void aMentionThatFitsTwoNamesakesAlikeJoinsTheMuchLargerOne(
      int ofFather, int ofSon, String larger) {
    List<Mention> base = new ArrayList<>();
    base.addAll(mentions("father", ofFather, "1941-03-12", "51732861"));
    base.addAll(mentions("son", ofSon, "1974-08-25", "90468127"));
    Map<String, Long> entityOf = new HashMap<>();
    try (InMemoryResolver resolver =
        new InMemoryResolver(2, 1, InferenceSettings.STANDARD, TestPopulation.MODEL)) {
      resolver.resolve(source(base));
      resolver.resolve(source(List.of(mention("new", Map.of("address", ADDRESS)))));
      resolver.forEachAssignment(entityOf::put);
    }
    assertThat(entityOf.get("father0")).isNotEqualTo(entityOf.get("son0"));
    assertThat(entityOf.get("new")).isEqualTo(entityOf.get(larger + "0"));
  }

  private static List<Mention> mentions(String who, int count, String born, String identifier) {
    Map<String, String> attrs =
        Map.of("address", ADDRESS, "birth_date", born, "identifier", identifier);
    return IntStream.range(0, count).mapToObj(i -> mention(who + i, attrs)).toList();
  }

  private static Mention mention(String id, Map<String, String> attrs) {
    return new Mention(id, null, Mention.Type.PERSON, "Zoltan Vexley", attrs, null);
  }
}
