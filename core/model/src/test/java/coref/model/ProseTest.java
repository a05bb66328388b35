package coref.model;

import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.model.mentions.Mention.Type.PERSON;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tagged news: an article gives a name in full and then a short form, each with its sentence. */
final class ProseTest {
  private static final TestRegister REGISTER = new TestRegister(1);
  private static final List<String> VOCABULARY =
      Stream.generate(REGISTER::word).limit(3000).toList();
  private static final List<Mention> NEWS = new ArrayList<>();
  private static int articles;

  static {
    for (int i = 0; i < 1200; i++) {
      String brand = REGISTER.word();
      String family = REGISTER.word();
      publish(1, COMPANY, brand + " " + VOCABULARY.get(i % 20) + " Inc", brand);
      publish(1, PERSON, VOCABULARY.get(100 + i % 200) + " " + family, family);
    }
    publish(150, COMPANY, "KTR", "KTR");
    publish(150, COMPANY, "KTB", "KTB");
    publish(150, PERSON, "Ivan Petrov");
    publish(150, PERSON, "Ivan Petrak");
    publish(100, COMPANY, "Intel");
    publish(100, COMPANY, "International Business Machines Corp", "IBM");
    publish(150, PERSON, "James Baker", "Baker");
    publish(12, PERSON, "Howard Baker", "Baker");
    publish(150, PERSON, "Reagan", "Reagan");
    publish(4, PERSON, "Ronald Reagan", "Reagan");
    publish(60, COMPANY, "Bank of England", "Bank");
    publish(30, COMPANY, "World Bank", "Bank");
    Stream.of("World Bank", "Bank of Japan", "Bank of Italy", "Deutsche Bank AG")
        .forEach(bank -> publish(50, COMPANY, bank));
    publish(15, COMPANY, "Eastman Kodak Co", "Kodak");
    publish(100, COMPANY, "Senate");
    Stream.of("Finance", "Budget", "Banking")
        .forEach(field -> publish(6, COMPANY, "Senate " + field + " Committee", "Senate"));
  }

  private static final Model MODEL = TestRegister.fit(NEWS);

  private static void publish(int times, Mention.Type type, String... names) {
    IntStream.range(0, times).forEach(time -> NEWS.addAll(article(type, names)));
  }

  private static List<Mention> article(Mention.Type type, String... names) {
    String document = "d" + articles++;
    List<Mention> mentions = new ArrayList<>();
    for (String name : names) {
      String id = document + "#" + mentions.size();
      mentions.add(new Mention(id, document, type, name, Map.of(), sentence()));
    }
    return mentions;
  }

  /** Its words follow Zipf's law, whoever is named. */
  private static String sentence() {
    return REGISTER
        .random
        .doubles(20)
        .mapToObj(draw -> VOCABULARY.get((int) Math.pow(VOCABULARY.size(), draw)))
        .collect(Collectors.joining(" "));
  }

  /** All mentions of the articles that give this name. */
  private static List<Mention> about(String name) {
    List<String> documents =
        NEWS.stream().filter(one -> one.name().equals(name)).map(Mention::doc).toList();
    return NEWS.stream().filter(one -> documents.contains(one.doc())).toList();
  }

  private static Summary sum(List<Mention> some, Mention... more) {
    return TestRegister.sum(MODEL, Stream.concat(some.stream(), Stream.of(more)).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "KTR,KTB",
    "Ivan Petrov,Ivan Petrak",
    "Intel,International Business Machines Corp",
    "World Bank,Bank of England"
  })
  void twoPartiesOfSimilarNamesRepelEachOtherMoreAsTheyGrow(String one, String other) {
    long few = sum(about(one).subList(0, 10)).gain(sum(about(other).subList(0, 10)));
    assertThat(few).isNegative();
    assertThat(sum(about(one)).gain(sum(about(other)))).isLessThan(few);
  }

  @ParameterizedTest
  @CsvSource({
    "PERSON,Howard Baker,Baker,James Baker",
    "COMPANY,World Bank,Bank,Bank of England",
    "COMPANY,Bank of Japan,Bank,Bank of England",
    "COMPANY,Eastman Kodak Co,Kodak,Intel"
  })
  void aShortFormGoesToTheFullNameOfItsArticleAndNotToItsMostNamedBearer(
      Mention.Type type, String full, String shortForm, String rival) {
    List<Mention> article = article(type, full, shortForm, shortForm, shortForm, shortForm);
    Summary own = sum(about(full), article.get(0));
    for (int repeats = 1; repeats < article.size(); repeats++) {
      Summary shortForms = sum(article.subList(1, 1 + repeats));
      assertThat(own.gain(shortForms))
          .isPositive()
          .isGreaterThan(sum(about(rival)).gain(shortForms));
    }
    assertThat(MODEL.summarize(article.get(0)).keys())
        .containsAnyOf(MODEL.summarize(article.get(1)).keys());
  }

  @Test
  void aWordOfManyNamesJoinsNoneWithoutItsArticle() {
    Summary bank = sum(article(COMPANY, "Bank", "Bank"));
    assertThat(sum(about("Bank of England")).gain(bank)).isNegative();
  }

  @Test
  void shortFormsAreFirstSampledWithThoseOfTheirOwnArticle() {
    List<Long> homes =
        Stream.of(article(PERSON, "Baker", "Baker"), article(PERSON, "Baker"))
            .flatMap(List::stream)
            .map(mention -> MODEL.summarize(mention).nameKey())
            .toList();
    assertThat(homes.get(0)).isEqualTo(homes.get(1)).isNotEqualTo(homes.get(2));
  }

  @Test
  void aFamilyNameThatSeldomHasItsFullNameIsOnePerson() {
    List<Mention> reagan = about("Reagan");
    assertThat(sum(reagan.subList(0, 150)).gain(sum(reagan.subList(150, reagan.size()))))
        .isPositive();
    assertThat(MODEL.summarize(reagan.get(0)).distinctiveness())
        .isGreaterThan((int) (MODEL.weights(reagan.get(0)).logEntities() - FixedPoint.NAT / 4));
  }

  @Test
  void aBodyIsNoShortFormOfItsPart() {
    String part = "Senate Finance Committee";
    List<Mention> committee = NEWS.stream().filter(one -> one.name().equals(part)).toList();
    List<Mention> senate = NEWS.stream().filter(one -> one.name().equals("Senate")).toList();
    assertThat(sum(senate).gain(sum(committee))).isNegative();
  }

  @Test
  void anAcronymStaysWithItsFullNameHoweverOftenItIsRepeated() {
    List<Mention> all = about("IBM");
    Summary acronyms = sum(all.stream().filter(one -> one.name().equals("IBM")).toList());
    assertThat(sum(all).gainOfSubset(acronyms)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"World Bank,the World Bank's", "Eastman Kodak Co,Eastman Kodak Co’s"})
  void aPossessiveIsItsOwnerHoweverOftenItIsRepeated(String owner, String possessive) {
    List<Mention> possessives =
        IntStream.range(0, 12).mapToObj(i -> article(COMPANY, possessive).get(0)).toList();
    assertThat(sum(about(owner)).gain(sum(possessives))).isPositive();
  }

  @Test
  void everyChangeEqualsARecomputation() {
    List<Mention> mentions = new ArrayList<>(about("Senate Budget Committee"));
    for (int i = 0; i < 5; i++) {
      mentions.addAll(article(COMPANY, "World Bank", "Bank", "Bank", "Bank", "Bank of Japan"));
    }
    TestRegister.assertExactUnderRandomMoves(MODEL, mentions);
  }
}
