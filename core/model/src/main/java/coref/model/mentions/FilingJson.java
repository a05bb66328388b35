package coref.model.mentions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import coref.common.BadInputException;
import coref.model.text.MissingValues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;

/**
 * A whole filing as one line of JSON: an object with a list "mentions", and without a name. No
 * mention lacks a name, so no line is both.
 */
public final class FilingJson {
  /** Each mention gets a copy of the filing's fields, so a short line could fill the memory. */
  private static final int MAX_GROWTH = 16;

  private static final List<String> INHERITED = List.of(Mention.DATE, "revision");

  /** Holds the filing's other fields. Its first character keeps them out of the evidence. */
  public static final String OTHER_FIELDS = "_filing";

  private FilingJson() {}

  /**
   * The mentions of a filing, or nothing if the line is none. Most other lines are not parsed. The
   * last may be a stand-in: {@link PartyId#isEmptyList}.
   *
   * @throws BadInputException if the filing or any of its mentions is bad
   */
  public static Optional<List<Mention>> parse(byte[] line, int from, int length) {
    List<Mention> mentions = new ArrayList<>();
    return read(line, from, length, mentions::add) ? Optional.of(mentions) : Optional.empty();
  }

  /** False for most lines that are none. It parses nothing. */
  public static boolean mayBeFiling(byte[] line, int from, int length) {
    return new String(line, from, length, ISO_8859_1).contains("mentions\"");
  }

