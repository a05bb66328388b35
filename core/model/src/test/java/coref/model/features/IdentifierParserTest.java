package coref.model.features;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentifierParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0481 516-23        | 48151623
          SC048151           | sc048151
          48151623.0         | 48151623
          48.151.623/0001-00 | 48151623000100
          4.8151623E7        | 48151623
          12E45              | 12e45
          XX481516A          | xx481516a
          *****6789          | ?6789
          XXX-XX-6789        | ?6789
          ***.456.789-**     | ?456789?
          1.02774E+12        |
          1,02774E+12        |
          1E+12              |
          *******89          |
          Not provided       |
          не указан          |
          48151623.000       | 48151623
          48.000             | 48000
          -1                 |
          00000000           |
          123456789.0        |
          """)
  void anIdentifierIsReadForWhatItIs(String text, String code) {
    assertThat(IdentifierParser.code(text)).isEqualTo(code);
  }
}
