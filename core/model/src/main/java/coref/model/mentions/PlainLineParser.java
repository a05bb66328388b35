package coref.model.mentions;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import coref.dataflow.codec.ByteWriter;
import java.util.Arrays;

/**
 * A fast path of {@link MentionJson#parse} for the lines that most senders write: their values are
 * texts without escapes, integers or null, and only "attrs" is an object.
 *
 * <p>It copies keys and values from the line into their binary form, and makes no string of them.
 * It leaves every other line, and all broken JSON, to the general parser. See
 * journal/sending-a-day.md.
 */
final class PlainLineParser {
  /** Below every limit of the general parser, and of the time to sort keys by insertion. */
  private static final int MAX_BYTES = 16 << 10;

  private static final int MAX_DIGITS = 18;
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = EACH_BYTE << 7;

  private static final byte[] NULL = "null".getBytes(US_ASCII);

  private enum Field {
    ID("id"),
    DOC("doc"),
    TYPE("type"),
    NAME("name"),
    CONTEXT("context"),
    REVISION("revision"),
    ATTRS("attrs");

    static final Field[] ALL = values();

    /** Its bytes, as {@link #head} gives them. */
    final long key;

    Field(String name) {
      key = head(name.getBytes(US_ASCII), 0, name.length());
    }
  }

  private enum Kind {
    TEXT,
    INTEGER,
    NULL
  }

  private final byte[] line;
  private final int end;
  private int at;

  /** Of the last scalar. A text's bounds are within its quotes. */
  private int scalarStart;

  private int scalarEnd;

  /** Some byte of a text has its high bit set if this has one. */
  private long seenBits;

  private final String[] values = new String[Field.ALL.length];
  private int seenFields;
  private Attributes attrs = Attributes.NONE;
  private Pairs extra;

  private PlainLineParser(byte[] line, int from, int length) {
    this.line = line;
    this.at = from;
    this.end = from + length;
  }

  /** Null if the line is not plain. Otherwise it gives or throws what the general parser would. */
  static Mention parse(byte[] line, int from, int length) {
    if (length > MAX_BYTES) {
      return null;
    }
    PlainLineParser parser = new PlainLineParser(line, from, length);
    if (!parser.readLine()) {
      return null;
    }
    if ((parser.seenBits & HIGH_BITS) != 0) {
      var unusedWellFormed = MentionJson.decode(line, from, length);
    }
    return parser.mention();
  }

  private Mention mention() {
    String id = values[Field.ID.ordinal()];
    String type = values[Field.TYPE.ordinal()];
    String name = values[Field.NAME.ordinal()];
    String revision = values[Field.REVISION.ordinal()];
    if (id == null || type == null || name == null) {
      return null;
    }
    return MentionJson.checked(
        id,
        values[Field.DOC.ordinal()],
        type,
        name,
        attrs,
        values[Field.CONTEXT.ordinal()],
        revision == null ? 0 : Long.parseLong(revision),
        extra == null ? Attributes.NONE : extra.pack());
  }

  private boolean readLine() {
    if (!take('{')) {
      return false;
    }
    do {
      if (!readKey() || !readField()) {
        return false;
      }
    } while (take(','));
    return take('}') && skipSpaces() == end;
  }

  private boolean readKey() {
    return take('"') && readText() && take(':');
  }

  private boolean readField() {
    Field field = knownField();
    if (field == null) {
      extra = extra == null ? new Pairs() : extra;
      return extra.readValue(/* asJson= */ true);
    }
    if ((seenFields & 1 << field.ordinal()) != 0) {
      return false;
    }
    seenFields |= 1 << field.ordinal();
    if (field == Field.ATTRS && take('{')) {
      return readAttrs();
    }
    Kind kind = readScalar();
    if (kind == null || kind == Kind.NULL) {
      return kind != null;
    }
    values[field.ordinal()] = new String(line, scalarStart, scalarEnd - scalarStart, UTF_8);
    return kind == Kind.TEXT
        ? field != Field.REVISION && field != Field.ATTRS
        : field == Field.REVISION || field == Field.ID || field == Field.DOC;
  }

  private Field knownField() {
    if (scalarEnd - scalarStart <= Long.BYTES) {
      long key = head(line, scalarStart, scalarEnd);
      for (Field field : Field.ALL) {
        if (field.key == key) {
          return field;
        }
      }
    }
    return null;
  }

  /** The first eight bytes, padded with zeros, which no key has. Unsigned, they sort as keys do. */
  private static long head(byte[] bytes, int from, int to) {
    int length = Math.min(to - from, Long.BYTES);
    long word =
        from + Long.BYTES <= bytes.length
            ? (long) ByteWriter.LONG.get(bytes, from)
            : (long) ByteWriter.LONG.get(Arrays.copyOfRange(bytes, from, from + Long.BYTES), 0);
    return length == 0 ? 0 : Long.reverseBytes(word) & -1L << Byte.SIZE * (Long.BYTES - length);
  }

