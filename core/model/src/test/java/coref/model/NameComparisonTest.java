package coref.model;

import static coref.model.TestRegister.company;
import static coref.model.TestRegister.person;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.comparison.FixedPoint;
import coref.model.comparison.NameVocabulary;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.fitting.SampledMention;
import coref.model.fitting.WeightEstimator;
import coref.model.mentions.Mention;
import coref.model.sampling.NameVariantSample;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the model learns of names, dates and identifiers from the corpus that it is fitted on. */
class NameComparisonTest {
  private static final Model MODEL = TestRegister.fit(corpus());
  private static final String[] HOME = {"address", "12 Quarry Road", "postcode", "LS1 4AB"};

  /** A register with a nickname, two similar common names, a placeholder and some boilerplate. */
  private static List<Mention> corpus() {
    TestRegister register = new TestRegister(1);
    List<Mention> corpus = new ArrayList<>(register.households(400));
    for (int i = 0; i < 6; i++) {
      String family = register.word();
      String number = register.number();
      corpus.add(person("Katarzyna " + family, "identifier", number));
      corpus.add(person("Kasia " + family, "identifier", number));
    }
    for (int i = 0; i < 30; i++) {
      for (String given : List.of("Jinhua ", "Jianhua ", "Jun ")) {
        corpus.add(person(given + register.word(), "birth_date", register.date()));
      }
      corpus.add(person("Ines " + register.word(), "birth_date", "1911-11-11"));
    }
    for (int i = 0; i < 200; i++) {
      corpus.add(company(register.word() + " Committee"));
    }
    return corpus;
  }

  private static long gain(Mention one, Mention other) {
    return MODEL.summarize(one).gain(MODEL.summarize(other));
  }

  /** What the name's term gains, less what it would if both had the first name. */
  private static long nameLoss(String name, String other, int copies) {
    return nameGain(name, name, copies) - nameGain(name, other, copies);
  }

  private static long nameGain(String name, String other, int copies) {
    Summary one = TestRegister.sum(MODEL, nCopies(1000, person(name)));
    Summary two = TestRegister.sum(MODEL, nCopies(copies, person(other)));
    long apart = one.terms().get("name") + two.terms().get("name");
    one.add(two);
    return one.terms().get("name") - apart;
  }

