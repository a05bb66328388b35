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
        "GB 000 0000 00",
        "No. 4821",
        "№ 4821",
        "N° 4821",
        "Nr. 4821",
        "ID 4821",
        "SSN 4821",
        "x4821",
        "last4 4821",
        "L4: 4821",
        "SSN4 4821",
        "4821 (last 4)",
        "last 5 34821",
        "últimos 4 dígitos 4821",
        "Endziffern 4821",
        "尾号4821",
        "Account No. 4821",
        "4821 SSN",
        "NI 4821",
        "N.I. 0482",
        "NI No. 4821 C",
        "ID4821A",
        "DNI 4821-Z",
        "UNKNOWN1",
        "UNKNOWN-48213",
        "MISSING1",
        "PENDING27",
        "inconnu17",
        "NOT GIVEN 48213",
        "TBD-4821",
        "Passport 4821A",
        "Licence No. 482 K",
        "48214 (TBC)",
        "48219?",
        "48231 (?)",
        "48231 [?]",
        "?48231 [DK/CVR]",
        "48214 [tbc]",
        "TMP-48213-A",
        "48213 provisional",
        "48213 (to be confirmed)",
        "4821 [Denmark]"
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
        "NI004821",
        "NI JG103759A",
        "X0004821L",
        "JG103759A",
        "EMP0004821",
        "CHASUS33",
        "C-1042",
        "EMP-1042",
        "No. 48217",
        "SSN 481-52-6234",
        "AFZPK7190K",
        "RSSMRA85T10A562S",
        "BOFAUS3N",
        "TBARRT85T10A562S",
        "549300UNK7TBD2Q8XR41",
        "Amtsgericht Kiel HRB 4821",
        "NWBKGB22",
        "48151623 [DK/CVR]"
      })
  void anOrdinaryCodeDoes(String text) {
    assertThat(IdentifyingValues.isIdentifier(IdentifierParser.code(text))).isTrue();
  }
}
