package coref.model.mentions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.TestRegister;
import coref.model.codec.ByteWriter;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class MentionJsonTest {
  @Test
  void theShortCutForPlainLinesAgreesWithTheFullParser() {
    Random random = new Random(TestRegister.seed());
    byte[] plain =
        """
        {"id":"a", "doc":"d","type":"person","name":"Zoë 王",\
        "attrs":{"b":"1","a":"2","c":""},"context":"x"}"""
            .getBytes(UTF_8);
    assertThat(PlainJson.parse(plain, 0, plain.length).attrs().keySet())
        .containsExactly("a", "b", "c");
    byte[] troubles = {
      '"', '\\', ',', ':', '{', '}', ' ', '\t', 0, 'a', 'b', (byte) 0xed, (byte) 0x80
    };
    for (int trial = 0; trial < 20_000; trial++) {
      // A stretch is left out or repeated, or a byte is spoilt.
      int from = random.nextInt(plain.length);
      int to = trial % 2 == 0 ? from : random.nextInt(plain.length);
      byte[] line =
          new ByteWriter().raw(plain, 0, from).raw(plain, to, plain.length - to).toBytes();
      if (to == from) {
        line[from] = troubles[random.nextInt(troubles.length)];
      }
      assertThat(outcome(() -> MentionJson.parse(line, 0, line.length)))
          .isEqualTo(outcome(() -> MentionJson.parseAny(line, 0, line.length)));
    }
  }

  private static Object outcome(Supplier<Mention> parser) {
    try {
      return parser.get();
    } catch (BadInputException e) {
      return "refused";
    }
  }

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
}
