package coref.model.features;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A list of all of a filing's parties has the mention's own name, which has been counted. */
final class OwnNameInListTest {
  private static long[] tokens(Mention.Type type, String name, String key, String list) {
    Mention mention = new Mention("m", null, type, name, Map.of(key, list), null);
    return Features.of(mention).fields().get(0).tokens();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "PERSON|Wei Wang|associates|Wei Wang",
        "PERSON|Wei Wang|associates|Wang, Wei",
        "PERSON|Wang, Wei|associates|WEI WANG",
        "PERSON|Wei Wang|authors|Wei Wang",
        "COMPANY|Apex Solar Ltd|associates|Apex Solar Ltd"
      })
  void itIsLeftOut(Mention.Type type, String name, String key, String listed) {
    String others = "Ana Silva; John Smith";
    assertThat(tokens(type, name, key, listed + "; " + others))
        .isEqualTo(tokens(type, name, key, others));
    assertThat(tokens(type, "Olga Berg", key, listed + "; " + others))
        .hasSizeGreaterThan(tokens(type, name, key, others).length);
  }
}
