package coref.model;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** People who are known only from long texts. */
class TopicFactorTest {
  private static final TestRegister REGISTER = new TestRegister(1);
  private static final List<String> VOCABULARY = words(2000);
  private static final int NAMES = 4;
  private static final int BEARERS = 5;
  private static final int TEXTS = 30;

  /** By person: texts of which a quarter is on that person's subject. */
  private static final List<List<Mention>> PEOPLE =
      IntStream.range(0, NAMES * BEARERS).mapToObj(TopicFactorTest::texts).toList();

  private static final Model MODEL =
      TestRegister.fit(PEOPLE.stream().flatMap(List::stream).toList());

  private static List<String> words(int count) {
    return Stream.generate(REGISTER::word).limit(count).toList();
  }

  private static List<Mention> texts(int person) {
    String name = List.of("Wei Wang", "Wei Wong", "John Smith", "Ana Silva").get(person / BEARERS);
    int first = person == BEARERS ? 0 : 100 * person; // One Wong has the subject of one Wang.
    List<String> subject = VOCABULARY.subList(first, first + 100);
    return IntStream.range(0, TEXTS).mapToObj(i -> text(name, subject)).toList();
  }

  private static Mention text(String name, List<String> subject) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 80; i++) {
      List<String> from = i % 4 == 0 ? subject : VOCABULARY;
      text.append(from.get(REGISTER.random.nextInt(from.size()))).append(' ');
    }
    return new Mention(
        REGISTER.word() + name, null, Mention.Type.PERSON, name, Map.of(), text.toString());
  }

  private static Summary sum(int person, int from, int to) {
    return TestRegister.sum(MODEL, PEOPLE.get(person).subList(from, to));
  }

  @Test
  void textsOnOneSubjectAreJoinedAndNamesakesStayApart() {
    for (int person = 0; person < BEARERS; person++) {
      assertThat(sum(person, 0, 15).gain(sum(person, 15, 30))).isPositive();
      assertThat(sum(person, 0, 29).gain(sum(person, 29, 30))).isPositive();
      assertThat(sum(person, 0, 30).gain(sum((person + 1) % BEARERS, 0, 30))).isNegative();
      assertThat(sum(person, 0, 30).gain(sum((person + 1) % BEARERS, 0, 1))).isNegative();
    }
  }

  @Test
  void aSubjectInCommonIsNoEvidenceBetweenTwoNames() {
    Summary both = sum(0, 0, 30);
    long apart = both.terms().get("topics") + sum(BEARERS, 0, 30).terms().get("topics");
    both.add(sum(BEARERS, 0, 30));
    assertThat(both.terms()).containsEntry("topics", apart);
    assertThat(apart).isPositive();
  }

  @Test
  void aMuchNamedPersonWithARareNameIsOneEntityWhateverTheSubjects() {
    List<Mention> news = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      int subject = i % 20 * 100;
      String name = i < 200 ? "Zanele Vexley" : REGISTER.word() + " " + REGISTER.word();
      news.add(text(name, VOCABULARY.subList(subject, subject + 100)));
    }
    Model model = TestRegister.fit(news);
    int[] entityOf = TestRegister.partition(model, news.stream().map(model::summarize).toList());
    assertThat(IntStream.of(entityOf).limit(200).distinct()).hasSize(1);
  }

  @Test
  void noTextIsHeldHarderThanADecisionWeighs() {
    Summary one = sum(0, 0, 1);
    Summary giant = sum(0, 0, 1);
    while (giant.size() < 4_000_000) {
      giant.add(MODEL.read(new ByteReader(TestRegister.bytes(giant))));
      assertThat(giant.gainOfSubset(one)).isBetween(0L, ConstraintFactor.WEIGHT / 10);
    }
  }

  @Test
  void everyChangeEqualsARecomputation() {
    List<Mention> outside = new ArrayList<>();
    Stream.of(0, 1, BEARERS).forEach(person -> outside.addAll(PEOPLE.get(person).subList(0, 10)));
    TestRegister.assertExactUnderRandomMoves(MODEL, outside);
  }
}