  @ParameterizedTest
  @CsvSource({"Len M. Housex,Leo Mayerx", "Jerry Welshx,Gerald W. Quorvex"})
  void aFamilyNameIsNoMatchForTheMiddleInitialOfAnotherName(String name, String other) {
    assertThat(nameGain(name, other, 1)).isNegative();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Quorvex LLC, Series 12        | Quorvex LLC, Series 13
          Quorvex LLC                   | Quorvex LLC Series A
          Quorvex plc, Nordic Small Caps | Quorvex plc, Pacific Real Estate
          Quorvex Fund A, L.P.          | Quorvex Fund B, L.P.
          Quorvex Funding XXVI Ltd      | Quorvex Funding XXVII Ltd
          Quorvex Sixtieth Estate Ltd   | Quorvex Sixteenth Estate Ltd
          Vierzehnte Quorvex GmbH       | Fünfzehnte Quorvex GmbH
          Quorvex Midco Ltd             | Quorvex Bidco Ltd
          Quorvex Import Ltd            | Quorvex Export Ltd
          Quorvex Northeast Inc         | Quorvex Northwest Inc
          Quorvex SPV Ltd               | Quorvex SPV2 Ltd
          Quorvex CLO 1-2 Ltd           | Quorvex CLO 2-1 Ltd
          Quorvex Wind 1.5 Ltd          | Quorvex Wind 15 Ltd
          Quorvex MMXIX Ltd             | Quorvex MMXX Ltd
          Zweite Quorvex GmbH           | Quorvex GmbH
          苏州鑫源科技有限公司            | 苏州新元科技有限公司
          杭州华瑞贸易有限公司            | 杭州瑞华贸易有限公司
          """)
  void twoOfASeriesOrOfOneSoundStayApart(String one, String other) {
    assertThat(gain(company(one), company(one))).isPositive();
    assertThat(gain(company(one), company(other))).isNegative();
  }

  @Test
  void anEscapeInAValueIsItsCharacter() {
    Mention plain = person("Ann Lee", "address", "12 Mühle & Quarry Road");
    assertThat(gain(plain, person("Ann Lee", "address", "12 M&uuml;hle &amp; Quarry Road")))
        .isEqualTo(gain(plain, plain));
  }

  @Test
  void charactersTellNamesApartOnlyIfBothHaveThem() {
    assertThat(nameLoss("张伟", "章玮", 1)).isPositive();
    assertThat(nameLoss("张伟", "张玮", 1)).isPositive();
    assertThat(nameLoss("张伟", "張偉", 1)).isZero();
    assertThat(nameLoss("黒沢広志", "黑澤廣志", 1)).isZero();
    assertThat(gain(person("张伟", HOME), person("Wei Zhang", HOME))).isPositive();
  }

  @Test
  void aNicknameIsLearnedFromThoseWhoUseBoth() {
    assertThat(gain(person("Katarzyna Okafor", HOME), person("Kasia Okafor", HOME))).isPositive();
    assertThat(gain(person("Katarzyna Okafor", HOME), person("Basha Okafor", HOME))).isNegative();
  }

  @Test
  void aNicknameIsLearnedFromPersonsWhoAreNotInTheOtherSamples() {
    TestRegister register = new TestRegister(2);
    NameVariantSample variants = new NameVariantSample(1000, 10);
    for (int i = 0; i < 200; i++) {
      String family = register.word();
      String number = register.number();
      for (String given : List.of("Malgorzata", "Gosia")) {
        Mention mention =
            person((i < 4 ? given : register.word()) + " " + family, "identifier", number);
        variants.offer(mention, Features.of(mention).name().words());
      }
    }
    List<SampledMention> others =
        register.households(50).stream()
            .map(mention -> new SampledMention(Features.of(mention), true, true))
            .toList();
    Weights weights = new WeightEstimator(true, 1_000_000, others, variants).initialWeights();
    assertThat(weights.disagreementCosts().get(0).vocabulary().table())
        .matches(table -> table.has(NameVocabulary.pair("gosia", "malgorzata")));
  }

  @Test
  void aNameThatCouldBeAPetFormCostsLessThanAnother() {
    String name = "Chukwuemeka Okafor";
    assertThat(nameLoss(name, "Emeka Okafor", 1)).isLessThan(nameLoss(name, "Tunde Okafor", 1));
  }

  @Test
  void anAssociateWithoutItsLegalFormMeetsTheSameCompanyAsAnEmployer() {
    Mention employed = person("Maria Okafor", "org", "Vexley Tarn Growers Ltd");
    assertThat(gain(employed, person("Maria Okafor", "associates", "Vexley Tarn Growers")))
        .isGreaterThan(gain(employed, person("Maria Okafor", "associates", "Vexley Moor Growers")));
  }

  @ParameterizedTest
  @CsvSource({"Jinhua, Jianhua, Jinhuua", "Junyi, Jun, Juny"})
  void aSimilarNameThatIsCommonItselfIsNoSlip(String name, String common, String slip) {
    assertThat(nameLoss(name + " Okafor", common + " Okafor", 30))
        .isGreaterThan(nameLoss(name + " Okafor", slip + " Okafor", 30) + 20 * FixedPoint.NAT);
  }

  @ParameterizedTest
  @CsvSource({
    "Yong Chol Jo, Yong Chol Cho",
    "Muammar Gaddafi, Muammar Qadhafi",
    "Alexander Hryhoryavich Lukashenko, Aleksandr Grigorievich Lukashenko",
    "Abd al-Basit Hasan, Abdelbaset Alhassan",
    "Omar Nour, عمر نور",
    "Omar Awad, عمر عوض",
    "Chih-hua Tan, Zhihua Tan",
    "Xiaoyun Sun, Hsiao-yun Sun"
  })
  void romanizationsOfOneNameAreOneEntity(String one, String other) {
    String[] born = {"birth_date", "1971-04-09", "address", "12 Quarry Road"};
    Summary summary = MODEL.summarize(person(one, born));
    assertThat(summary.keys()).containsAnyOf(MODEL.summarize(person(other, born)).keys());
    assertThat(gain(person(one, born), person(other, born))).isPositive();
  }

  @Test
  void aDateThatStandsForUnknownIsNeitherEvidenceNorAConflict() {
    Mention unknown = person("Maria Okafor", "birth_date", "1911-11-11");
    Mention known = person("Maria Okafor", "birth_date", "1971-04-09");
    long bare = gain(person("Maria Okafor"), known);
    assertThat(gain(unknown, known)).isEqualTo(bare);
    assertThat(gain(unknown, unknown)).isEqualTo(bare);
  }

  @Test
  void aMissingWordCostsLessIfItIsBoilerplate() {
    Mention plain = company("Vexley Tarn Growers");
    assertThat(gain(plain, company("Vexley Tarn Committee Growers"))).isPositive();
    assertThat(gain(plain, company("Vexley Tarn Offshore Growers"))).isNegative();
    assertThat(gain(plain, company("Vexley Tarn Growers II"))).isNegative();
  }

  @ParameterizedTest
  @CsvSource({"5", "500"})
  void aRepeatedIdentifierPaysForAnUnrelatedName(int copies) {
    String[] codes = {"identifier", "07712345", "birth_date", "1971-04-09"};
    Summary one = TestRegister.sum(MODEL, nCopies(copies, person("Maria Okafor", codes)));
    Summary alias = TestRegister.sum(MODEL, nCopies(copies, person("Ines Vexley", codes)));
    assertThat(one.gain(alias)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"20, 1", "2000, 1", "200, 10"})
  void noIdentifierHoldsManyUnrelatedNamesTogether(int names, int copies) {
    TestRegister register = new TestRegister(5);
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < names; i++) {
      String name = register.word() + " " + register.word() + " Ltd";
      mentions.addAll(nCopies(copies, company(name, "identifier", "07712345")));
    }
    Summary last = TestRegister.sum(MODEL, mentions.subList(0, copies));
    assertThat(TestRegister.sum(MODEL, mentions).gainOfSubset(last)).isNegative();
  }

  @Test
  void manyUnrelatedNamesCostNoLessInsideALargeEntity() {
    TestRegister register = new TestRegister(6);
    List<Mention> strangers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      strangers.add(person(register.word() + " " + register.word()));
    }
    Summary large = TestRegister.sum(MODEL, nCopies(50, person("Maria Okafor")));
    assertThat(large.gain(TestRegister.sum(MODEL, strangers))).isNegative();
  }

  @Test
  void aRegisterThatShowsNoRelativesIsNotTakenToHaveNone() {
    TestRegister register = new TestRegister(7);
    List<Mention> parents = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      String name = register.word() + " Holdings Ltd";
      String address = i + " " + register.word() + " Road";
      String number = register.number();
      for (int filing = 0; filing < 3; filing++) {
        parents.add(company(name, "address", address, "identifier", number));
      }
    }
    Model model = TestRegister.fit(parents);
    Summary parent = model.summarize(company("Vexley Holdings Ltd", HOME));
    assertThat(parent.gain(model.summarize(company("Vexley Haulage Ltd", HOME)))).isNegative();
  }

  @ParameterizedTest
  @CsvSource({"07712346", "59930217"})
  void aLargeEntityDoesNotSwallowOneWithItsOwnIdentifier(String own) {
    Summary large =
        TestRegister.sum(MODEL, nCopies(2000, company("Zenith Ltd", "identifier", "07712345")));
    Summary small = TestRegister.sum(MODEL, nCopies(4, company("Zenith Ltd", "identifier", own)));
    Summary one = MODEL.summarize(company("Zenith Ltd", "identifier", own));
    assertThat(large.gain(small)).isLessThan(large.gain(one) - 30 * FixedPoint.NAT);
  }
}