  private boolean readAttrs() {
    Pairs pairs = new Pairs();
    do {
      if (!readKey() || !pairs.readValue(/* asJson= */ false)) {
        return false;
      }
    } while (take(','));
    attrs = pairs.pack();
    return attrs != Attributes.NONE && take('}');
  }

  /** Null if it is of no such kind. */
  private Kind readScalar() {
    if (take('"')) {
      return readText() ? Kind.TEXT : null;
    }
    if (Arrays.equals(line, at, Math.min(at + NULL.length, end), NULL, 0, NULL.length)) {
      at += NULL.length;
      return Kind.NULL;
    }
    scalarStart = at;
    int digits = at < end && line[at] == '-' ? ++at : at;
    while (at < end && line[at] >= '0' && line[at] <= '9') {
      at++;
    }
    scalarEnd = at;
    int count = at - digits;
    return count == 1 || (count > 1 && count <= MAX_DIGITS && line[digits] != '0')
        ? Kind.INTEGER
        : null;
  }

  /** From after its opening quote. It looks at eight bytes at once. */
  private boolean readText() {
    int i = at;
    long bits = 0;
    for (; i + Long.BYTES <= end; i += Long.BYTES) {
      long word = (long) ByteWriter.LONG.get(line, i);
      bits |= word;
      long stops =
          below(word ^ '"' * EACH_BYTE, 1) | below(word ^ '\\' * EACH_BYTE, 1) | below(word, ' ');
      if (stops != 0) {
        i += Long.numberOfTrailingZeros(stops) / Byte.SIZE;
        break;
      }
    }
    for (; i < end && line[i] != '"'; i++) {
      if (line[i] == '\\' || Byte.toUnsignedInt(line[i]) < ' ') {
        return false;
      }
      bits |= line[i];
    }
    seenBits |= bits;
    scalarStart = at;
    scalarEnd = i;
    at = i + 1;
    return i < end;
  }

  /** The lowest bit of the result is in the first byte that is less than the limit. */
  private static long below(long word, int limit) {
    return (word - limit * EACH_BYTE) & ~word & HIGH_BITS;
  }

  private boolean take(char token) {
    if (skipSpaces() == end || line[at] != token) {
      return false;
    }
    at++;
    return true;
  }

  private int skipSpaces() {
    while (at < end && line[at] == ' ') {
      at++;
    }
    return at;
  }

  /** Where the keys and values of one map are in the line, in the order of the keys. */
  private final class Pairs {
    private static final int BOUNDS = 4;
    private static final int ABSENT = -1;

    private int[] bounds = new int[12 * BOUNDS];
    private int used;
    private int present;
    private int bytes;

    /** Reads the value of the key that was just read. False also for a second one of that key. */
    boolean readValue(boolean asJson) {
      int keyStart = scalarStart;
      int keyEnd = scalarEnd;
      Kind kind = readScalar();
      int place = kind == null ? ABSENT : placeOf(keyStart, keyEnd);
      if (place == ABSENT) {
        return false;
      }
      if (used == bounds.length) {
        bounds = Arrays.copyOf(bounds, 2 * used);
      }
      if (place < used) {
        System.arraycopy(bounds, place, bounds, place + BOUNDS, used - place);
      }
      used += BOUNDS;
      int quote = asJson && kind == Kind.TEXT ? 1 : 0;
      bounds[place] = keyStart;
      bounds[place + 1] = keyEnd;
      bounds[place + 2] = kind == Kind.NULL ? ABSENT : scalarStart - quote;
      bounds[place + 3] = scalarEnd + quote;
      present += kind == Kind.NULL ? 0 : 1;
      bytes += at - keyStart;
      return true;
    }

    private int placeOf(int keyStart, int keyEnd) {
      // UTF-8 sorts as Java's strings do, unless a character needs two chars.
      for (int i = keyStart; (seenBits & HIGH_BITS) != 0 && i < keyEnd; i++) {
        if (Byte.toUnsignedInt(line[i]) >= 0xF0) {
          return ABSENT;
        }
      }
      long head = head(line, keyStart, keyEnd);
      int place = used;
      for (; place > 0; place -= BOUNDS) {
        int start = bounds[place - BOUNDS];
        int stop = bounds[place - BOUNDS + 1];
        int order = Long.compareUnsigned(head(line, start, stop), head);
        if (order == 0) {
          order = Arrays.compareUnsigned(line, start, stop, line, keyStart, keyEnd);
        }
        if (order <= 0) {
          return order == 0 ? ABSENT : place;
        }
      }
      return place;
    }

    Attributes pack() {
      if (present == 0) {
        return Attributes.NONE;
      }
      ByteWriter out = new ByteWriter(bytes + 2 * Long.BYTES).varint(present);
      for (int i = 0; i < used; i += BOUNDS) {
        if (bounds[i + 2] != ABSENT) {
          write(bounds[i], bounds[i + 1], out);
          write(bounds[i + 2], bounds[i + 3], out);
        }
      }
      return new Attributes(out.toBytes());
    }

    private void write(int from, int to, ByteWriter out) {
      out.varint(to - from).raw(line, from, to - from);
    }
  }
}
