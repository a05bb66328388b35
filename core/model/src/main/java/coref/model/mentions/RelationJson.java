package coref.model.mentions;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import coref.common.BadInputException;
import coref.model.text.DateRange;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * A mention's further field "relations", if that is a list of objects. It is stored as it was sent,
 * and read when it is needed. Earlier releases stored any such list, so only {@link #check} refuses
 * a bad item, and readers pass over it.
 */
public final class RelationJson {
  public static final String FIELD = "relations";

  public static final int MAX_PER_MENTION = 1000;
  public static final int MAX_KIND_LENGTH = 64;
  public static final int MAX_ROLE_LENGTH = 256;

  private static final List<String> FIELDS =
      List.of(
          "to", "from", "kind", "share", "share_min", "share_max", "start", "end", "role", "id");
  private static final List<String> IDS = List.of("to", "from", "id");
  private static final Pattern END = Pattern.compile("[\"'](to|from)\\\\?[\"'] ?:");
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern LIST_OF_OBJECTS = Pattern.compile("\\[\\s*\\{");
  private static final Pattern PERCENT = Pattern.compile("\\d{1,3}(\\.\\d{1,30})?([eE]-?\\d\\d?)?");

  private RelationJson() {}

  /** Whether the mention has relations in that field, which then is no attribute. */
  public static boolean isStatedBy(Mention mention) {
    return mention.extra().getOrDefault(FIELD, "").startsWith("[{");
  }

  public static List<Relation> of(Mention mention) {
    return isStatedBy(mention) ? read(mention.extra().get(FIELD), flaw -> {}) : List.of();
  }

  /** Returns the mention, or throws a {@link BadInputException} that names its bad relation. */
  public static Mention check(Mention mention) {
    if (mention.extra().isEmpty()) {
      return mention;
    }
    if (FilingJson.otherField(mention, FIELD).startsWith("[{")) {
      throw new BadInputException(
          "\"relations\" is a field of the filing; put each relation on one of its two mentions, or name the field \"_relations\"");
    }
    if (!isStatedBy(mention)) {
      mention.extra().forEach(RelationJson::requireNoNearMiss);
      return mention;
    }
    List<Relation> relations =
        read(
            mention.extra().get(FIELD),
            flaw -> {
              throw new BadInputException(
                  flaw + ". If the list is no list of relations, name it \"_relations\"");
            });
    if (mention.extra().containsKey(PartyId.MARK)
        && relations.stream().anyMatch(it -> it.other().matches("#\\d+"))) {
      throw new BadInputException(
          "a relation names a party by its place, which a revision may change; give that party an \"id\", and name that");
    }
    return mention;
  }

  /** Relations in another shape would be taken for evidence. */
  private static void requireNoNearMiss(String field, String value) {
    if (field.strip().equalsIgnoreCase(FIELD) && END.matcher(value).find()) {
      throw new BadInputException(
          "\"%s\" seems to hold relations; write them as \"relations\":[{\"to\":...}], a list of objects outside any quotes"
              .formatted(field.strip()));
    }
  }

  /** Reads the item at which the parser stands. A field that is a list or an object has null. */
  private static Map<String, String> fieldsOf(JsonParser json) throws IOException {
    Map<String, String> fields = new TreeMap<>();
    if (!json.isExpectedStartObjectToken()) {
      json.skipChildren();
      return fields;
    }
    for (String key; (key = json.nextFieldName()) != null; ) {
      boolean isNested = json.nextToken().isStructStart();
      String text = JsonValues.text(json);
      if (!text.isEmpty() && !key.startsWith("_")) {
        fields.put(key, isNested ? null : text);
      }
    }
    return fields;
  }

  private static List<Relation> read(String list, Consumer<String> flaws) {
    List<Relation> relations = new ArrayList<>();
    try (JsonParser json = MentionJson.parserAtStartOf(list)) {
      for (int number = 1; json.nextToken() != JsonToken.END_ARRAY; number++) {
        if (number > MAX_PER_MENTION) {
          flaws.accept(
              "the mention has over %d relations; state them on the other mentions, with \"from\" in place of \"to\""
                  .formatted(MAX_PER_MENTION));
          break;
        }
        Map<String, String> fields = fieldsOf(json);
        try {
          relations.add(relationOf(fields));
        } catch (BadInputException e) {
          flaws.accept("relation %d: %s".formatted(number, e.getMessage()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return relations;
  }

  private static Relation relationOf(Map<String, String> fields) {
    boolean outgoing = fields.containsKey("to");
    if (outgoing == fields.containsKey("from")) {
      throw new BadInputException(
          "give the other mention's id in either \"to\" or \"from\", and not in both");
    }
    fields.forEach(RelationJson::requireKnown);
    String role = fields.get("role");
    if (role != null && role.length() > MAX_ROLE_LENGTH) {
      throw new BadInputException(
          "\"role\" is over %d characters; shorten it".formatted(MAX_ROLE_LENGTH));
    }
    DateRange period = DateRange.of("start", fields.get("start"), "end", fields.get("end"));
    Double min = share(fields, "share_min");
    Double max = share(fields, "share_max");
    if (min != null && max != null && min > max) {
      throw new BadInputException("\"share_min\" is above \"share_max\"; swap them");
    }
    return new Relation(
        MentionJson.checkId(fields.get(outgoing ? "to" : "from")),
        outgoing,
        checkKind(fields.getOrDefault("kind", "")),
        new Relation.Terms(share(fields, "share"), min, max, period.from(), period.to(), role),
        fields.containsKey("id") ? MentionJson.checkId(fields.get("id")) : null);
  }

  /** An end under another name would be ignored, and a former owner taken for a present one. */
  private static void requireKnown(String field, String value) {
    if (!FIELDS.contains(field)) {
      throw new BadInputException(
          "it has a field that is none of %s; rename that, or begin its name with _"
              .formatted(String.join(", ", FIELDS)));
    }
    if (value == null) {
      throw new BadInputException("\"%s\" has to be one value".formatted(field));
    }
  }

  /** The kind as relations have it. */
  public static String checkKind(String kind) {
    if (kind.isBlank() || kind.length() > MAX_KIND_LENGTH) {
      throw new BadInputException(
          "\"kind\" has to be a word such as \"owns\", of up to %d characters"
              .formatted(MAX_KIND_LENGTH));
    }
    return kind.strip().toLowerCase(Locale.ROOT);
  }

  private static Double share(Map<String, String> fields, String name) {
    Double share = fields.containsKey(name) ? percent(fields.get(name)) : null;
    if (share == null && fields.containsKey(name)) {
      throw new BadInputException(
          "\"%s\" has to be a percentage from 0 to 100, such as 60".formatted(name));
    }
    return share;
  }

  /** Reads 60, 60.5% or 60,5 %. Null if the text is anything else, or over 100. */
  public static Double percent(String text) {
    String number = text.replaceFirst("%\\s*$", "").strip().replace(',', '.');
    return PERCENT.matcher(number).matches() && Double.parseDouble(number) <= 100
        ? Double.valueOf(number)
        : null;
  }

  /** The value of the field for these relations. */
  public static String format(List<Relation> relations) {
    return generated(
        json -> {
          json.writeStartArray();
          for (Relation relation : relations) {
            json.writeStartObject();
            json.writeStringField(relation.outgoing() ? "to" : "from", relation.other());
            json.writeStringField("kind", relation.kind());
            writeTerms(relation.terms(), json);
            writeText("id", relation.id(), json);
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  /**
   * The field's value for a table's cell that has a list of objects as JSON. Null for any other.
   */
  public static String inCell(String cell) {
    if (!LIST_OF_OBJECTS.matcher(cell).lookingAt()) {
      return null;
    }
    try (JsonParser json = MentionJson.parserAtStartOf(cell)) {
      String list = MentionJson.copy(json);
      if (json.nextToken() == null) {
        return list;
      }
    } catch (IOException broken) {
      throw notJson();
    }
    throw notJson();
  }

  private static BadInputException notJson() {
    return new BadInputException(
        "\"relations\" is no valid JSON; write it as [{\"to\":\"ID\",\"kind\":\"owns\"}], with double quotes");
  }

  /** The reverse of {@link #format}. */
  public static List<Relation> parse(String list) {
    return read(list, flaw -> {});
  }

  /** Writes the fields of those that are stated. */
  public static void writeTerms(Relation.Terms terms, JsonGenerator json) throws IOException {
    writeShare("share", terms.share(), json);
    writeShare("share_min", terms.minShare(), json);
    writeShare("share_max", terms.maxShare(), json);
    writeText("start", terms.start(), json);
    writeText("end", terms.end(), json);
    writeText("role", terms.role(), json);
  }

  private static void writeShare(String name, Double share, JsonGenerator json) throws IOException {
    if (share != null) {
      json.writeFieldName(name);
      json.writeNumber(formatShare(share));
    }
  }

  /** As 60 or 33.3. */
  public static String formatShare(double share) {
    BigDecimal number = BigDecimal.valueOf(share).stripTrailingZeros();
    return number.scale() < 0 ? number.toPlainString() : number.toString();
  }

  private static void writeText(String name, String text, JsonGenerator json) throws IOException {
    if (text != null) {
      json.writeStringField(name, text);
    }
  }

  /** The mention with these relations in place of its own. */
  public static Mention with(Mention mention, List<Relation> relations) {
    Map<String, String> extra = new HashMap<>(mention.extra());
    extra.compute(FIELD, (field, old) -> relations.isEmpty() ? null : format(relations));
    return mention.withExtra(extra);
  }

  /** The mention with other ids in its relations. All else stays as it was sent. */
  static Mention withOtherIds(Mention mention, UnaryOperator<String> renaming) {
    if (!isStatedBy(mention)) {
      return mention;
    }
    Map<String, String> extra = new HashMap<>(mention.extra());
    extra.put(FIELD, generated(out -> copyRenaming(mention.extra().get(FIELD), renaming, out)));
    return mention.withExtra(extra);
  }

  private static void copyRenaming(String list, UnaryOperator<String> renaming, JsonGenerator out)
      throws IOException {
    try (JsonParser json = MentionJson.parserAtStartOf(list)) {
      out.writeStartArray();
      while (json.nextToken() != JsonToken.END_ARRAY) {
        if (!json.isExpectedStartObjectToken()) {
          out.writeRawValue(MentionJson.copy(json));
          continue;
        }
        out.writeStartObject();
        for (String key; (key = json.nextFieldName()) != null; ) {
          json.nextToken();
          String value = MentionJson.copy(json);
          String id = IDS.contains(key) ? JsonValues.text(value) : "";
          out.writeFieldName(key);
          out.writeRawValue(id.isEmpty() ? value : JsonValues.quoted(renaming.apply(id)));
        }
        out.writeEndObject();
      }
      out.writeEndArray();
    }
  }

  private interface Content {
    void writeTo(JsonGenerator json) throws IOException;
  }

  private static String generated(Content content) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      content.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }
}
