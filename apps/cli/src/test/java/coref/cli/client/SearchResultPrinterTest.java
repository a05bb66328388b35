package coref.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SearchResultPrinterTest {
  @ParameterizedTest
  @ValueSource(ints = {0x1b, 0x2028, 0x2029, 0x202e, 0x2067})
  void aNameCanNeitherBreakNorReverseItsLine(int character) {
    assertThat(SearchResultPrinter.escapeControls("Ana" + Character.toString(character) + "Bo"))
        .isEqualTo("Ana Bo");
  }
}
