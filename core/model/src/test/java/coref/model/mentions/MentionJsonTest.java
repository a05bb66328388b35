package coref.model.mentions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class MentionJsonTest {
  static Stream<String> oddFields() {
    String emoji = "x😀".repeat(10_000);
    return Stream.of(
        "\"attrs\":{\"\":\"\",\"" + emoji + "\":\"" + emoji + "\"}",
        "\"context\":\"" + emoji + "\\n\\u0000\"",
        "\"" + emoji + "\":[\"" + emoji + "\"]",
        "\"numbers\":[1e99999999999,-0,1.10," + "9".repeat(998) + "e5]");
  }

  /** So whatever was accepted can be read again from an export. */
  @ParameterizedTest(name = "{index}")
  @MethodSource("oddFields")
  void aMentionIsWrittenNoLongerThanItWasSent(String field) {
    byte[] line =
        ("{\"id\":\"a\",\"type\":\"person\",\"name\":\"A\"," + field + "}").getBytes(UTF_8);
    Mention mention = MentionJson.parse(line, 0, line.length);
    byte[] written = MentionJson.toBytes(mention);
    assertThat(written.length).isLessThanOrEqualTo(line.length);
    assertThat(MentionJson.parse(written, 0, written.length)).isEqualTo(mention);
  }

  @Test
  void aWithdrawalThatIsNotInUtf8IsRefused() {
    byte[] line = "{\"id\":\"müller-7\"}".getBytes(ISO_8859_1);

    assertThatThrownBy(() -> MentionJson.parseWithdrawal(line, 0, 1))
        .hasMessageContaining("not valid UTF-8");
  }

  @Test
  void aWholeNumberKeepsItsDigitsWithoutALayout() {
    byte[] line = "{\"id\":\"c\",\"type\":\"company\",\"name\":\"A\",\"n\":1e2}".getBytes(UTF_8);

    assertThat(MentionJson.withoutLayout(MentionJson.parse(line, 0, line.length)).extra())
        .containsEntry("n", "100");
  }
}