  /** As {@link #parse}, but gives each mention as it is made. False if the line is no filing. */
  static boolean read(byte[] line, int from, int length, Consumer<Mention> consumer) {
    if (!mayBeFiling(line, from, length)) {
      return false;
    }
    Map<String, String> fields;
    try (JsonParser json =
        MentionJson.parserAtStartOf(
            UTF_8.newDecoder().decode(ByteBuffer.wrap(line, from, length)).toString())) {
      fields = json.isExpectedStartObjectToken() ? fields(json) : Map.of();
      if (json.nextToken() != null
          || !fields.getOrDefault("mentions", "").startsWith("[")
          || fields.keySet().stream().anyMatch(key -> key.strip().equalsIgnoreCase("name"))) {
        return false;
      }
    } catch (IOException broken) {
      return false; // Reading it as a mention names the fault.
    }
    try {
      readMentions(fields, (long) MAX_GROWTH * length, consumer);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void readMentions(
      Map<String, String> filing, long maxBytes, Consumer<Mention> consumer) throws IOException {
    String list = filing.remove("mentions");
    String doc = doc(filing.remove(filing.containsKey("doc") ? "doc" : "id"));
    Map<String, String> shared = new LinkedHashMap<>(filing);
    shared.keySet().retainAll(INHERITED);
    filing.keySet().removeAll(INHERITED);
    shared.put("doc", quoted(doc));
    if (!filing.isEmpty()) {
      shared.put(OTHER_FIELDS, object(filing));
    }
    Optional<String> dateField = filing.keySet().stream().filter(Mention::isDateField).findFirst();
    String mark = mark(doc, list);
    int number = 1;
    boolean namesNumberedParty = false;
    try (JsonParser json = MentionJson.parserAtStartOf(list)) {
      for (long bytes = 0; json.nextToken() != JsonToken.END_ARRAY; number++) {
        if (!json.isExpectedStartObjectToken()) {
          throw new BadInputException("it is not a JSON object; give it a type and a name");
        }
        Map<String, String> own = fields(json);
        if (!own.containsKey("id")) {
          own.put("id", quoted(new PartyId(doc, number).format()));
          own.put(PartyId.MARK, mark);
        }
        shared.forEach(own::putIfAbsent);
        if (own.keySet().stream().noneMatch(Mention::isDateField)) {
          dateField.ifPresent(key -> own.put(key, filing.get(key)));
        }
        byte[] line = MentionJson.unicode(object(own), "mentions").getBytes(UTF_8);
        bytes += line.length;
        Mention party = parseMention(line, bytes > maxBytes);
        namesNumberedParty |=
            PartyId.parse(party.id()).filter(id -> id.filing().equals(doc)).isPresent();
        consumer.accept(party);
      }
    } catch (BadInputException e) {
      throw new BadInputException("mention %d of the filing: %s".formatted(number, e.getMessage()));
    }
    if (!namesNumberedParty && shared.containsKey("revision")) {
      emptyList(doc, shared.get("revision")).ifPresent(consumer);
    }
  }

  /** As {@link PartyId#isEmptyList}. A first revision has nobody to withdraw. */
  private static Optional<Mention> emptyList(String doc, String revision) {
    Map<String, String> fields =
        Map.of(
            "id",
            quoted(new PartyId(doc, 1).format()),
            "doc",
            quoted(doc),
            "type",
            quoted(Mention.Type.PERSON.label()),
            "name",
            quoted("(no parties)"),
            "revision",
            revision,
            PartyId.MARK,
            PartyId.NO_PARTIES);
    byte[] line = object(fields).getBytes(UTF_8);
    return Optional.of(MentionJson.parse(line, 0, line.length)).filter(it -> it.revision() > 0);
  }

  /** The value of {@link PartyId#MARK}. */
  private static String mark(String doc, String list) throws IOException {
    int unnumbered = 0;
    boolean hasOwnRevision = false;
    boolean namesNumberedParty = false;
    try (JsonParser json = MentionJson.parserAtStartOf(list)) {
      while (json.nextToken() == JsonToken.START_OBJECT) {
        Set<String> own = new HashSet<>();
        for (String key; (key = json.nextFieldName()) != null; json.skipChildren()) {
          if (json.nextToken() != JsonToken.VALUE_NULL) {
            own.add(key);
            namesNumberedParty |= key.equals("id") && json.getText().startsWith(doc + '#');
          }
        }
        unnumbered += own.contains("id") ? 0 : 1;
        hasOwnRevision |= !own.contains("id") && own.contains("revision");
      }
    }
    return hasOwnRevision
        ? Integer.toString(-unnumbered)
        : namesNumberedParty ? "[" + unnumbered + "]" : Integer.toString(unnumbered);
  }

  /**
   * Whether a further field only repeats the filing's "Date". Version 0.2.0 stored no such copy.
   */
  static boolean isCopyOfDate(String field, Map<String, String> extra) {
    return !field.equals(Mention.DATE)
        && Mention.isDateField(field)
        && extra.containsKey(OTHER_FIELDS)
        && extra.get(OTHER_FIELDS).startsWith("{")
        && JsonValues.text(extra.get(field))
            .equals(JsonValues.entries(extra.get(OTHER_FIELDS)).getOrDefault(field, ""));
  }

  /** The JSON of one of the other fields of the mention's filing, or "". */
  static String otherField(Mention mention, String name) {
    String others = mention.extra().getOrDefault(OTHER_FIELDS, "");
    if (!others.startsWith("{") || !others.contains(quoted(name))) {
      return "";
    }
    try (JsonParser json = MentionJson.parserAtStartOf(others)) {
      return fields(json).getOrDefault(name, "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Mention parseMention(byte[] line, boolean hasGrownTooMuch) {
    if (hasGrownTooMuch || line.length > LineReader.MAX_LINE_BYTES) {
      throw new BadInputException(
          "the filing's own fields are too long to be kept with each mention; remove the longest");
    }
    return MentionJson.parse(line, 0, line.length);
  }

  private static String doc(String value) throws IOException {
    try (JsonParser json = MentionJson.parserAtStartOf(value == null ? "\"\"" : value)) {
      String doc = MentionJson.stringOrInteger(json, "doc");
      if (MissingValues.isMissing(doc)) {
        throw new BadInputException("\"doc\" is missing or empty; every filing needs one");
      }
      return doc;
    }
  }

  /** The fields that are not null, as JSON text by name. */
  private static Map<String, String> fields(JsonParser json) throws IOException {
    Map<String, String> fields = new LinkedHashMap<>();
    for (String key; (key = json.nextFieldName()) != null; ) {
      if (json.nextToken() != JsonToken.VALUE_NULL) {
        fields.put(key, MentionJson.copy(json));
      }
    }
    return fields;
  }

  private static String object(Map<String, String> fields) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    fields.forEach((key, value) -> object.add(quoted(key) + ":" + value));
    return object.toString();
  }

  private static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
