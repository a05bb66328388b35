package coref.batch.csv;

import coref.model.mentions.LineReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Puts quotes around each value that only begins with a quoted word, as {@code "Bud" Ray} does, for
 * which the parser has no option. Its quotes have to pair up before the next separator, so that it
 * has only one reading. Text that follows RFC 4180 is left as it is.
 *
 * <p>It refuses a row such as {@code "Pipes 12", Fittings",Leeds}, in which a value begins with a
 * quote and a later one ends with an unpaired one. Those may be one value or two.
 */
public final class QuotedWordReader extends Reader {
  private enum Place {
    BEFORE_VALUE,
    IN_PLAIN_VALUE,
    IN_QUOTES,
    AFTER_QUOTE
  }

  private final BufferedReader text;
  private final char separator;
  private final boolean spaced;
  private final char[] buffer = new char[4096];
  private final StringBuilder ready = new StringBuilder();
  private int given;
  private Place place = Place.BEFORE_VALUE;
  private boolean rowHasQuotedValue;

  // Of the plain value that is being read.
  private boolean blankSoFar;
  private boolean inQuotedWord;
  private boolean endsInUnpairedQuote;

  // Of a plain value that begins with a curly quote, which is text to the parser.
  private char closingCurlyQuote;
  private boolean separatorInCurlyQuotes;

  /** Is thrown only after the text before it was read, so that the parser is at its row. */
  private boolean ambiguous;

  /** In a {@code spaced} table, a value begins after its spaces. */
  public QuotedWordReader(BufferedReader text, char separator, boolean spaced) {
    this.text = text;
    this.separator = separator;
    this.spaced = spaced;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (given == ready.length() && (ambiguous || !fill())) {
      if (ambiguous || endsInUnpairedQuote) {
        throw new AmbiguousQuoteException();
      }
      return -1;
    }
    int count = Math.min(length, ready.length() - given);
    ready.getChars(given, given + count, into, offset);
    given += count;
    return count;
  }

  private boolean fill() throws IOException {
    String lines = nextLines();
    ready.setLength(0);
    given = 0;
    for (int at = 0; at < lines.length(); ) {
      int inert = endOfInertText(lines, at);
      if (inert > at) {
        ready.append(lines, at, inert);
        at = inert;
        continue;
      }
      char c = lines.charAt(at);
      if (place != Place.IN_QUOTES && closesCurlyQuotesAroundSeparator(c)) {
        ambiguous = true;
        break;
      }
      // A quote after a value's leading spaces is text to the parser, but may be meant to open it.
      rowHasQuotedValue |= c == '"' && place == Place.IN_PLAIN_VALUE && blankSoFar;
      blankSoFar = c == ' ' && (blankSoFar || place == Place.BEFORE_VALUE);
      if (place == Place.IN_PLAIN_VALUE && rowHasQuotedValue) {
        if (endsValue(c) && endsInUnpairedQuote) {
          ambiguous = true;
          break;
        }
        pairQuotes(c, at == 0 ? '_' : lines.charAt(at - 1));
      }
      boolean beginsWithQuote = c == '"' && place == Place.BEFORE_VALUE;
      boolean endsRow = (c == '\n' || c == '\r') && place != Place.IN_QUOTES;
      rowHasQuotedValue = beginsWithQuote || (rowHasQuotedValue && !endsRow);
      int end = beginsWithQuote ? endOfPlainValue(lines, at) : at;
      if (end > at) {
        ready.append('"').append(lines.substring(at, end).replace("\"", "\"\"")).append('"');
        at = end;
      } else {
        ready.append(c);
        place = after(c);
        at++;
      }
    }
    return !ready.isEmpty();
  }

  /** Within a value, most characters change no state, and are copied together. */
  private int endOfInertText(String lines, int from) {
    boolean isPlain = place == Place.IN_PLAIN_VALUE;
    if (blankSoFar || (isPlain ? endsInUnpairedQuote : place != Place.IN_QUOTES)) {
      return from;
    }
    int end = from;
    for (; end < lines.length(); end++) {
      char c = lines.charAt(end);
      if (c == '"' || (isPlain && (endsValue(c) || c == '“' || c == '”' || c == '„'))) {
        break;
      }
    }
    return end;
  }

  private boolean closesCurlyQuotesAroundSeparator(char c) {
    if (closingCurlyQuote != 0 && c == closingCurlyQuote) {
      closingCurlyQuote = 0;
      return separatorInCurlyQuotes;
    }
    if (c == '“' || c == '„') {
      boolean beginsValue = place == Place.BEFORE_VALUE || blankSoFar;
      closingCurlyQuote = !beginsValue ? '\0' : c == '“' ? '”' : '“';
      separatorInCurlyQuotes = false;
    } else if (c == separator) {
      separatorInCurlyQuotes = true;
    } else if (endsValue(c)) {
      closingCurlyQuote = 0;
    }
    return false;
  }

  /** A quote that follows a word, as an inch mark does, opens none. Excel reads ="007" as text. */
  private void pairQuotes(char c, char previous) {
    if (c == '"') {
      endsInUnpairedQuote = !inQuotedWord;
      inQuotedWord = !inQuotedWord && " ([=:".indexOf(previous) >= 0;
    } else if (c != ' ') {
      endsInUnpairedQuote = false;
      inQuotedWord &= !endsValue(c);
    }
  }

  /** They end with a line, unless that is too long to be a row. */
  private String nextLines() throws IOException {
    StringBuilder lines = new StringBuilder().append(buffer, 0, Math.max(0, text.read(buffer)));
    for (int c; lines.length() < 2 * LineReader.MAX_LINE_BYTES && (c = text.read()) >= 0; ) {
      lines.append((char) c);
      if (c == '\n' || c == '\r') {
        break;
      }
    }
    return lines.toString();
  }

  /** Returns {@code start} if the quote there may enclose the value. */
  private int endOfPlainValue(String lines, int start) {
    int end = start;
    int quotes = 0;
    boolean wordFollows = false;
    for (; end < lines.length() && !endsValue(lines.charAt(end)); end++) {
      char c = lines.charAt(end);
      quotes += c == '"' ? 1 : 0;
      wordFollows = c != '"' && (wordFollows || Character.isLetterOrDigit(c) || c == ')');
    }
    return quotes % 2 == 0 && wordFollows ? end : start;
  }

  private Place after(char c) {
    if (place == Place.IN_QUOTES) {
      return c == '"' ? Place.AFTER_QUOTE : place;
    }
    if (endsValue(c) || (spaced && c <= ' ' && place == Place.BEFORE_VALUE)) {
      return Place.BEFORE_VALUE;
    }
    return c == '"' && place != Place.IN_PLAIN_VALUE ? Place.IN_QUOTES : Place.IN_PLAIN_VALUE;
  }

  private boolean endsValue(char c) {
    return c == separator || c == '\n' || c == '\r';
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
