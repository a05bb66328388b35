package coref.model;

import static coref.model.TestRegister.company;
import static coref.model.TestRegister.person;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.factors.EntitySignature;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentifiersTest {
  /** In this register each entity has 4 mentions in a row, and each household 16. */
  private static final Model MODEL =
      fit(
          register(
              (row, attrs) -> {
                attrs.put("kennung", code(1, row / 4));
                attrs.put(row % 2 == 0 ? "licence" : "permit", code(2, row / 4));
                attrs.put("receipt", code(3, row));
                attrs.put("policy", code(4, row / 16));
                attrs.put("founded", (1700 + row / 16) + "-03-1" + row / 4 % 4);
              }));

  private static final List<Mention> TWO_LISTS = twoLists();
  private static final Model OF_TWO_LISTS = fit(TWO_LISTS);

  private static String code(int series, int holder) {
    return Integer.toString(
        100_000_000 + new Random(series * 100_000L + holder).nextInt(899_999_999));
  }

  private static List<Mention> register(BiConsumer<Integer, Map<String, String>> change) {
    List<Mention> changed = new ArrayList<>();
    for (Mention mention : new TestRegister(1).households(200)) {
      Map<String, String> attrs = new HashMap<>(mention.attrs());
      change.accept(changed.size(), attrs);
      changed.add(new Mention(mention.id(), null, mention.type(), mention.name(), attrs, null));
    }
    return changed;
  }

  private static Model fit(List<Mention> mentions) {
    SourceClassifier sources = TestRegister.sample(mentions).sources();
    TrainingSampleBySource sample = new TrainingSampleBySource(sources, 1);
    mentions.forEach(mention -> sample.samples().get(sources.of(mention)).offer(mention));
    return Model.fromBytes(Model.fit(sample, TestRegister::partition).toBytes());
  }

  /** Attributes are written as "key=value,key=value". */
  private static Mention kim(String attrs) {
    return person("Kim Okafor", attrs.split("[=,]"));
  }

  private static Summary thrice(Model model, Mention mention) {
    return TestRegister.sum(model, Collections.nCopies(3, mention));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kennung=48151623                  | kennung=48151623             |  1
          kennung=48151623                  | kennung=90210774             | -1
          licence=48151623                  | permit=48151623              |  1
          licence=48151623                  | permit=90210774              | -1
          kennung=48151623                  | permit=90210774              |  0
          kennung=48151623                  | identifier=90210774          |  0
          kennung=48151623,permit=90210774  | permit=90210774              |  1
          kennung=48151623,permit=90210774  | kennung=77003125,permit=90210774 | -1
          receipt=48151623                  | receipt=90210774             |  0
          policy=48151623                   | policy=48151623              |  0
          founded=1971-04-09                | founded=1985-11-23           |  0
          identifier=048151623              | identifier=GB-COH-048151623  |  1
          identifier=Reg. No. 48151623      | identifier=NO 48151623 MVA   |  1
          identifier=48151623               | identifier=FR32 48151623     |  1
          identifier=48151623               | identifier=GB-COH-90210774   | -1
          identifier=48151623               | identifier=48151623.0        |  1
          identifier=481516234              | identifier=481516234RC0001   |  1
          identifier=481516234RC0001        | identifier=481516234 RT 0002 |  1
          identifier=481516234RC0001        | identifier=902107745RC0001   | -1
          identifier=481 516 234            | identifier=48151623400017    |  1
          identifier=732 829 320 00074      | identifier=732 829 320 00017 |  1
          identifier=732 829 320 00074      | identifier=732 829 320 00018 | -1
          identifier=11.222.333/0001-81     | identifier=11.222.333/0002-62 |  1
          identifier=11.222.333/0001-81     | identifier=11.222.333/0001-82 | -1
          identifier=AFZPK7190K             | identifier=27AFZPK7190K1Z5   |  1
          identifier=07AFZPK7190K2ZB        | identifier=27AFZPK7190K1Z5   |  1
          identifier=27BQRCD4432M1Z8        | identifier=27AFZPK7190K1Z5   | -1
          identifier=481516234              | identifier=51 481 516 234    |  1
          identifier=48151623               | identifier=4815162399        | -1
          identifier=91110108MA01X7YQ2K     | identifier=91110108MA55B3CD4T | -1
          identifier=48151623 [DK]          | identifier=48151623          |  1
          identifier=48151623 [DK/CVR]      | identifier=048151623 [Denmark] |  1
          identifier=48151623 [USA]         | identifier=48151623 [US-CA]  |  1
          identifier=48151623 [US-NY]       | identifier=48151623 [US-CA]  |  0
          identifier=48151623 [DK]          | identifier=48151623 [CZE]    |  0
          identifier=48151623 [DK]          | identifier=90210774 [DK]     | -1
          identifier=48151623 [DK]          | identifier=90210774 [CZ]     | -1
          identifier=48151623 [/member]     | identifier=48151623 [/account] |  0
          identifier=48151623 [/member]     | identifier=90210774 [/account] |  0
          identifier=48151623 [DK];77003125 [CZ] | identifier=77003125     |  1
          identifier=N/A [DK]               | identifier=N/A [DK]          |  0
          identifier=CVR [48151623]         | identifier=48151623          |  1
          identifier=48151623               | identifier=****1623          |  1
          identifier=48151623               | identifier=4815XXXX          |  1
          identifier=48151623               | identifier=****0774          | -1
          identifier=****1623               | identifier=****0774          | -1
          identifier=48151623               | identifier=Not provided      |  0
          identifier=Pending                | identifier=Pending           |  0
          identifier=1.02774E+12            | identifier=1.02774E+12       |  0
          """)
  void onlyIdentifiersOfOneKindSpeakForOrAgainst(String one, String other, int sign) {
    Summary first = MODEL.summarize(kim(one));
    Summary second = MODEL.summarize(kim(other));
    if (sign >= 0) {
      assertThat(EntitySignature.mismatches(first.signature(), second.signature())).isZero();
    }
    first.add(second);
    assertThat(Long.signum(first.terms().get("identifier"))).isEqualTo(sign);
  }

  @Test
  void aNumberOfAnotherKindDoesNotHideAConflict() {
    Summary entity = thrice(MODEL, kim("permit=77003125"));
    entity.add(MODEL.summarize(kim("kennung=48151623")));
    entity.add(MODEL.summarize(kim("kennung=90210774")));
    assertThat(entity.conflictingMentions()).isOne();
  }

  @Test
  void aUsualKeyIdentifiesThoughNobodyIsRepeated() {
    List<Mention> all = register((row, attrs) -> attrs.put("SSN", code(1, row)));
    List<Mention> once = new ArrayList<>();
    for (int row = 0; row < all.size(); row += 4) {
      once.add(all.get(row));
    }
    List<Mention> namesakes =
        List.of(person("Kim Okafor", "ssn", "48151623"), person("Kim Okafor", "ssn", "90210774"));
    assertThat(TestRegister.sum(fit(once), namesakes).conflictingMentions()).isOne();
  }

  @Test
  void aSourceMayHaveIdentifiersWithoutDigits() {
    TestRegister words = new TestRegister(3);
    Model model = fit(register((row, attrs) -> attrs.put("identifier", words.word())));
    assertThat(model.reader().features(kim("identifier=DEUTDEFF")).identifier())
        .isEqualTo("deutdeff");
  }

  @Test
  void theModelReadsDatesAsTheirSourceWritesThem() {
    Model model =
        fit(
            register(
                (row, attrs) ->
                    attrs.compute(
                        "birth_date",
                        (key, date) ->
                            date == null
                                ? "1970-05-05"
                                : row % 2 == 0
                                    ? date.substring(2).replace("-", "")
                                    : date.substring(0, 4) + "-01-01")));
    assertThat(List.of("710409", "1971-01-01", "1970-05-05"))
        .map(date -> model.reader().features(person("Kim Okafor", "dob", date)).birthDate())
        .containsExactly("19710409", "1971", null);
    assertThat(ValueOccurrence.of(person("Kim Okafor", "dob", "1970-05-05"), model)).isEmpty();
  }

  private static List<Mention> twoLists() {
    TestRegister register = new TestRegister(5);
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      String name = register.word() + " Ltd";
      String address = (1 + i % 90) + " " + register.word() + " Road";
      for (int copy = 0; copy < 3; copy++) {
        mentions.add(listed(i % 2, name, code(1, i), address, register.word()));
      }
    }
    return mentions;
  }

  private static Mention listed(int list, String name, String number, String address, String ref) {
    return list == 0
        ? company(name, "identifier", number, "address", address, "list", "A", "ref", ref)
        : company(name, "identifier", number, "address", address, "court", "B", "case", ref);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "40, 1", "40, 8", "12, 12"})
  void anIdentifierAloneDoesNotJoinTwoSources(int first, int second) {
    assertThat(OF_TWO_LISTS.sources().count()).isEqualTo(2);
    Mention owner = listed(0, "Zenith Ltd", "48151623", "12 Quarry Road", "a");
    Mention stranger = listed(1, "Nadir Ltd", "48151623", "7 Vexley Lane", "b");
    Mention renamed = listed(1, "Nadir Ltd", "48151623", "12 Quarry Road", "b");
    Summary entity = TestRegister.sum(OF_TWO_LISTS, Collections.nCopies(first, owner));
    assertThat(entity.gain(TestRegister.sum(OF_TWO_LISTS, Collections.nCopies(second, stranger))))
        .isNegative();
    assertThat(entity.gain(TestRegister.sum(OF_TWO_LISTS, Collections.nCopies(second, renamed))))
        .isPositive();
  }

  private static Mention fed(String feed, String name, String number, String address, int row) {
    Map<String, String> attrs = Map.of("identifier", number, "address", address);
    return new Mention(feed + ":" + name + row, null, Mention.Type.COMPANY, name, attrs, null);
  }

  /** With the same keys in each feed. The function gives the feed of a company's filing. */
  private static Model ofFeeds(IntBinaryOperator feedOf) {
    TestRegister register = new TestRegister(5);
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      String name = register.word() + " Ltd";
      String address = (1 + i % 90) + " " + register.word() + " Road";
      for (int row = 0; row < 3; row++) {
        mentions.add(fed("feed" + feedOf.applyAsInt(i, row), name, code(1, i), address, row));
      }
    }
    return fit(mentions);
  }

  @Test
  void twoRegistersWithTheSameKeysAreToldApartByTheirIds() {
    Model model = ofFeeds((company, row) -> company % 2);
    Mention owner = fed("feed0", "Zenith Ltd", "48151623", "12 Quarry Road", 0);
    Mention stranger = fed("feed1", "Nadir Ltd", "48151623", "7 Vexley Lane", 0);
    Mention renamed = fed("feed1", "Nadir Ltd", "48151623", "12 Quarry Road", 0);
    Summary entity = TestRegister.sum(model, Collections.nCopies(12, owner));
    assertThat(entity.gain(TestRegister.sum(model, Collections.nCopies(12, stranger))))
        .isNegative();
    assertThat(entity.gain(TestRegister.sum(model, Collections.nCopies(12, renamed)))).isPositive();
    assertThat(model.kindOf(fed("later", "Zenith Ltd", "48151623", "12 Quarry Road", 0)))
        .isNotEqualTo(Model.UNFAMILIAR);
  }

  @Test
  void twoFeedsOfTheSameCompaniesStayOneSource() {
    assertThat(ofFeeds((company, row) -> row % 2).sources().count()).isOne();
  }

  @Test
  void anEntityThatHasLostItsIdentifierCanJoinOneThatHadNone() {
    Mention plain = company("Zenith Ltd", "list", "A", "ref", "none");
    Mention numbered = listed(0, "Zenith Ltd", "48151623", "12 Quarry Road", "a");
    Summary rest = TestRegister.sum(OF_TWO_LISTS, List.of(plain, numbered));
    rest.remove(OF_TWO_LISTS.summarize(numbered));
    Summary entity = OF_TWO_LISTS.summarize(plain);
    entity.add(rest);
    assertThat(entity.score())
        .isEqualTo(TestRegister.sum(OF_TWO_LISTS, List.of(plain, plain)).score());
  }

  @Test
  void corroborationIsExactUnderRandomMoves() {
    List<Mention> mentions = new ArrayList<>(TWO_LISTS.subList(0, 6));
    for (int i = 0; i < 10; i++) {
      String name = i == 9 ? "N/A" : i % 2 == 0 ? "Zenith Ltd" : "Nadir Ltd";
      mentions.add(listed(i % 2, name, "48151623", i % 7 + " Quarry" + i % 7 + " Road", "r" + i));
    }
    mentions.add(company("Zenith Ltd", "list", "A", "ref", "none"));
    TestRegister.assertExactUnderRandomMoves(OF_TWO_LISTS, mentions);
  }

  /** Of 600 companies every tenth is renamed at its address, and so many have another's number. */
  private static Model withCollisions(int collisions) {
    TestRegister register = new TestRegister(5);
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      String name = register.word() + " Ltd";
      String address = (1 + i % 90) + " " + register.word() + " Road";
      String number = code(1, i < collisions ? 599 - i : i);
      for (int row = 0; row < 3; row++) {
        name = row == 2 && i % 10 == 0 ? register.word() + " Ltd" : name;
        mentions.add(fed("all", name, number, address, row));
      }
    }
    return fit(mentions);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "15, -1"})
  void anIdentifierAloneJoinsTwoNamesOnlyInASourceWithoutCollisions(int collisions, int sign) {
    Model model = withCollisions(collisions);
    Summary owner = thrice(model, fed("all", "Zenith Ltd", "48151623", "12 Quarry Road", 0));
    Mention stranger = fed("all", "Nadir Ltd", "48151623", "7 Vexley Lane", 0);
    Mention renamed = fed("all", "Nadir Ltd", "48151623", "12 Quarry Road", 0);
    Mention moved = fed("all", "Zenith Ltd", "48151623", "7 Vexley Lane", 0);
    assertThat(Long.signum(owner.gain(thrice(model, stranger)))).isEqualTo(sign);
    assertThat(owner.gain(thrice(model, renamed))).isPositive();
    assertThat(owner.gain(model.summarize(moved))).isPositive();
  }

  @Test
  void collidingIdentifiersScoreExactlyUnderRandomMoves() {
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      String name = i % 3 == 0 ? "Zenith Ltd" : "Nadir Ltd";
      mentions.add(fed("all", name, code(1, i % 2), (1 + i % 5) + " Quarry Road", i));
    }
    TestRegister.assertExactUnderRandomMoves(withCollisions(15), mentions);
  }
}
