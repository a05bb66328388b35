package coref.model.mentions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import coref.model.codec.ByteWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A short cut for the lines that nearly all mentions are: known fields with strings for values, and
 * no escapes. It gives up on anything else, right or wrong, and leaves that to {@link
 * MentionJson}'s full parser, which takes three times as long.
 */
final class PlainJson {
  private static final int MAX_ATTRIBUTES = 32;
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** The fields that have strings for values, and then the one that has not. */
  private static final byte[][] FIELDS =
      Stream.of("id", "doc", "type", "name", "context", "attrs")
          .map(field -> field.getBytes(UTF_8))
          .toArray(byte[][]::new);

  private static final int ATTRS = FIELDS.length - 1;

  /** An attribute is noted as so many numbers: where its key begins and ends, and its value. */
  private static final int SPAN = 4;

  private final byte[] line;
  private final int end;
  private int at;

  // The string that was last passed.
  private int from;
  private int to;
  private boolean ascii;

  private final String[] strings = new String[ATTRS];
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
    String[] given = json.strings;
    return MentionJson.checked(
        given[0], given[1], given[2], given[3], attrs, given[4], 0, Map.of());
  }

  private boolean readObject() {
    if (!take('{')) {
      return false;
    }
    do {
      if (!readField()) {
        return false;
      }
    } while (take(','));
    return take('}') && at == end;
  }

  private boolean readField() {
    if (!passString()) {
      return false;
    }
    int field = 0;
    while (field < FIELDS.length && !isText(FIELDS[field])) {
      field++;
    }
    if (!take(':') || field == FIELDS.length) {
      return false;
    }
    if (field == ATTRS) {
      return attrs == null && readAttributes();
    }
    if (strings[field] != null || !passString()) {
      return false;
    }
    strings[field] = text();
    return true;
  }

  /** Goes from the line's bytes to those of the binary form, with no strings between. */
  private boolean readAttributes() {
    if (!take('{')) {
      return false;
    }
    int start = at;
    int[] spans = new int[SPAN * MAX_ATTRIBUTES];
    int length = 0;
    do {
      // Beyond ASCII, keys do not always sort by their bytes as they do by their characters.
      if (length == spans.length || !passString() || (!ascii && hasSurrogate(text()))) {
        return false;
      }
      int place = makeRoom(spans, length);
      if (place < 0) {
        return false;
      }
      spans[place] = from;
      spans[place + 1] = to;
      if (!take(':') || !passString()) {
        return false;
      }
      spans[place + 2] = from;
      spans[place + 3] = to;
      length += SPAN;
    } while (take(','));
    ByteWriter out = new ByteWriter(at - start + Long.BYTES).varint(length / SPAN);
    for (int i = 0; i < length; i += 2) {
      out.varint(spans[i + 1] - spans[i]).raw(line, spans[i], spans[i + 1] - spans[i]);
    }
    attrs = new Attributes(out.toBytes());
    return take('}');
  }

  /** The place of the last string among the sorted keys, or -1 if it is one of them. */
  private int makeRoom(int[] spans, int length) {
    int place = length;
    for (; place > 0; place -= SPAN) {
      int order = compareTo(spans[place - SPAN], spans[place - SPAN + 1]);
      if (order == 0) {
        return -1;
      } else if (order > 0) {
        break;
      }
    }
    System.arraycopy(spans, place, spans, place + SPAN, length - place);
    return place;
  }

  private int compareTo(int otherFrom, int otherTo) {
    int order = (line[from] & 0xff) - (line[otherFrom] & 0xff);
    return order != 0 && to > from && otherTo > otherFrom
        ? order
        : Arrays.compareUnsigned(line, from, to, line, otherFrom, otherTo);
  }

  private boolean isText(byte[] text) {
    return text.length == to - from && Arrays.equals(text, 0, text.length, line, from, to);
  }

  private static boolean hasSurrogate(String text) {
    return text.codePointCount(0, text.length()) < text.length();
  }

  private String text() {
    return new String(line, from, to - from, ascii ? ISO_8859_1 : UTF_8);
  }

  /** Notes where the next string lies. False if none comes, or it has an escape or is no UTF-8. */
  private boolean passString() {
    if (!take('"')) {
      return false;
    }
    from = at;
    ascii = true;
    for (to = nextOfNote(from); to < end; to = nextOfNote(to + 1)) {
      byte next = line[to];
      if (next == '"') {
        at = to + 1;
        // Decoding puts the replacement character for what is not UTF-8.
        return ascii || text().indexOf('\uFFFD') < 0;
      }
      if (next == '\\' || (next & 0xe0) == 0) {
        return false;
      }
      ascii &= next > 0;
    }
    return false;
  }

  /** Passes printable ASCII other than quotes and backslashes, eight bytes at a time. */
  private int nextOfNote(int position) {
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      long bytes = (long) ByteWriter.LONG.get(line, position);
      long quotes = (bytes ^ ('"' * EACH_BYTE)) - EACH_BYTE;
      long backslashes = (bytes ^ ('\\' * EACH_BYTE)) - EACH_BYTE;
      long noted = (quotes | backslashes | (bytes - ' ' * EACH_BYTE) | bytes) & (EACH_BYTE << 7);
      if (noted != 0) {
        return position + Long.numberOfTrailingZeros(noted) / Byte.SIZE;
      }
    }
    return position;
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
