package coref.model.mentions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The general parser is the oracle: the fast one gives the same, or nothing. */
final class PlainLineParserTest {
  private static final List<String> USUAL =
      List.of(
          """
          {"id":"f-1#2","doc":"f-1","type":"company","name":"Quill Ltd","attrs":{"city":"Leeds",\
          "birth_place":"Hull","birth_date":"1971","birth_dates":"x"},"context":"was appointed"}""",
          """
           { "name": "Zoë 王😀", "id": 17, "type": "Person", "doc": null, "revision": -3, \
          "date": "2027-01-07", "n": 0, "gone": null, "attrs": {"都市": "京都", "a": null, "": 12} } """,
          """
          {"id":"a","type":"person","name":"Al"}""");

  private static final List<String> KEYS =
      List.of(
          "id",
          "doc",
          "type",
          "name",
          "context",
          "revision",
          "attrs",
          "ID",
          "name ",
          "revisions",
          "",
          "a",
          "b",
          "abcdefgh",
          "abcdefghi",
          "abcdefgha",
          "é",
          "\uFFFD",
          "😀",
          "\\u0061",
          "mentions");

  private static final List<String> VALUES =
      List.of(
          "\"person\"",
          "\"x\"",
          "\"\"",
          "\" \"",
          "\"Zoë 😀\"",
          "\"a/b\u007f\u2028\"",
          "\"a\\nb\"",
          "\"\\ud83d\"",
          "\"\u0085\"",
          '"' + "long ".repeat(60) + '"',
          "0",
          "-0",
          "7",
          "-12",
          "007",
          "-",
          "1.0",
          "1e3",
          "999999999999999999",
          "9999999999999999999",
          "null",
          "nul",
          "true",
          "[1]",
          "{}",
          "{\"a\":null}");

  @Test
  void itTakesUsualLines() {
    for (String line : USUAL) {
      assertThat(agrees(line.getBytes(UTF_8))).as(line).isTrue();
    }
  }

  @Test
  void everyChangeOfOneByteAndEveryCutIsReadAlike() {
    for (String text : USUAL) {
      byte[] line = text.getBytes(UTF_8);
      for (int at = 0; at < line.length; at++) {
        agrees(Arrays.copyOf(line, at));
        for (int value = 0; value < 256; value++) {
          byte[] changed = line.clone();
          changed[at] = (byte) value;
          agrees(changed);
        }
      }
    }
  }

  @Test
  void randomLinesAreReadAlike() {
    Random random = new Random(1);
    int taken = 0;
    for (int i = 0; i < 200_000; i++) {
      List<String> fields = pairs(random, 3);
      for (String usual : List.of("\"id\":\"a\"", "\"type\":\"person\"", "\"name\":\"Al\"")) {
        if (random.nextInt(10) > 0) {
          fields.add(usual);
        }
      }
      if (random.nextBoolean()) {
        fields.add("\"attrs\":{" + String.join(",", pairs(random, 5)) + "}");
      }
      Collections.shuffle(fields, random);
      taken += agrees(("{" + String.join(", ", fields) + "}").getBytes(UTF_8)) ? 1 : 0;
    }
    assertThat(taken).isGreaterThan(20_000);
  }

  @Test
  void manyKeysAreSorted() {
    List<String> fields = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      fields.add("\"attribute" + i * 37 % 200 + "\":" + i);
    }
    String pairs = String.join(",", fields);
    String line = "{\"id\":1,\"type\":\"person\",\"name\":\"Al\",%s,\"attrs\":{%s}}";
    assertThat(agrees(line.formatted(pairs, pairs).getBytes(UTF_8))).isTrue();
  }

  private static List<String> pairs(Random random, int bound) {
    List<String> pairs = new ArrayList<>();
    for (int left = random.nextInt(bound); left > 0; left--) {
      String key = KEYS.get(random.nextInt(KEYS.size()));
      pairs.add('"' + key + "\":" + VALUES.get(random.nextInt(VALUES.size())));
    }
    return pairs;
  }

  /** Returns whether the fast parser has taken the line. It is tried amid other bytes too. */
  private static boolean agrees(byte[] line) {
    String fast = outcome(() -> PlainLineParser.parse(line, 0, line.length));
    byte[] amid = ("\"{" + "?".repeat(line.length) + "\"}}\"1null}").getBytes(UTF_8);
    System.arraycopy(line, 0, amid, 2, line.length);
    assertThat(outcome(() -> PlainLineParser.parse(amid, 2, line.length))).isEqualTo(fast);
    if (fast != null) {
      assertThat(fast)
          .as(() -> new String(line, UTF_8))
          .isEqualTo(outcome(() -> MentionJson.parseAnyLayout(line, 0, line.length)));
    }
    return fast != null;
  }

  private static String outcome(Supplier<Mention> parser) {
    try {
      Mention mention = parser.get();
      if (mention == null) {
        return null;
      }
      ByteWriter out = new ByteWriter();
      mention.writeTo(out);
      return HexFormat.of().formatHex(out.toBytes());
    } catch (BadInputException e) {
      return e.getMessage();
    }
  }
}
