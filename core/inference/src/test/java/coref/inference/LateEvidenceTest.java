package coref.inference;

import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.EntityMembers.MemberPage;
import coref.inference.subentities.MoveUnit;
import coref.inference.updates.SubEntityExpander;
import coref.model.Summary;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fathers and sons of one name and home are merged, until a day gives their dates and numbers. */
final class LateEvidenceTest {
  private static final int FAMILIES = 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Mention> corpus = new HashMap<>();

  private record Man(String name, Map<String, String> usual, Map<String, String> identified) {}

  /** The old mentions come in so many epochs, and the men are identified on one day or on two. */
  @ParameterizedTest
  @CsvSource({
    "5,5,1,1",
    "2,13,1,1",
    "13,2,1,2",
    "20,20,1,1",
    "20,20,1,2",
    "60,8,4,1",
    "300,300,1,1",
    "300,300,5,2",
    "100,10,10,1",
    "100,10,10,2",
    "240,12,12,1",
    "240,12,12,2",
    "600,30,1,2",
    "2400,100,1,2",
    "4000,100,1,2"
  })
  void theyArePartedAtAnySize(int ofFather, int ofSon, int epochs, int days) {
    List<List<Mention>> batches = new ArrayList<>();
    IntStream.range(0, epochs + days).forEach(epoch -> batches.add(new ArrayList<>()));
    List<List<Mention>> old = new ArrayList<>();
    for (int family = 0; family < FAMILIES; family++) {
      String name = word() + " " + word();
      String address = "17 " + word() + " Road";
      for (int son = 0; son < 2; son++) {
        Man man = man(name, address, 1940 + 30 * son + family);
        List<Mention> own = mentions(man.name, man.usual, son == 0 ? ofFather : ofSon);
        for (int i = 0; i < own.size(); i++) {
          batches.get(i % epochs).add(own.get(i));
        }
        old.add(own);
        batches.get(epochs + son % days).addAll(mentions(man.name, man.identified, 4));
      }
    }
    try (InMemoryResolver resolver =
        new InMemoryResolver(2, 1, InferenceSettings.STANDARD, TestPopulation.MODEL)) {
      batches.subList(0, epochs).forEach(batch -> resolver.resolve(source(batch)));
      assertThat(resolver.resolution().entities()).isEqualTo(FAMILIES);

      batches.subList(epochs, epochs + days).forEach(batch -> resolver.resolve(source(batch)));

      Map<String, Long> entityOf = InvariantChecker.of(resolver, corpus);
      assertThat(old.stream().map(own -> entityOf.get(own.get(0).id()))).doesNotHaveDuplicates();
      for (List<Mention> own : old) {
        assertThat(own.stream().map(one -> entityOf.get(one.id())).distinct()).hasSize(1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"100, true", "2000, false"})
  void aVagueMentionThatSharesOneValueWithAMinorityExpandsNoLargeEntity(int size, boolean expands) {
    Map<String, String> usual = man("", "17 Alder Road", 1950).usual;
    Map<String, String> other = new HashMap<>(usual);
    other.put("city", word());
    Summary entity = TestPopulation.MODEL.empty();
    for (int i = 0; i < size; i++) {
      entity.add(summary(i % 10 == 0 ? other : usual));
    }
    MoveUnit unit = MoveUnit.collapsed(1, List.of(new MemberPage(1, size)), entity, new long[0], 0);

    Summary vague = summary(Map.of("city", other.get("city")));

    assertThat(SubEntityExpander.isDividedBy(unit, vague)).isEqualTo(expands);
  }

  private Summary summary(Map<String, String> attrs) {
    return TestPopulation.MODEL.summarize(mentions("Ines Varga", attrs, 1).get(0));
  }

  private Man man(String name, String address, int born) {
    Map<String, String> usual = Map.of("address", address, "city", word(), "email", word());
    Map<String, String> identified = new HashMap<>(usual);
    identified.put("birth_date", born + "-03-1" + random.nextInt(10));
    identified.put("identifier", Long.toString(random.nextLong(10_000_000, 99_999_999)));
    return new Man(name, usual, identified);
  }

  private List<Mention> mentions(String name, Map<String, String> attrs, int count) {
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Mention one = new Mention("m" + corpus.size(), null, Mention.Type.PERSON, name, attrs, null);
      corpus.put(one.id(), one);
      mentions.add(one);
    }
    return mentions;
  }

  private String word() {
    StringBuilder word = new StringBuilder();
    random.ints(9, 'a', 'z' + 1).forEach(word::appendCodePoint);
    return word.toString();
  }
}
