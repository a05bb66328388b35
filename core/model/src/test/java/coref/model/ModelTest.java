package coref.model;

import static coref.model.TestRegister.company;
import static coref.model.TestRegister.person;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.FixedPoint;
import coref.model.features.Features;
import coref.model.mentions.Mention;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModelTest {
  private static final List<Mention> CORPUS = new TestRegister(1).households(400);
  private static final Model MODEL = TestRegister.fit(CORPUS);
  private static final String[] HOME = {"address", "12 Quarry Road", "postcode", "LS1 4AB"};

  private static long gain(Model model, Mention one, Mention other) {
    return model.summarize(one).gain(model.summarize(other));
  }

  private static String[] home(String... more) {
    String[] attrs = Arrays.copyOf(HOME, HOME.length + more.length);
    System.arraycopy(more, 0, attrs, HOME.length, more.length);
    return attrs;
  }

  private static void assertFoundAndJoined(Mention one, Mention other) {
    assertThat(MODEL.summarize(one).keys()).containsAnyOf(MODEL.summarize(other).keys());
    assertThat(gain(MODEL, one, other)).isPositive();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Robert Okafor        | OKAFOR, Robert
          Robert Okafor        | Dr Bob Okafor
          Robert James Okafor  | Okafor R. J.
          Robert Okafor        | Robetr Okafor
          Robert James Okafor  | OKAFOR Robert
          Ana García López     | GARCÍA LÓPEZ Ana
          José Müller          | Jose Muller
          Maria Okafor         | Maria Vexley (née Okafor)
          Sergei Kuznetsov     | Сергей Кузнецов
          Yelena Morozova      | Елена Морозова
          Xiao-ming Wang       | 王小明
          Mohammed Khalid      | محمد خالد
          Giorgos Papadopoulos | Γιώργος Παπαδόπουλος
          """)
  void twoWaysToWriteAPersonAreOneEntity(String one, String other) {
    assertFoundAndJoined(person(one, HOME), person(other, HOME));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Zenith International Limited | ZENITH INTL LTD.
          Zenith Solar B.V.            | Zenith Solar
          Zenith Solar B.V. (NL)       | Zenith Solar BV - Hengelo
          Zenith & Sons Ltd            | The Zenith and Sons Limtied
          Gist-Brocades N.V.           | Gistbrocades NV
          Zenith Solar N.V.            | Koninklijke Zenith Solar N.V.
          Zenith Solar N.V.            | ZENITH SOLAR N.V. TE UTRECHT
          Vostok LLC                   | ООО Восток
          Flux Medical Sp. z o.o.      | FLUX MEDICAL SPÓŁKA Z OGRANICZONĄ ODPOWIEDZIALNOŚCIĄ
          Zenith Solar Ltd             | Nadir Ltd (formerly Zenith Solar Ltd)
          Zenith Solar Ltd             | NADIR LTD F/K/A ZENITH SOLAR
          """)
  void twoWaysToWriteACompanyAreOneEntity(String one, String other) {
    assertFoundAndJoined(company(one, HOME), company(other, HOME));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          org        | Vexley Tarn Foods Ltd | associates | Ann Lee;Vexley Tarn Limited
          org        | Vexley Tarn Foods Ltd | note       | works for Vexley Tarn
          postcode   | ZQ7 4XB               | address    | 3 Mill Lane, Ely ZQ7 4XB
          city       | Quorndale             | address    | 3 Mill Lane, Quorndale
          associates | Dr Ines Maria Vexley  | associates | VEXLEY, Ines
          """)
  void aFactIsEvidenceWhereverASourceWritesIt(
      String key, String value, String otherKey, String otherValue) {
    Mention one = person("John Okafor", key, value);
    assertThat(gain(MODEL, one, person("John Okafor", otherKey, otherValue)))
        .isGreaterThan(gain(MODEL, one, person("John Okafor")) + FixedPoint.NAT);
  }

  @Test
  void affiliationsMayDifferInWordsOnBothSides() {
    Mention vision = company("Vision Lab, Tsinghua University, Beijing, China");
    assertThat(gain(MODEL, vision, company("Tsinghua Univ., Beijing 100084, China"))).isPositive();
    assertThat(gain(MODEL, vision, company("Robotics Lab, Purdue University, Lafayette, USA")))
        .isNegative();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Colonial First State Investment Fund 50 | Colonial First State Investment Fund 116
          Zenith Funds plc - Euro Bond Fund       | Zenith Funds plc - Asian Equity Fund
          Zenith Ltd t/a Subway Express           | Nadir Ltd t/a Subway Express
          Vexley Ambulance Drivers Political Action Committee | Vexley Bankers Political Action Committee
          """)
  void longNamesThatDifferInAWordAreTwoCompanies(String one, String other) {
    assertThat(gain(MODEL, company(one), company(other))).isNegative();
  }

  @Test
  void aFormerNameCanBeDeclaredByAnAttribute() {
    Mention renamed = company("Nadir Ltd", "Former Names", "Apogee Ltd; Zenith Solar Ltd");
    assertFoundAndJoined(renamed, company("Zenith Solar Ltd"));
  }

  @Test
  void relativesAtOneAddressStayApart() {
    assertThat(gain(MODEL, person("John Okafor", HOME), person("Mary Okafor", HOME))).isNegative();
    assertThat(gain(MODEL, company("Zenith Solar Ltd", HOME), company("Zenith Finance Ltd", HOME)))
        .isNegative();
    List<Mention> father =
        Collections.nCopies(3, person("John Okafor", home("birth_date", "1950-03-02")));
    List<Mention> son =
        Collections.nCopies(3, person("John Okafor", home("birth_date", "1981-11-25")));
    assertThat(TestRegister.sum(MODEL, father).gain(TestRegister.sum(MODEL, son))).isNegative();
  }

  @Test
  void anInitialDoesNotBridgeTwoNames() {
    List<Mention> john = new ArrayList<>(Collections.nCopies(5, person("J. Okafor", HOME)));
    Summary jane = MODEL.summarize(person("Jane Okafor", HOME));
    assertThat(TestRegister.sum(MODEL, john).gain(jane)).isPositive();
    john.addAll(Collections.nCopies(2, person("John Okafor", HOME)));
    assertThat(TestRegister.sum(MODEL, john).gain(jane)).isNegative();
  }

  @Test
  void onlyAnIdentifierProvesARenaming() {
    for (boolean proven : new boolean[] {true, false}) {
      String[] attrs = proven ? home("identifier", "07712345") : HOME;
      Summary before =
          TestRegister.sum(MODEL, Collections.nCopies(20, company("Zenith Ltd", attrs)));
      Summary after = TestRegister.sum(MODEL, Collections.nCopies(20, company("Nadir Ltd", attrs)));
      assertThat(before.gain(after) > 0).isEqualTo(proven);
    }
  }

  /**
   * A limit of docs/limits.md: within one source, the first filing under a new name is the same.
   */
  @Test
  void aStrangersOneFilingStillJoinsTheOwnerOfItsIdentifier() {
    Summary owner =
        TestRegister.sum(
            MODEL, Collections.nCopies(8, company("Zenith Ltd", home("identifier", "07712345"))));
    long gain = owner.gain(MODEL.summarize(company("Nadir Ltd", "identifier", "07712345")));
    assertThat(gain).isPositive();
  }

  @Test
  void aStandInIdentifierDrawsNobodyTogether() {
    TestRegister register = new TestRegister(4);
    List<Mention> corpus = new ArrayList<>(CORPUS);
    for (int i = 0; i < 50; i++) {
      corpus.add(company(register.word() + " Ltd", "identifier", "70000001"));
    }
    Model model = TestRegister.fit(corpus);
    Summary one =
        TestRegister.sum(
            model, Collections.nCopies(300, company("Zenith Ltd", "identifier", "70000001")));
    Summary other =
        TestRegister.sum(
            model, Collections.nCopies(300, company("Nadir Ltd", "identifier", "70000001")));
    assertThat(one.gain(other)).isNegative();
  }

  @Test
  void relativesAreStillToldApartAmongBillions() {
    // The sample of a vast corpus: the same mentions, and the count of those that were not kept.
    TrainingSample sample = TestRegister.sample(CORPUS);
    sample.merge(notKept(2_000_000_000L, 1_000_000_000L));
    Model model = Model.fit(sample, TestRegister::partition);
    String[] all = home("email", "jo@okafor.example", "birth_date", "1950-03-02");
    assertThat(gain(model, person("John Okafor", all), person("John Okafor", all))).isPositive();
    assertThat(gain(model, person("John Okafor", all), person("Mary Okafor", all))).isNegative();
    assertThat(gain(model, person("John Okafor"), person("John Okafor"))).isNegative();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "30, 1", "3, 2", "3, 3"})
  void namesakesWithSerialNumbersAndNearBirthDatesStayApart(int bornEachDay, int mentionsOfEach) {
    int people = 3000;
    List<Mention> corpus = new ArrayList<>();
    for (int i = 0; i < people * mentionsOfEach; i++) {
      corpus.add(serialNamesake("m" + i, i % people, i % people / bornEachDay));
    }
    Model model = TestRegister.fit(corpus);
    int[] entityOf = TestRegister.partition(model, corpus.stream().map(model::summarize).toList());
    assertThat(Arrays.stream(entityOf).distinct()).hasSize(people);
  }

  @Test
  void aNearIdentifierIsEvidenceOnlyWhereItIsNobodysOwn() {
    // The same numbers: all that there are, or a thin sample of a billion.
    TrainingSample sample = TestRegister.sample(CORPUS);
    sample.merge(notKept(3_000_000_000L, 0));
    Model vast = Model.fit(sample, TestRegister::partition);
    Mention one = person("John Okafor", "identifier", "418272951");
    Mention near = person("John Okafor", "identifier", "418372951");
    Mention far = person("John Okafor", "identifier", "730561184");
    assertThat(gain(MODEL, one, near)).isGreaterThan(gain(MODEL, one, far) + 5 * FixedPoint.NAT);
    assertThat(gain(vast, one, near)).isEqualTo(gain(vast, one, far)).isNegative();
  }

  private static Mention serialNamesake(String id, int number, int day) {
    String born = LocalDate.of(1950, 1, 1).plusDays(day).toString();
    Map<String, String> attrs = Map.of("birth_date", born, "identifier", "5" + (100_000 + number));
    return new Mention(id, null, Mention.Type.PERSON, "Maria Okafor", attrs, null);
  }

  /** A part of a sample that only counts mentions, as if the corpus were that much larger. */
  private static byte[] notKept(long persons, long companies) {
    byte[] empty = new TrainingSample(1).toBytes();
    return new ByteWriter()
        .varint(persons)
        .varint(companies)
        .raw(empty, 2, empty.length - 2)
        .toBytes();
  }

  @Test
  void aPostcodeAddsLittleToItsAddress() {
    Mention address = person("John Okafor", "address", "12 Quarry Road");
    Mention postcode = person("John Okafor", "postcode", "LS1 4AB");
    Mention both = person("John Okafor", HOME);
    long name = gain(MODEL, person("John Okafor"), person("John Okafor"));
    long apart = gain(MODEL, address, address) + gain(MODEL, postcode, postcode) - 2 * name;
    assertThat(gain(MODEL, both, both) - name).isBetween(apart * 4 / 10, apart * 7 / 10);
  }

  @Test
  void aNameThatManyShareProvesLessThanOneThatNobodyDoes() {
    TestRegister register = new TestRegister(2);
    List<Mention> corpus = new ArrayList<>(CORPUS);
    for (int i = 0; i < 200; i++) {
      corpus.add(
          person("Maria Okafor", "birth_date", register.date(), "identifier", register.number()));
    }
    Model model = TestRegister.fit(corpus);
    assertThat(gain(MODEL, person("Maria Okafor"), person("Maria Okafor"))).isPositive();
    assertThat(gain(model, person("Maria Okafor"), person("Maria Okafor"))).isNegative();
  }

  @Test
  void theOddsAgainstAMatchGrowWithTheCorpus() {
    Model larger = TestRegister.fit(new TestRegister(1).households(1600));
    Mention common = person("John", "city", "City1");
    assertThat(gain(larger, common, common))
        .isLessThan(gain(MODEL, common, common) - FixedPoint.NAT);
  }

  @Test
  void identifiersThatChangeWithEachFilingAreIgnored() {
    TestRegister register = new TestRegister(3);
    List<Mention> corpus = new ArrayList<>();
    for (Mention mention : CORPUS) {
      Map<String, String> attrs = new HashMap<>(mention.attrs());
      attrs.put("identifier", register.number());
      corpus.add(new Mention(mention.id(), null, mention.type(), mention.name(), attrs, null));
    }
    Mention one = person("John Okafor", "identifier", "418272951");
    Mention other = person("John Okafor", "identifier", "555000111");
    assertThat(gain(MODEL, one, other)).isNegative();
    assertThat(gain(TestRegister.fit(corpus), one, other)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 300})
  void aModelOfATinyCorpusJudgesWhatItNeverSaw(int mentions) {
    Model model = TestRegister.fit(CORPUS.subList(0, mentions));
    Mention maria = person("Maria Okafor", "birth_date", "1971-04-09", "vessel", "Aurora");
    assertThat(gain(model, maria, person("M. Okafor", "birth_date", "9 April 1971"))).isPositive();
    assertThat(gain(model, maria, person("Maria Okafor", "vessel", "Aurora")))
        .isGreaterThan(gain(model, maria, person("Maria Okafor")));
    assertThat(gain(model, maria, person("Maria Okafor", "birth_date", "1950-12-30"))).isNegative();
    assertThat(gain(model, maria, person("Peter Jones", "vessel", "Aurora"))).isNegative();
    assertThat(gain(model, company("Zenith Ltd"), company("Zenith Limited"))).isPositive();
    assertThat(gain(model, company("Zenith Ltd", HOME), company("Nadir Ltd", HOME))).isNegative();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?",
        ",",
        "Mr",
        "Ltd",
        "🙂",
        "½",
        "ᏣᎳᎩ",
        "a b c d e f g h i j k l m n o p q r s t u v w x y z",
        "Jr, Sr"
      })
  void anOddNameIsStillEqualToItself(String name) {
    String[] attrs = {
      "birth_date", "soon", "identifier", "000", "phone", "-", "associates", ";;", "", name
    };
    assertFoundAndJoined(person(name, home(attrs)), person(name, home(attrs)));
    assertFoundAndJoined(company(name, home(attrs)), company(name, home(attrs)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 1000})
  void aCorpusOfOnePersonIsOneEntity(int mentions) {
    Mention maria = person("Maria Okafor", "birth_date", "1971-04-09", "city", "Leeds");
    List<Mention> corpus = new ArrayList<>();
    for (int i = 0; i < mentions; i++) {
      corpus.add(new Mention("m" + i, null, maria.type(), maria.name(), maria.attrs(), null));
    }
    assertThat(gain(TestRegister.fit(corpus), maria, maria)).isPositive();
  }

  @Test
  void theFitDoesNotDependOnTheOrderOfMentions() {
    List<Mention> shuffled = new ArrayList<>(CORPUS);
    Collections.shuffle(shuffled, new TestRegister(TestRegister.seed()).random);
    assertThat(TestRegister.fit(shuffled).toBytes()).isEqualTo(MODEL.toBytes());
  }

  @Test
  void aModelThatWasReadScoresAlike() {
    Model read = Model.fromBytes(MODEL.toBytes());
    List<Mention> people =
        CORPUS.stream().filter(mention -> mention.type() == Mention.Type.PERSON).toList();
    assertThat(read.version()).isEqualTo(MODEL.version());
    assertThat(read.corpusSize()).isEqualTo(CORPUS.size());
    assertThat(TestRegister.sum(read, people).terms())
        .isEqualTo(TestRegister.sum(MODEL, people).terms());
  }

  @Test
  void damagedBytesAreRefused() {
    byte[] bytes = MODEL.toBytes();
    for (int at = 0; at < bytes.length; at += 1 + at / 3) {
      byte[] flipped = bytes.clone();
      flipped[at] ^= 1;
      byte[] cut = Arrays.copyOf(bytes, at);
      assertThatThrownBy(() -> Model.fromBytes(flipped)).isInstanceOf(BadInputException.class);
      assertThatThrownBy(() -> Model.fromBytes(cut)).isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void aNameThatIsCutToItsStemIsWeighedAnewWhenTheStemTurnsCommon() {
    Map<String, String> number = Map.of("identifier", "40417735");
    Mention bare = new Mention("a", null, Mention.Type.COMPANY, "Dorsen Mills", number, null);
    Mention branch =
        new Mention("b", null, Mention.Type.COMPANY, "Dorsen Mills Leeds", number, null);
    long key = ProlificEntities.identifierKey(Features.of(bare), false);
    List<String> stem = Features.of(bare).name().words();
    long[] entries = {
      key,
      ProlificEntities.fieldUnder(key, ProlificEntities.NAME),
      ProlificEntities.stemUnder(key, stem),
      ProlificEntities.wordUnder(key, stem.get(0)),
      ProlificEntities.wordUnder(key, stem.get(1))
    };
    Model cutting = MODEL.with(new ProlificEntities(entries));
    long name = CommonValues.nameOf(Features.of(bare), false);
    CommonValues listed = CommonValues.NONE.with(Map.of(name, 300L));

    assertThat(cutting.with(listed).weighsDifferently(branch, cutting)).isTrue();
    assertThat(MODEL.with(listed).weighsDifferently(branch, MODEL)).isFalse();
    List<Long> values = new ArrayList<>();
    cutting.summarize(branch, values::add);
    assertThat(values).hasSize(3).contains(key, name);
  }
}
