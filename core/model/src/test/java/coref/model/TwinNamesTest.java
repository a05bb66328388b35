package coref.model;

import static coref.model.TestRegister.person;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.comparison.SingleValuedField;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TwinNamesTest {
  private static final Model MODEL = TestRegister.fit(new TestRegister(1).households(50));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Anna Verrow                   | VERROW, Anna     | true
          Anna Verrow                   | Verrow Anna      | true
          Anna Louise Verrow            | Anna Verrow      | true
          Anna Louise Verrow            | Anna L. Verrow   | true
          Anna MacDonald                | Anna Mac Donald  | true
          Anna Verrow (aka Ann Verrow)  | Ann Verrow       | true
          Jürgen Schröder               | Juergen Schroeder | true
          Anna Verrow                   | Ann Verrow       | false
          Alexander Verrow              | Alex Verrow      | false
          Elizabeth Verrow              | Beth Verrow      | false
          Anna Verrow                   | A. Verrow        | false
          Maria Anna Verrow             | Maria Ann Verrow | false
          Thomas Zuvena                 | Thomas Zuvina    | false
          Kaela Verrow                  | Kala Verrow      | false
          Kim Min-ji                    | Kim Min          | false
          王伟                          | 王威             | false
          """)
  void aBirthDateIdentifiesOnlyBesideTheSameName(String stored, String row, boolean identifies) {
    Summary entity = MODEL.summarize(person(stored, "birth_date", "1984-04-17"));
    Summary lone = MODEL.summarize(person(row, "birth_date", "1984-04-17"));
    assertThat(entity.hasEqualCode(SingleValuedField.BIRTH_DATE, lone, List.of(stored, row)))
        .isEqualTo(identifies);
  }
}
