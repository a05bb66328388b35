package coref.store.restore;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The field {@code imported} of an entry that came into the audit trail from an export or a backup.
 */
public final class ImportMark {
  /** The fields that say who imported it. */
  public static final List<String> IMPORTER = List.of("time", "user", "token", "proxy");

  /** Where the trail ended before the first try of an import that may be repeated. */
  public static final String BEGUN_AT = "begun_at";

  private static final int MAX_EARLIER_IMPORTS = 32;
  private static final int MAX_NAME_LENGTH = 128;

  private ImportMark() {}

  /** Who imports an entry now, and who has before, the first one first. The earlier may be null. */
  public static JsonNode after(JsonNode earlier, JsonNode imported) {
    if (earlier == null) {
      return imported;
    }
    ObjectNode mark = imported.deepCopy();
    ArrayNode before = mark.putArray("before");
    Stream.concat(earlier.path("before").valueStream(), Stream.of(earlier))
        .limit(MAX_EARLIER_IMPORTS)
        .forEach(
            old -> {
              ObjectNode copy = before.addObject();
              for (String field : IMPORTER) {
                if (old.has(field)) {
                  copy.put(field, shortText(old.get(field)));
                }
              }
            });
    return mark;
  }

  private static String shortText(JsonNode value) {
    String text = value.textValue();
    return text == null ? null : text.substring(0, Math.min(text.length(), MAX_NAME_LENGTH));
  }

  /**
   * What the copies have in common that several tries of an import have stored. An entry that has
   * been through other imports meanwhile is no repeat.
   */
  public static Optional<String> keyOfRepeats(JsonNode entry) {
    return entry.path("imported").has(BEGUN_AT)
        ? Optional.of(entry.path("id") + " " + entry.at("/imported/before"))
        : Optional.empty();
  }
}
