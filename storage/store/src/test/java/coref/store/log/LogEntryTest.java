package coref.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.FilingJson;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LogEntryTest {
  private static final String PARTY = "{\"type\":\"person\",\"name\":\"Ann Lee\"}";

  @Test
  void noEntryEndsWithinAFiling() {
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      mentions.addAll(filing("f" + i % 2, 7_000 * (i % 5 + 1)));
    }
    mentions.addAll(filing("largest", 1_000_000));
    List<LogEntry> entries = LogEntry.of(mentions);

    List<Mention> read = new ArrayList<>();
    entries.forEach(entry -> entry.forEach(read::add, event -> {}));
    assertThat(read).isEqualTo(mentions);
    assertThat(entries.stream().map(LogEntry::mentions))
        .hasSizeGreaterThan(20)
        .allMatch(count -> count % 15 == 0);
  }

  @Test
  void partiesThatNoLineCouldHoldAreDivided() {
    List<Mention> parties =
        IntStream.rangeClosed(1, 100)
            .mapToObj(
                place ->
                    new Mention(
                        "f#" + place,
                        "f",
                        Mention.Type.PERSON,
                        "Ann Lee",
                        Map.of(),
                        "x".repeat(200_000),
                        1,
                        Map.of(PartyId.MARK, "100")))
            .toList();

    assertThat(LogEntry.of(parties)).allMatch(entry -> entry.bytes().length < 4 << 20);
  }

  /** Of its 15 parties, one in the middle and the last have ids of their own. */
  private static List<Mention> filing(String doc, int textBytes) {
    List<String> parties = new ArrayList<>(Collections.nCopies(15, PARTY));
    parties.set(7, PARTY.replace("{", "{\"id\":\"own\",\"doc\":\"other\","));
    parties.set(14, PARTY.replace("{", "{\"id\":\"" + doc + "#15\","));
    byte[] line =
        "{\"doc\":\"%s\",\"revision\":1,\"text\":\"%s\",\"mentions\":[%s]}"
            .formatted(doc, "x".repeat(textBytes), String.join(",", parties))
            .getBytes(UTF_8);
    return FilingJson.parse(line, 0, line.length).orElseThrow();
  }
}
