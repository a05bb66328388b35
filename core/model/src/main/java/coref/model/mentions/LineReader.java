package coref.model.mentions;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The lines of a stream, as bytes, in bounded memory. Blank lines and a byte order mark are passed
 * over, and the last line needs no line break.
 */
public final class LineReader {
  public static final int MAX_LINE_BYTES = 1 << 20;

  private static final long EACH_BYTE = 0x0101010101010101L;

  private final InputStream in;
  private final int maxLineBytes;
  private boolean skipsByteOrderMark = true;
  private boolean truncates;
  private boolean truncated;
  private byte[] buffer = new byte[1 << 16];
  private int start;
  private int end;
  private int next;
  private int filled;
  private long number;
  private long discarded;
  private long offset;

  public LineReader(InputStream in) {
    this(in, MAX_LINE_BYTES);
  }

  public LineReader(InputStream in, int maxLineBytes) {
    this.in = in;
    this.maxLineBytes = maxLineBytes;
  }

  /** Keeps a leading U+FEFF. For files that we wrote, where it can only be part of an id. */
  public LineReader keepingByteOrderMark() {
    skipsByteOrderMark = false;
    return this;
  }

  /**
   * Gives the start of a line that is too long, one byte over the limit, and can go on after it.
   */
  public LineReader truncatingLongLines() {
    truncates = true;
    return this;
  }

  /**
   * Moves to the next line that is not blank, or returns false at the end.
   *
   * @throws BadInputException if the line is too long; reading cannot go on after that
   */
  public boolean next() throws IOException {
    while (advance()) {
      for (int i = start; i < end; i++) {
        if ((buffer[i] != ' ' && buffer[i] != '\t') || truncated) {
          return true;
        }
      }
    }
    return false;
  }

  public static BadInputException tooLong(int maxLineBytes) {
    return new BadInputException(
        "the line is over " + maxLineBytes + " bytes; shorten it, or add the missing line breaks");
  }

  private boolean advance() throws IOException {
    if (truncated) {
      skipRestOfLine();
    }
    number++;
    start = next;
    offset = discarded + start;
    int length = 0;
    do {
      length = lineBreak(start + length) - start;
      if (length > maxLineBytes) {
        truncate();
        return true;
      }
    } while (start + length == filled && fill());
    if (start == filled) {
      return false;
    }
    end = start + length;
    next = Math.min(end + 1, filled);
    if (end > start && buffer[end - 1] == '\r') {
      end--;
    }
    if (skipsByteOrderMark && number == 1 && end - start >= 3 && startsWithByteOrderMark()) {
      start += 3;
    }
    return true;
  }

  private void truncate() {
    if (!truncates) {
      throw tooLong(maxLineBytes);
    }
    truncated = true;
    end = start + maxLineBytes + 1;
  }

  private void skipRestOfLine() throws IOException {
    truncated = false;
    start = end;
    do {
      start = lineBreak(start);
    } while (start == filled && fill());
    next = Math.min(start + 1, filled);
  }

  /**
   * The first line break from here on, or the end of what was read. Looks at eight bytes at once.
   */
  private int lineBreak(int from) {
    int at = from;
    for (; at + Long.BYTES <= filled; at += Long.BYTES) {
      long others = (long) ByteWriter.LONG.get(buffer, at) ^ ('\n' * EACH_BYTE);
      if (((others - EACH_BYTE) & ~others & (EACH_BYTE << 7)) != 0) {
        break;
      }
    }
    while (at < filled && buffer[at] != '\n') {
      at++;
    }
    return at;
  }

  private boolean startsWithByteOrderMark() {
    return buffer[start] == (byte) 0xEF
        && buffer[start + 1] == (byte) 0xBB
        && buffer[start + 2] == (byte) 0xBF;
  }

  private boolean fill() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, filled - start);
    discarded += start;
    filled -= start;
    start = 0;
    next = 0;
    if (filled == buffer.length) {
      buffer = Arrays.copyOf(buffer, filled * 2);
    }
    int read = in.read(buffer, filled, buffer.length - filled);
    filled += Math.max(read, 0);
    return read > 0;
  }

  /** The number of the current line, from 1, blank lines included. */
  public long number() {
    return number;
  }

  /** How many bytes of the stream come before the current line, and before its byte order mark. */
  public long offset() {
    return offset;
  }

  /** The bytes of the current line, without its line break. */
  public int length() {
    return end - start;
  }

  /** A copy of the current line, without its line break. */
  public byte[] bytes() {
    return Arrays.copyOfRange(buffer, start, end);
  }

  /** Gives the current line's mention, or those of the filing that it is. */
  public void forEachMention(Consumer<Mention> consumer) {
    List<Mention> mentions = new ArrayList<>(1);
    streamMentions(mentions::add);
    mentions.forEach(consumer);
  }

  /** The same, one in memory at a time. So it may give some of a filing that then proves bad. */
  public void streamMentions(Consumer<Mention> consumer) {
    Mention mention;
    try {
      mention = mention();
    } catch (BadInputException noMention) {
      // Filings are looked for only here, so that they cost ordinary lines nothing.
      if (!FilingJson.read(buffer, start, end - start, consumer)) {
        throw noMention;
      }
      return;
    }
    consumer.accept(mention);
  }

  /** The current line as a mention. */
  public Mention mention() {
    return MentionJson.parse(buffer, start, end - start);
  }
}
