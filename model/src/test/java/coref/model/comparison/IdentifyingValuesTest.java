package coref.model.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.features.IdentifierParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IdentifyingValuesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "000-00-4821",
        "999-99-7310",
        "SSN 000-00-4821",
        "111-11-4821",
        "NNN-NN-4821",
        "4821",
        "481-52-0000",
        "4815 1600 0000 2342",
        "AA000000A",
        "ZZ999999Z",
        "X0000000",
        "QQ123456C",
        "TEMP0001",
        "987-65-4321",
        "111-22-3333",
        "123123123",
        "999999998",
        "GB 000 0000 00"
      })
  void aMaskOrAPlaceholderIdentifiesNobody(String text) {
    assertThat(IdentifyingValues.isIdentifier(IdentifierParser.code(text))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "481-52-6234",
        "00048151",
        "SC004821",
        "JG103759A",
        "EMP0004821",
        "CHASUS33",
        "C-1042"
      })
  void anOrdinaryCodeDoes(String text) {
    assertThat(IdentifyingValues.isIdentifier(IdentifierParser.code(text))).isTrue();
  }
}
