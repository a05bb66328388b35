package coref.model;

import static coref.model.TestRegister.person;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.features.Features;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** People who share a home and a family name are told apart by their given names. */
class HouseholdTest {
  private static final List<String> MEN = List.of("Edgar", "Hugo", "Paul", "Simon", "Victor");
  private static final List<String> WOMEN = List.of("Clara", "Fiona", "Irene", "Paula", "Wendy");
  private static final String[] HOME = {"address", "12 Quarry Road", "postcode", "LS1 4AB"};
  private static final Model REGISTER = TestRegister.fit(registerWithTwins());

  private final TestRegister register = new TestRegister(1);
  private final List<Mention> list = new ArrayList<>();

  private static List<Mention> registerWithTwins() {
    TestRegister register = new TestRegister(1);
    List<Mention> corpus = new ArrayList<>(register.households(400));
    for (int pair = 0; pair < 6; pair++) {
      String family = register.word();
      Map<String, String> shared = Map.of("birth_date", register.date());
      for (int row = 0; row < 6; row++) {
        corpus.add(row(corpus, (row < 3 ? "Oscar " : "Hugo ") + family, shared));
      }
    }
    return corpus;
  }

  private static Mention row(List<Mention> before, String name, Map<String, String> attrs) {
    return new Mention("row" + before.size(), null, Mention.Type.PERSON, name, attrs, null);
  }

  /** Adds a row for each given name, all at one new home. */
  private void addHome(List<String> givenNames) {
    String family = register.word();
    Map<String, String> home =
        Map.of("address", "7 " + register.word() + " Road", "postcode", "P" + register.number());
    givenNames.forEach(given -> list.add(row(list, given + " " + family, home)));
  }

  private String any(List<String> names) {
    return names.get(register.random.nextInt(names.size()));
  }

  private static long gain(Model model, Mention one, Mention other, int copies) {
    return TestRegister.sum(model, nCopies(copies, one))
        .gain(TestRegister.sum(model, nCopies(copies, other)));
  }

  private static long gainAtHome(Model model, String one, String other, int copies) {
    return gain(model, person(one, HOME), person(other, HOME), copies);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 600})
  void noCoupleIsOnePersonInAListWithoutDates(int homes) {
    for (int home = 0; home < homes; home++) {
      List<String> rows = new ArrayList<>(nCopies(1 + home % 3 / 2, any(MEN)));
      rows.addAll(nCopies(1 + home % 4 / 3, any(WOMEN)));
      addHome(rows);
    }
    Model model = TestRegister.fit(list);
    for (String man : MEN) {
      assertThat(gainAtHome(model, man + " Okafor", man + " Okafor", 1)).isPositive();
      for (String woman : WOMEN) {
        assertThat(gainAtHome(model, man + " Okafor", woman + " Okafor", 1))
            .as(man + " and " + woman)
            .isNegative();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Daniel Okafor, Daniela Okafor, false",
    "Samir Okafor, Samira Okafor, false",
    "Francis Okafor, Frances Okafor, false",
    "Rajesh Okafor, Ramesh Okafor, false",
    "김민수, 김민서, false",
    "Daniel Okafor, Danial Okafor, true",
    "Stephen Okafor, Steven Okafor, true",
    "Ann Okafor, Anne Okafor, true",
    "Ann Okafor, Dott.ssa Ann Okafor, true"
  })
  void twoUsualGivenNamesAreNoTyposOfEachOther(String one, String other, boolean same) {
    assertThat(gainAtHome(REGISTER, one, other, 1) > 0).isEqualTo(same);
  }

  @Test
  void aKoreanFamilyNameInFrontIsNotTakenForTheGivenName() {
    assertThat(Features.of(person("Kim Min-jun")).name().words())
        .containsExactly("min", "jun", "kim");
    assertThat(Features.of(person("Kim Lloyd-Jones")).name().surname(true)).isEqualTo("jones");
  }

  @Test
  void steadyNamesShowCouplesEvenAmongManyTypos() {
    for (int home = 0; home < 900; home++) {
      String man = any(MEN);
      String woman = any(WOMEN);
      addHome(
          home % 4 == 0
              ? List.of(man, man, woman, woman)
              : List.of(man, man, man + (char) ('b' + home % 20)));
    }
    assertThat(gainAtHome(TestRegister.fit(list), "Hugo Okafor", "Irene Okafor", 1)).isNegative();
  }

  @Test
  void aGivenNameThatIsReplacedOnceIsNoiseWhereTyposAreAsCommon() {
    for (int home = 0; home < 900; home++) {
      String man = any(MEN);
      addHome(List.of(man, man, home % 4 == 0 ? any(WOMEN) : man + (char) ('b' + home % 20)));
    }
    assertThat(gainAtHome(TestRegister.fit(list), "Hugo Okafor", "Irene Okafor", 1)).isPositive();
  }

  @Test
  void theNamesOfTwinsAreNotLearnedAsNicknames() {
    String[] shared = {"address", "12 Quarry Road", "birth_date", "1971-04-09"};
    assertThat(gain(REGISTER, person("Oscar Okafor", shared), person("Hugo Okafor", shared), 3))
        .isNegative();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Walter Okafor Jr        | Walter Okafor Sr           | false
          Paulo Okafor Filho      | Paulo Okafor Neto          | false
          Omar bin Yusuf Okafor   | Yusuf bin Omar Okafor      | false
          Omar ibn Yusuf          | Yusuf ibn Omar             | false
          Omar Yusuf Okafor       | Yusuf Omar Okafor          | false
          Hans Okafor jun.        | Hans Okafor sen.           | false
          Walter Okafor the Elder | Walter Okafor Jr           | false
          Sr. Juan Okafor         | Juan Okafor Jr             | true
          Paulo Okafor Filho      | OKAFOR JÚNIOR, Paulo       | true
          Agostinho Neto          | NETO, Agostinho            | true
          Omar bin Yusuf Okafor   | Omar Yusuf Okafor          | true
          Omar bin Yusuf Okafor   | Okafor, Omar bin Yusuf     | true
          Omar Yusuf Okafor       | Okafor Omar Yusuf          | true
          """)
  void aGenerationOrTheOrderOfGivenNamesTellsFatherFromSon(String one, String other, boolean same) {
    assertThat(gainAtHome(REGISTER, one, other, 1) > 0).isEqualTo(same);
    assertThat(gainAtHome(REGISTER, one, other, 3) > 0).isEqualTo(same);
  }
}
