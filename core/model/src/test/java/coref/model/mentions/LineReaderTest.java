package coref.model.mentions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LineReaderTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 65_533, 65_534, 65_535, 65_536, 200_000})
  void readingGoesOnAfterTruncatedLines(int length) throws IOException {
    String line = "x".repeat(length);
    LineReader lines =
        new LineReader(stream(String.join("\n", "a", line, line, "abc", line)), 3)
            .truncatingLongLines();
    List<String> read = new ArrayList<>();
    while (lines.next()) {
      read.add(lines.number() + new String(lines.bytes(), UTF_8));
    }
    assertThat(read).containsExactly("1a", "2xxxx", "3xxxx", "4abc", "5xxxx");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"mentions":[]} | every filing needs one
          {"doc":1.5,"mentions":[]} | is not a string
          {"doc":"d","mentions":[null]} | mention 1 of the filing
          {"doc":"d","mentions":[{"type":"person","name":"\\ud800"}]} | surrogate
          {"doc":"d","mentions":[{"type":"person" | broken JSON
          {"doc":"d","mentions":[]} {} | more follows
          """)
  void aBadFilingIsRefusedWithItsCause(String line, String cause) {
    assertThatThrownBy(() -> MentionFiles.read("f", stream(line), mention -> {}))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  private static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
