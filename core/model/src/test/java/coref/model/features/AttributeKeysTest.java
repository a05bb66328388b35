package coref.model.features;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AttributeKeysTest {
  @ParameterizedTest
  @CsvSource({
    "birth_date, birth_date",
    "Birth Date, birth_date",
    "DOB, birth_date",
    "dateOfBirth, birth_date",
    "E-mail, email",
    "post_code, postcode",
    "Share-Class, share_class",
    "_share__class_, share_class",
    "Город (Россия), город_россия",
    "%, %"
  })
  void aKeyMeansTheSameHoweverItIsSpelled(String key, String canonical) {
    assertThat(AttributeKeys.canonical(key)).isEqualTo(canonical);
    assertThat(AttributeKeys.canonical(canonical)).isEqualTo(canonical);
  }

  @Test
  void theModelSeesTheSameFeaturesUnderAnySpellingOfTheKeys() {
    assertThat(features(Map.of("Birth Date", "1971-04-09", "City", "Leeds", "Share Class", "B")))
        .usingRecursiveComparison()
        .isEqualTo(
            features(Map.of("birth_date", "1971-04-09", "city", "Leeds", "share_class", "B")));
  }

  private static Features features(Map<String, String> attrs) {
    return Features.of(new Mention("m", null, Mention.Type.PERSON, "Maria Okafor", attrs, null));
  }
}
