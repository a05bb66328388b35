package coref.inference;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged mention is never dropped, so one that no epoch can take would stop them all. */
final class OddMentionsTest {
  private static final List<String> TEXTS =
      List.of(
          ("|.| |'|,|;;|😀|a|A.|00|Ltd|Mr|Jr|of the|N. V.|李|李明华|김민수|ﷺ|\u0301|\0|\n|İß|محمد علي|สมชาย|"
                  + "ъ|½|１９９０|0000-00-00|9999-99-99|31 Feb 1990|born 1990|n/a|Smith, John|J Smith|"
                  + "x".repeat(400)
                  + "|"
                  + "a b ".repeat(40))
              .split("\\|", -1));

  private static final List<String> KEYS =
      List.of(
          ",birth_date,address,postcode,org,gender,phone,identifier,associates,context,name"
              .split(",", -1));

  private final Random random = new Random(TestPopulation.seed());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 20, 300})
  void epochsOfThemAreWholeAndExactAndSettle(int perEpoch) {
    Map<String, Mention> corpus = new HashMap<>();
    try (InMemoryResolver resolver = new InMemoryResolver(3, 1, InferenceSettings.STANDARD, null)) {
      for (int epoch = 0; epoch < 5; epoch++) {
        List<Mention> sent = new ArrayList<>();
        for (int i = 0; i < perEpoch; i++) {
          sent.add(mention(i + "-" + random.nextInt(epoch + 1), epoch));
        }
        sent.forEach(mention -> corpus.put(mention.id(), mention));
        resolver.advance(TestPopulation.source(sent), random.nextBoolean());
        InvariantChecker.of(resolver, corpus);
      }
      for (int epoch = 0; epoch < 10 && !resolver.resolution().settled(); epoch++) {
        resolver.advance();
      }
      assertThat(resolver.resolution().settled()).isTrue();
    }
  }

  private Mention mention(String id, long revision) {
    Map<String, String> attrs = new HashMap<>();
    for (int left = random.nextInt(5); left > 0; left--) {
      attrs.put(KEYS.get(random.nextInt(KEYS.size())), text());
    }
    Mention.Type type = random.nextBoolean() ? Mention.Type.PERSON : Mention.Type.COMPANY;
    String name = text();
    return new Mention(
        id, null, type, name.isBlank() ? "?" : name, attrs, text(), revision, Map.of());
  }

  private String text() {
    String text = TEXTS.get(random.nextInt(TEXTS.size()));
    return switch (random.nextInt(6)) {
      case 0 -> text + Character.toString(random.nextInt(0xD800));
      case 1 -> text + " " + text();
      default -> text;
    };
  }
}
