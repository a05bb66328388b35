package coref.inference;

import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.stages.fitting.ModelFitter;
import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs whose right answer is plain to anyone. */
final class AbsurdResolutionsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aHotNameWhoseHeaviestValuesNeverRecurIsOneEntity() {
    List<Mention> filings =
        some(5000, i -> person("f" + i, "Quorra Zyxwell", Map.of("address", "9 " + word())));
    assertThat(entitiesOf(filings, filings, TestPopulation.MODEL)).isOne();
  }

  @Test
  void aPersonWhoFilesOftenIsNotTakenForManyNamesakes() {
    List<Mention> corpus = new ArrayList<>(new TestPopulation(1).mentions("m", 3000, 700));
    corpus.addAll(
        some(300, i -> person("e" + i, word() + " " + word(), Map.of("org", word() + " Ltd"))));
    List<Mention> filings =
        some(
            900,
            i ->
                person(
                    "f" + i,
                    "Quorra Zyxwell",
                    Map.of("org", "Vantrex Ltd", "associates", word() + " " + word())));
    corpus.addAll(filings);
    assertThat(entitiesOf(filings, corpus, null)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 600})
  void norIfAFewOthersFileInHerLayout(int others) {
    List<Mention> corpus = new ArrayList<>(new TestPopulation(1).mentions("m", 3000, 700));
    corpus.addAll(some(others, i -> filing("o" + i, word() + " " + word(), word())));
    List<Mention> filings = some(20_000, i -> filing("f" + i, "Quorra Zyxwell", "Vantrex"));
    corpus.addAll(filings);
    assertThat(entitiesOf(filings, corpus, null)).isOne();
  }

  private Mention filing(String id, String name, String street) {
    String associate = word() + " " + word();
    return person(
        id,
        name,
        Map.of("address", "11 " + street + " Road", "associates", associate, "role", "notary"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-", "???", "N/A", "Unknown", "not available"})
  void aMissingNameIsNoEvidence(String name) {
    List<Mention> filings =
        some(
            20,
            i ->
                new Mention(
                    "f" + i,
                    null,
                    Mention.Type.values()[i % 2],
                    name,
                    Map.of("city", word()),
                    null));
    List<Mention> corpus = new ArrayList<>(new TestPopulation(1).mentions("m", 1000, 300));
    corpus.addAll(
        some(500, i -> new Mention("c" + i, null, Mention.Type.COMPANY, word(), Map.of(), null)));
    TrainingSample sample = new TrainingSample(1);
    corpus.forEach(sample::offer);
    assertThat(entitiesOf(filings, filings, ModelFitter.fit(sample))).isEqualTo(20);
  }

  @Test
  void columnsThatTheFitNeverSawDoNotAddUpPastDifferentNames() {
    Map<String, String> columns = new HashMap<>();
    IntStream.range(0, 12).forEach(i -> columns.put("column" + i, word()));
    columns.put("committees", String.join("; ", some(6, i -> word())));
    List<Mention> table = some(10, i -> person("c" + i, word() + " " + word(), columns));
    assertThat(entitiesOf(table, table, TestPopulation.MODEL)).isEqualTo(10);
  }

  /** A star is a new word each time. */
  @Test
  void aCompanysBranchesAreOneEntityAndStrangersWithItsNumberAreNot() {
    List<Mention> bank = inTurn(300, "Quorra Zyxwell Ltd", "Quorra Zyxwell * *", true);
    List<Mention> all = new ArrayList<>(bank);
    all.addAll(some(3, i -> numbered("s" + i, "* * Ltd", false)));
    Model model = fitBesideCompanies(all);
    assertThat(entitiesOf(bank, all, model)).isOne();
    assertThat(entitiesOf(all, all, model)).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"Gemeinde *, false", "Quorra Fund #, true", "* Holdings Ltd, true"})
  void companiesThatShareAWordAndAPlaceholderAreNoBranches(String name, boolean oneOffice) {
    List<Mention> all = some(50, i -> numbered("c" + i, name.replace("#", "" + i), oneOffice));
    assertThat(fitBesideCompanies(all).hasProlificEntities()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "Estate of * *, Estate of * *, true",
    "Shanghai Co Ltd, Shanghai * * Co Ltd, false",
    "Holdings Ltd, * * Holdings Ltd, true",
    "Shanghai Pudong Ltd, Shanghai Pudong * *, false"
  })
  void neitherAShortNameNorAnAgentMakesStrangersBranches(
      String first, String second, boolean oneOffice) {
    assertThat(fitBesideCompanies(inTurn(60, first, second, oneOffice)).hasProlificEntities())
        .isFalse();
  }

  /** A limit of docs/limits.md: subsidiaries and strangers file the same. */
  @ParameterizedTest
  @CsvSource({
    "Quorra Zyxwell Ltd, Quorra Zyxwell * *, false, 10",
    "Quorra Zyxwell *, Quorra Zyxwell * *, false, 100",
    "Quorra Zyxwell *, Quorra Zyxwell * *, true, 300",
    "Quorra Zyxwell Ltd, Quorra Zyxwell * Ltd, false, 300",
    "Quorra Zyxwell Ltd, * Quorra Zyxwell, false, 300"
  })
  void branchesStillStayApartIfOtherCompaniesCouldFileTheSame(
      String first, String second, boolean oneOffice, int filings) {
    List<Mention> bank = inTurn(filings, first, second, oneOffice);
    long entities = entitiesOf(bank, bank, fitBesideCompanies(bank));
    assertThat(entities).isGreaterThan(1);
  }

  private List<Mention> inTurn(int filings, String first, String second, boolean oneOffice) {
    return some(filings, i -> numbered("b" + i, i % 2 == 0 ? first : second, oneOffice));
  }

  private Mention numbered(String id, String name, boolean oneOffice) {
    String written = Pattern.compile("\\*").matcher(name).replaceAll(star -> word());
    return company(id, written, "88120455", oneOffice ? "Vantrex" : word());
  }

  private Model fitBesideCompanies(List<Mention> mentions) {
    TrainingSample sample = new TrainingSample(1);
    mentions.forEach(sample::offer);
    for (int c = 0; c < 400; c++) {
      String brand = word();
      String street = word();
      for (String trade : List.of(" Trading Ltd", " " + word() + " Ltd")) {
        String number = Integer.toString(random.nextInt(10_000_000, 80_000_000));
        some(2, i -> company(word(), brand + trade, number, street)).forEach(sample::offer);
      }
    }
    return ModelFitter.fit(sample);
  }

  private static Mention company(String id, String name, String number, String street) {
    Map<String, String> attrs = Map.of("identifier", number, "address", "11 " + street + " Road");
    return new Mention(id, null, Mention.Type.COMPANY, name, attrs, null);
  }

  /** With a null model, one is fitted to the corpus. */
  private static long entitiesOf(List<Mention> some, List<Mention> corpus, Model model) {
    try (InMemoryResolver resolver =
        new InMemoryResolver(2, 2, InferenceSettings.STANDARD, model)) {
      resolver.resolve(source(corpus));
      Map<String, Long> entityOf = new HashMap<>();
      resolver.forEachAssignment(entityOf::put);
      return some.stream().map(mention -> entityOf.get(mention.id())).distinct().count();
    }
  }

  private static Mention person(String id, String name, Map<String, String> attrs) {
    return new Mention(id, null, Mention.Type.PERSON, name, attrs, null);
  }

  private static <T> List<T> some(int count, IntFunction<T> maker) {
    return IntStream.range(0, count).mapToObj(maker).toList();
  }

  private String word() {
    StringBuilder word = new StringBuilder();
    random.ints(9, 'a', 'z' + 1).forEach(word::appendCodePoint);
    return word.toString();
  }
}
