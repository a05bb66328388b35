package coref.model.dates;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.features.AttributeValue;
import coref.model.features.Features;
import coref.model.mentions.Mention;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DatePeriodTest {
  @ParameterizedTest
  @CsvSource({
    "Between 1959 and 1965, , true",
    "1959 to 1965, , true",
    "1959-1965, , true",
    "1959-65, , true",
    "01 Jan 1962 to 31 Dec 1963, , true",
    "before 1959, , false",
    "1950s, , false",
    "1959-12, 195912, false",
    "1959-04-09T20:00:00+0100, 19590409, false",
    "circa 1959, 1959, false"
  })
  void aPeriodOfBirthIsNoEvidenceAndIsFoundByEachOfItsYears(
      String text, String evidence, boolean has1963) {
    Mention mention =
        new Mention("m", null, Mention.Type.PERSON, "Ann Lee", Map.of("birth_date", text), null);
    assertThat(Features.of(mention).birthDate()).isEqualTo(evidence);
    assertThat(new AttributeValue("birth_date", text).indexedForms().contains("1963"))
        .isEqualTo(has1963);
  }
}
