package coref.model.fitting;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.features.Features;
import coref.model.mentions.Mention;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IdentifierOwnersTest {
  @ParameterizedTest
  @CsvSource({
    "Ann Marsh, 1971-04-09, true",
    "Ann Marsh, 1984-11-23, false",
    "Ann Marsh, 1971, false",
    "Tom Orr, 1971-04-09, false"
  })
  void aFormerNameWithTheBirthDateIsNoOtherHolder(String name, String born, boolean isPiece) {
    List<SampledMention> other = entity(name, born, 3);
    IdentifierOwners owners =
        new IdentifierOwners(List.of(entity("Ann Lee", "1971-04-09", 4), other));

    assertThat(owners.isOfStrayPiece(other.get(0).features(), 1)).isEqualTo(isPiece);
  }

  private static List<SampledMention> entity(String name, String born, int mentions) {
    Map<String, String> attrs = Map.of("identifier", "36260423", "birth_date", born);
    Features features = Features.of(new Mention("m", null, Mention.Type.PERSON, name, attrs, null));
    return Collections.nCopies(
        mentions, new SampledMention(features, /* uniform= */ true, /* inSurnameBlock= */ true));
  }
}
