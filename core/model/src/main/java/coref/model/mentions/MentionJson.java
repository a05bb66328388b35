package coref.model.mentions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import coref.common.BadInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One mention as one line of JSON. */
public final class MentionJson {
  public static final int MAX_ID_BYTES = 256;

  private static final Set<String> FIELDS =
      Set.of("id", "doc", "type", "name", "context", "revision", "attrs");

  // Attribute keys are the sender's, so a table of all the keys ever seen would be unbounded.
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          // Escaped, an emoji takes thrice the bytes, and an exported line could be too long to
          // read.
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(64).build())
          .build();

  private MentionJson() {}

  /** For JSON with mentions in it, whose keys may be longer than Jackson allows by default. */
  public static JsonFactory factoryForAnswers() {
    return JsonFactory.builder()
        .streamReadConstraints(
            StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build())
        .build();
  }

  /**
   * Parses and checks one line, without its line break.
   *
   * @throws BadInputException with what to mend; the caller adds where
   */
  public static Mention parse(byte[] line, int from, int length) {
    Mention plain = PlainLineParser.parse(line, from, length);
    return plain != null ? plain : parseAnyLayout(line, from, length);
  }

  static Mention parseAnyLayout(byte[] line, int from, int length) {
    if (length > 5 && line[from] == 0 && line[from + 1] == 0) {
      throw new BadInputException(
          "this begins with zero bytes, as after a schema registry's serializer; write plain JSON");
    }
    CharBuffer text = decode(line, from, length);
    try {
      Mention mention = parse(text, /* exactCase= */ true);
      if (mention == null) {
        mention = parse(text, /* exactCase= */ false);
      }
      // Numbers and lists grow as they become text, and an export has to be readable again.
      if (length > LineReader.MAX_LINE_BYTES / 2
          && toBytes(mention).length > Math.max(length, LineReader.MAX_LINE_BYTES)) {
        throw LineReader.tooLong(LineReader.MAX_LINE_BYTES);
      }
      return mention;
    } catch (JsonProcessingException e) {
      throw new BadInputException(
          "broken JSON ("
              + e.getOriginalMessage().split(" \\(start marker| \\(for |\n", 2)[0]
              + "); expected one JSON object on each line");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A database may export "ID" and "Name". But beside a mention's required fields, a "Doc" or a
   * "Name" is a field of the sender's own, and stored mentions have it as that.
   *
   * @return null if the case has to be exact, and a required field is missing
   */
  private static Mention parse(CharBuffer line, boolean exactCase) throws IOException {
    try (JsonParser json = JSON.createParser(line.array(), 0, line.limit())) {
      Mention mention = parse(json, exactCase);
      if (json.nextToken() != null) {
        throw new BadInputException(
            line.toString().contains("}\r{")
                ? "the lines end in a carriage return alone; convert them, as with tr '\\r' '\\n'"
                : "more follows the mention; put each on a line of its own");
      }
      return mention;
    }
  }

  private static Mention parse(JsonParser json, boolean exactCase) throws IOException {
    if (json.nextToken() != JsonToken.START_OBJECT) {
      throw new BadInputException("the line is not a JSON object; expected one on each line");
    }
    String id = null;
    String doc = null;
    String type = null;
    String name = null;
    String context = null;
    long revision = 0;
    Map<String, String> attrs = Map.of();
    Map<String, String> extra = new TreeMap<>();
    Set<String> seen = exactCase ? Set.of() : new HashSet<>();
    for (String field; (field = json.nextFieldName()) != null; ) {
      if (json.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      String key = exactCase ? field : field.strip().toLowerCase(Locale.ROOT);
      if (!exactCase && FIELDS.contains(key) && !seen.add(key)) {
        throw new BadInputException(quote(key) + " is given twice; rename one of the two");
      }
      switch (key) {
        case "id" -> id = stringOrInteger(json, field);
        case "doc" -> doc = stringOrInteger(json, field);
        case "type" -> type = string(json, field);
        case "name" -> name = string(json, field);
        case "context" -> context = string(json, field);
        case "revision" -> revision = revision(json);
        case "attrs" -> {
          attrs = attrs(json);
          if (attrs.isEmpty()) {
            extra.put(key, "{}"); // It is only layout, but a client may expect to get it back.
          }
        }
        default -> extra.put(unicode(field, "a field's name"), unicode(copy(json), field));
      }
    }
    if (exactCase && (id == null || type == null || name == null)) {
      return null;
    }
    if (id == null) {
      requireNoEnvelope(extra.keySet());
    }
    return checked(id, doc, type, name, attrs, context, revision, extra);
  }

  static Mention checked(
      String id,
      String doc,
      String type,
      String name,
      Map<String, String> attrs,
      String context,
      long revision,
      Map<String, String> extra) {
    return new Mention(
        checkId(id),
        doc,
        TypeWords.read(type),
        required(name, "name"),
        attrs,
        context,
        revision,
        extra);
  }

  private static void requireNoEnvelope(Set<String> fields) {
    if (fields.containsAll(Set.of("schema", "payload"))) {
      throw new BadInputException(
          "this is Kafka Connect's envelope of \"schema\" and \"payload\"; set value.converter.schemas.enable=false");
    }
    if (fields.containsAll(Set.of("op", "entity"))) {
      throw new BadInputException(
          "this has \"op\" and \"entity\", as OpenSanctions' delta files do; pass --format ftm");
    }
  }

  /**
   * Parses a line that withdraws an "id", perhaps up to a "revision". Without one it has the given
   * ticket, and its "seen_revision" or else {@code unknown}.
   */
  public static Mention parseWithdrawal(byte[] line, long unknown, long ticket) {
    String id = null;
    Long revision = null;
    Long seen = null;
    try (JsonParser json = JSON.createParser(decode(line, 0, line.length).toString())) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new BadInputException("the line is not a JSON object; expected {\"id\":...}");
      }
      for (String field; (field = json.nextFieldName()) != null; ) {
        if (json.nextToken() != JsonToken.VALUE_NULL) {
          switch (field) {
            case "id" -> id = stringOrInteger(json, field);
            case "revision" -> revision = revision(json);
            case "seen_revision" -> seen = revision(json);
            default ->
                throw new BadInputException(
                    quote(field)
                        + " is unknown; a withdrawal has an \"id\", and perhaps a \"revision\" or a \"seen_revision\"");
          }
        }
      }
      if (json.nextToken() != null) {
        throw new BadInputException("more follows the withdrawal; put each on a line of its own");
      }
    } catch (IOException e) {
      throw new BadInputException("broken JSON; expected one JSON object on each line, in UTF-8");
    }
    if (revision != null && seen != null) {
      throw new BadInputException("it has a \"revision\" and a \"seen_revision\"; give only one");
    }
    return revision == null
        ? Mention.withdrawal(checkId(id), seen == null ? unknown : seen, ticket)
        : Mention.withdrawal(checkId(id), revision, Mention.LAST_TICKET);
  }

  static CharBuffer decode(byte[] line, int from, int length) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(line, from, length));
    } catch (CharacterCodingException e) {
      throw new BadInputException("the line is not valid UTF-8; convert the input to UTF-8");
    }
  }

  static JsonParser parserAtStartOf(String value) throws IOException {
    JsonParser json = JSON.createParser(value);
    json.nextToken();
    return json;
  }

  private static Map<String, String> attrs(JsonParser json) throws IOException {
    if (json.currentToken() != JsonToken.START_OBJECT) {
      throw new BadInputException("\"attrs\" is not an object; expected values by their keys");
    }
    Map<String, String> attrs = new TreeMap<>();
    for (String key; (key = json.nextFieldName()) != null; ) {
      if (json.nextToken() != JsonToken.VALUE_NULL) {
        if (json.isExpectedStartObjectToken()) {
          throw new BadInputException(
              quote(key) + " is an object; expected text, a number or a list");
        }
        attrs.put(unicode(key, "attrs"), unicode(JsonValues.text(json), key));
      }
    }
    return attrs;
  }

  /** A float may have lost digits, and so could be the id of another row. */
  static String stringOrInteger(JsonParser json, String field) throws IOException {
    return json.currentToken() == JsonToken.VALUE_NUMBER_INT ? json.getText() : string(json, field);
  }

  private static String string(JsonParser json, String field) throws IOException {
    if (json.currentToken() != JsonToken.VALUE_STRING) {
      throw new BadInputException(
          quote(field)
              + " is not a string; "
              + (json.currentToken().isStructStart()
                  ? "give one value, and each mention an object of its own (in pandas, orient=\"records\")"
                  : "put its value in quotes"));
    }
    return unicode(json.getText(), field);
  }

  /** JSON can escape half of a surrogate pair, which UTF-8 cannot store. */
  static String unicode(String text, String field) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        throw new BadInputException(quote(field) + " has half of a surrogate pair; remove it");
      }
    }
    return text;
  }

  private static long revision(JsonParser json) throws IOException {
    if (json.currentToken() != JsonToken.VALUE_NUMBER_INT
        || json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw new BadInputException("\"revision\" is not a 64-bit integer; write one, such as 2");
    }
    return json.getLongValue();
  }

  static String copy(JsonParser json) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(text)) {
      int depth = 0;
      do {
        if (json.currentToken().isNumeric()) {
          out.writeNumber(json.getText()); // As written: no type of ours holds every number.
        } else {
          out.copyCurrentEvent(json);
        }
        depth += json.currentToken().isStructStart() ? 1 : 0;
        depth -= json.currentToken().isStructEnd() ? 1 : 0;
      } while (depth > 0 && json.nextToken() != null);
    }
    return text.toString();
  }

  /**
   * The mention with one layout for its unknown fields: keys in order, and one way to write each
   * number. It is for comparing, and is never shown.
   */
  public static Mention withoutLayout(Mention mention) {
    if (mention.extra().isEmpty()) {
      return mention.inLoad(0);
    }
    Map<String, String> extra = new TreeMap<>(mention.extra());
    extra.remove("attrs", "{}");
    extra.remove(PartyId.MARK);
    extra.keySet().removeIf(field -> FilingJson.isCopyOfDate(field, mention.extra()));
    extra.replaceAll(
        (field, value) -> {
          try (JsonParser json = parserAtStartOf(value)) {
            return withoutLayout(json);
          } catch (IOException e) {
            return value;
          }
        });
    return new Mention(
        mention.id(),
        mention.doc(),
        mention.type(),
        mention.name(),
        mention.attrs(),
        mention.context(),
        mention.revision(),
        extra);
  }

  /** A whole number stays as it is usually written, and so ranks as it did in version 0.1. */
  private static String shortest(BigDecimal number) {
    return number.scale() < 0 && number.scale() > -100 ? number.toPlainString() : number.toString();
  }

  private static String withoutLayout(JsonParser json) throws IOException {
    List<String> items = new ArrayList<>();
    if (json.isExpectedStartObjectToken()) {
      for (String key; (key = json.nextFieldName()) != null; ) {
        json.nextToken();
        String quoted = new String(JsonStringEncoder.getInstance().quoteAsString(key));
        items.add('"' + quoted + "\":" + withoutLayout(json));
      }
      Collections.sort(items);
      return '{' + String.join(",", items) + '}';
    }
    if (json.isExpectedStartArrayToken()) {
      while (json.nextToken() != JsonToken.END_ARRAY) {
        items.add(withoutLayout(json));
      }
      return '[' + String.join(",", items) + ']';
    }
    try {
      return json.currentToken().isNumeric()
          ? shortest(new BigDecimal(json.getText()).stripTrailingZeros())
          : copy(json);
    } catch (NumberFormatException | ArithmeticException e) {
      return json.getText(); // Its exponent has over 31 bits.
    }
  }

  private static String required(String value, String field) {
    if (value == null || value.isBlank()) {
      throw new BadInputException(
          quote(field)
              + (value == null ? " is missing" : " is empty")
              + "; every mention needs one");
    }
    return value;
  }

  /** Returns the id, or throws {@link BadInputException} if no mention can have it. */
  public static String checkId(String id) {
    if (id == null || id.isEmpty()) {
      return required(id, "id");
    }
    if (id.length() > MAX_ID_BYTES / 3
        && id.getBytes(UTF_8).length > MAX_ID_BYTES
        && PartyId.shortestOfItsFiling(id).getBytes(UTF_8).length > MAX_ID_BYTES) {
      throw new BadInputException("\"id\" is over " + MAX_ID_BYTES + " bytes; use a shorter one");
    }
    for (int i = 0; i < id.length(); i++) {
      if (Character.isISOControl(id.charAt(i))) {
        throw new BadInputException("\"id\" has a control character; remove it");
      }
    }
    return id;
  }

  /** The type with this label. */
  public static Mention.Type type(String label) {
    return switch (required(label, "type")) {
      case "person" -> Mention.Type.PERSON;
      case "company" -> Mention.Type.COMPANY;
      default ->
          throw new BadInputException(
              "\"type\" is " + quote(label) + "; expected \"person\" or \"company\"");
    };
  }

  private static String quote(String text) {
    String shown = text.length() > 40 ? text.substring(0, 40) + "..." : text;
    return '"' + shown.replaceAll("[\\p{Cc}\\p{Cs}]", "?") + '"';
  }

  /** The mention as UTF-8 JSON on one line, without a line break. */
  public static byte[] toBytes(Mention mention) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      write(mention, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static void write(Mention mention, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("id", mention.id());
    if (mention.doc() != null) {
      json.writeStringField("doc", mention.doc());
    }
    json.writeStringField("type", mention.type().label());
    json.writeStringField("name", mention.name());
    if (!mention.attrs().isEmpty()) {
      json.writeObjectFieldStart("attrs");
      for (Map.Entry<String, String> attr : mention.attrs().entrySet()) {
        json.writeStringField(attr.getKey(), attr.getValue());
      }
      json.writeEndObject();
    }
    if (mention.context() != null) {
      json.writeStringField("context", mention.context());
    }
    if (mention.revision() != 0) {
      json.writeNumberField("revision", mention.revision());
    }
    for (Map.Entry<String, String> field : mention.extra().entrySet()) {
      json.writeFieldName(field.getKey());
      json.writeRawValue(field.getValue());
    }
    json.writeEndObject();
  }
}
