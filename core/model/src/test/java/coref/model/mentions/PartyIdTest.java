package coref.model.mentions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartyIdTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"#1", "#99999", "#120000", "##", "###", "##2050#", "#withheld-in-1799557200"})
  void aFilingWithRoomForOnePartyHasRoomForEveryIdThatAdmissionGives(String ending) {
    String id = "x".repeat(MentionJson.MAX_ID_BYTES - 2) + ending;

    assertThat(MentionJson.checkId(id)).isEqualTo(id);
    assertThatThrownBy(() -> MentionJson.checkId("x" + id)).isInstanceOf(BadInputException.class);
  }
}
