package coref.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;

/**
 * A short cut for the lines that nearly all mentions are: known fields with strings for values, and
 * no escapes. It gives up on anything else, right or wrong, and leaves that to {@link
 * MentionJson}'s full parser, which takes three times as long.
 */
final class PlainJson {
  private static final int MOST_ATTRIBUTES = 32;

  private final byte[] line;
  private final int end;
  private int at;

  private String id;
  private String doc;
  private String type;
  private String name;
  private String context;
  private Attributes attrs;

  private PlainJson(byte[] line, int from, int length) {
    this.line = line;
    this.at = from;
    this.end = from + length;
  }

  /** The mention, checked, or null if the line is not plain. */
  static Mention parse(byte[] line, int from, int length) {
    PlainJson json = new PlainJson(line, from, length);
    if (!json.readObject()) {
      return null;
    }
    Map<String, String> attrs = json.attrs == null ? Map.of() : json.attrs;
    return MentionJson.checked(
        json.id, json.doc, json.type, json.name, attrs, json.context, 0, Map.of());
  }

  private boolean readObject() {
    if (!take('{')) {
      return false;
    }
    do {
      String field = string();
      if (field == null || !take(':') || !readField(field)) {
        return false;
      }
    } while (take(','));
    return take('}') && at == end;
  }

  private boolean readField(String field) {
    if (field.equals("attrs")) {
      boolean first = attrs == null;
      attrs = attributes();
      return first && attrs != null;
    }
    String value = string();
    String earlier;
    switch (field) {
      case "id" -> {
        earlier = id;
        id = value;
      }
      case "doc" -> {
        earlier = doc;
        doc = value;
      }
      case "type" -> {
        earlier = type;
        type = value;
      }
      case "name" -> {
        earlier = name;
        name = value;
      }
      case "context" -> {
        earlier = context;
        context = value;
      }
      default -> earlier = field;
    }
    return value != null && earlier == null;
  }

  private Attributes attributes() {
    if (!take('{')) {
      return null;
    }
    String[] pairs = new String[2 * MOST_ATTRIBUTES];
    int length = 0;
    do {
      String key = string();
      String value = key != null && take(':') ? string() : null;
      if (value == null || length == pairs.length) {
        return null;
      }
      pairs[length++] = key;
      pairs[length++] = value;
    } while (take(','));
    return take('}') ? Attributes.of(pairs, length) : null;
  }

  private String string() {
    if (!take('"')) {
      return null;
    }
    int from = at;
    int bits = 0;
    for (int i = from; i < end; i++) {
      byte next = line[i];
      if (next == '"') {
        at = i + 1;
        return bits >= 0 ? new String(line, from, i - from, ISO_8859_1) : unicode(from, i);
      }
      if (next == '\\' || (next & 0xe0) == 0) {
        return null;
      }
      bits |= next;
    }
    return null;
  }

  /** Decoding puts the replacement character for what is not UTF-8. */
  private String unicode(int from, int to) {
    String text = new String(line, from, to - from, UTF_8);
    return text.indexOf('\uFFFD') < 0 ? text : null;
  }

  /** Passes spaces, and the character if it comes next. */
  private boolean take(char expected) {
    while (at < end && line[at] == ' ') {
      at++;
    }
    boolean found = at < end && line[at] == expected;
    at += found ? 1 : 0;
    return found;
  }
}
