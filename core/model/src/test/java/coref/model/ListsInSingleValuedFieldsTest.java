package coref.model;

import static coref.model.TestRegister.person;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.factors.EntitySignature;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListsInSingleValuedFieldsTest {
  private static final Model MODEL = TestRegister.fit(new TestRegister(1).households(200));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          identifier | 48151623; 90210774     | 48151623           |  1
          identifier | 48151623; 90210774     | 90210774           |  1
          identifier | 48151623; 90210774     | 90210774;048151623 |  1
          identifier | 48151623; 48151623     | 48151623           |  1
          identifier | N/A; 48151623;         | 48151623           |  1
          identifier | 48151623; pending      | 90210774; pending  | -1
          identifier | 48151623; 90210774     | 77003125           | -1
          identifier | 48151623; 90210774     | 77003125; 31415926 | -1
          identifier | 1;2;3;4;5;6;7;48151623 | 48151623           |  1
          identifier | 1;2;3;4;5;6;7;8;481516 | 8                  |  1
          identifier | 1;2;3;4;5;6;7;8;481516 | 77003125           | -1
          birth_date | 1985-11-23; 1971-04-09 | 1985-11-23         |  1
          birth_date | 1971-04-09; 1985-11-23 | 1950-11-23         | -1
          birth_date | 1971-04-09; 1971-11-23 | 1971-11-23         |  1
          birth_date | 1971-04-09; 1971-11-23 | 1950-11-23         | -1
          birth_date | 1971; 1985             | 1950; 1985-11-23   | -1
          birth_date | 1971; 1985             | 1986-11-23         | -1
          birth_date | 1971-04-09; 1985-11-03 | 1985-11-08         | -1
          birth_date | 1971-04-09; 1985-11-03 | 1985-03-11         | -1
          birth_date | 1971; 1971             | 1971-11-23         |  1
          birth_date | 1900-01-01; 9/4/1971   | 1971-04-09         |  1
          gender     | male; female           | male               |  0
          gender     | male; female           | female             |  0
          """)
  void aListContradictsOnlyWhatItDoesNotHave(String key, String list, String other, int sign) {
    Summary both = sum(key, list, other);
    assertThat(Long.signum(both.terms().getOrDefault(key, 0L))).isEqualTo(sign);
    if (sign >= 0) {
      assertThat(both.conflictingMentions()).isZero();
      assertThat(
              EntitySignature.mismatches(sum(key, list).signature(), sum(key, other).signature()))
          .isZero();
    }
  }

  /** A limit of docs/limits.md. */
  @Test
  void datesOfDifferentYearsStillContradictAllButTheFirst() {
    Summary both = sum("birth_date", "1971-04-09; 1985-11-23", "1985-11-23");
    long conflicting = both.conflictingMentions();
    assertThat(conflicting).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1970-01-01; ", "1970-01-01; 1901-01-01; "})
  void aPlaceholderDoesNotHideTheDateAfterIt(String placeholders) {
    List<Mention> register = new ArrayList<>(new TestRegister(1).households(200));
    for (Mention known : List.copyOf(register.subList(0, 200))) {
      String born = (1930 + register.size() % 60) + "-03-" + (10 + register.size() % 17);
      register.add(person(known.name(), "birth_date", placeholders + born));
    }
    Model model = TestRegister.fit(register);
    Mention older = person("Kim Okafor", "birth_date", placeholders + "1950-06-17");
    Mention younger = person("Kim Okafor", "birth_date", placeholders + "1985-11-23");
    Mention plain = person("Kim Okafor", "birth_date", "1950-06-17");

    assertThat(TestRegister.sum(model, List.of(older, younger)).conflictingMentions()).isOne();
    assertThat(TestRegister.sum(model, List.of(older, plain)).terms().get("birth_date"))
        .isPositive();
    Mention unsure = person("Kim Okafor", "birth_date", placeholders + "1950-02-03; 1950-06-17");
    assertThat(TestRegister.sum(model, List.of(unsure, plain)).conflictingMentions()).isZero();
    Mention of1970 = person("Kim Okafor", "birth_date", placeholders + "1970-09-21");
    Mention rival = person("Kim Okafor", "birth_date", "1970-04-05");
    assertThat(TestRegister.sum(model, List.of(of1970, rival)).conflictingMentions()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1970-01-01; %s", "%s; 1970-01-01"})
  void aPlaceholderDoesNotSpoilItsYear(String list) {
    List<Mention> register = new ArrayList<>(new TestRegister(1).households(200));
    for (Mention known : List.copyOf(register.subList(0, 200))) {
      String born = (1965 + register.size() % 6) + "-03-" + (10 + register.size() % 17);
      register.add(person(known.name(), "birth_date", list.formatted(born)));
    }
    Model model = TestRegister.fit(register);
    Mention older = person("Kim Okafor", "birth_date", "1950-06-17");

    for (String born : List.of("1970", list.formatted("1970-09-21"))) {
      Mention younger = person("Kim Okafor", "birth_date", born);
      assertThat(TestRegister.sum(model, List.of(older, younger)).conflictingMentions()).isOne();
    }
  }

  @Test
  void listsOfTheDatesBesideAPlaceholderDoNotHideIt() {
    List<Mention> register = new ArrayList<>(new TestRegister(1).households(200));
    for (Mention known : List.copyOf(register.subList(0, 200))) {
      String list =
          "%1$d-03-%2$d; %1$d-01-01"
              .formatted(1968 + register.size() % 5, 10 + register.size() % 17);
      register.add(person(known.name(), "birth_date", list));
      register.add(person(known.name(), "birth_date", "1970-01-01"));
    }
    Mention known = person("Kim Okafor", "birth_date", "1950-06-17");
    Mention unknown = person("Kim Okafor", "birth_date", "1970-01-01");

    assertThat(
            TestRegister.sum(TestRegister.fit(register), List.of(known, unknown))
                .conflictingMentions())
        .isZero();
  }

  @Test
  void eachIdentifierOfAListIsABlockingKey() {
    assertThat(sum("identifier", "48151623; 90210774").keys())
        .contains(sum("identifier", "48151623").keys())
        .contains(sum("identifier", "90210774").keys());
  }

  @Test
  void aListOfGendersOverridesATitle() {
    Summary both =
        TestRegister.sum(
            MODEL,
            List.of(
                person("Mrs Kim Okafor", "gender", "f; m"), person("Kim Okafor", "gender", "m")));
    assertThat(both.terms().getOrDefault("gender", 0L)).isZero();
  }

  private static Summary sum(String key, String... values) {
    return TestRegister.sum(
        MODEL, List.of(values).stream().map(value -> person("Kim Okafor", key, value)).toList());
  }
}
