package coref.batch.formats;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import coref.batch.csv.AmbiguousQuoteException;
import coref.batch.csv.CsvQuotes;
import coref.common.BadInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;

/** What a CSV has up to its header: Excel's "sep=;", a title, and which separator is in use. */
final class CsvPreamble {
  private static final String SEPARATORS = ",\t;|";
  private static final int MAX_CHARS = 1 << 16;
  private static final Pattern HINT = Pattern.compile("(?i)\"?sep=([^\r\n])\"?[,;\t|]*\\s*");

  private final BufferedReader text;
  private final CsvQuotes quotes;
  private final List<String> rows = new ArrayList<>();
  private final String skipped;
  private final char separator;
  private final boolean spaced;
  private final Predicate<List<String>> isHeader;
  private Character hinted;
  private int chars;

  /** Leaves the reader at the start of the header. */
  CsvPreamble(BufferedReader text, CsvQuotes quotes, Predicate<List<String>> isHeader)
      throws IOException {
    this.text = text;
    this.quotes = quotes;
    this.isHeader = isHeader;
    text.mark(MAX_CHARS + 1);
    int header = HeaderSearch.find(this::nextRow, isHeader);
    String names = rows.isEmpty() ? "" : rows.get(header);
    separator = separatorOf(names);
    spaced = hasSpaces(names, separator);
    skipped = String.join("", rows.subList(0, header));
    text.reset();
    IOUtils.skipFully(text, skipped.length());
  }

  char separator() {
    return separator;
  }

  /** Whether the header has a space after a separator, as a typed table may. */
  boolean isSpaced() {
    return spaced;
  }

  /** How many lines are above the header. */
  long lines() {
    return skipped.lines().count();
  }

  private List<String> nextRow() throws IOException {
    StringBuilder row = new StringBuilder();
    boolean quoted = false;
    for (int c; chars < MAX_CHARS && (c = text.read()) >= 0; ) {
      chars++;
      if (c == '\n' && row.isEmpty() && !rows.isEmpty() && lastRow().endsWith("\r")) {
        rows.set(rows.size() - 1, lastRow() + '\n');
        continue;
      }
      row.append((char) c);
      quoted ^= togglesQuoting(row, row.length() - 1, quoted);
      if (!quoted && (c == '\n' || c == '\r')) {
        break;
      }
    }
    if (row.isEmpty()) {
      return null;
    }
    rows.add(row.toString());
    if (rows.size() > 1) {
      return cells(lastRow());
    }
    if (lastRow().indexOf(0) >= 0) {
      throw new BadInputException(
          "this is no text, or is UTF-16 without its mark; if so, pass --encoding UTF-16LE");
    }
    Matcher hint = HINT.matcher(row);
    hinted = hint.matches() ? hint.group(1).charAt(0) : null;
    return hinted == null ? cells(lastRow()) : List.of();
  }

  private String lastRow() {
    return rows.get(rows.size() - 1);
  }

  private List<String> cells(String row) throws IOException {
    return cells(row, separatorOf(row));
  }

  private List<String> cells(String row, char between) throws IOException {
    try {
      return cells(row, between, quotes);
    } catch (JacksonException | AmbiguousQuoteException brokenQuotes) {
      // If it is the header and no title, the table's reader will say what is wrong with it.
      return cells(row, between, CsvQuotes.OFF);
    }
  }

  private static List<String> cells(String row, char between, CsvQuotes quotes) throws IOException {
    List<String> cells = new ArrayList<>();
    BufferedReader line = new BufferedReader(new StringReader(row));
    try (CsvParser parser = CsvTable.parser(line, between, hasSpaces(row, between), quotes)) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.VALUE_STRING) {
        cells.add(parser.getText());
      }
      return cells;
    }
  }

  private static boolean hasSpaces(String row, char separator) {
    return row.replaceAll("\"[^\"]*+\"", "x").contains(separator + " ");
  }

  /** A quote within a value, such as an inch mark, opens nothing. */
  private boolean togglesQuoting(CharSequence row, int at, boolean quoted) {
    return row.charAt(at) == '"'
        && quotes != CsvQuotes.OFF
        && (quoted || at == 0 || !Character.isLetterOrDigit(row.charAt(at - 1)));
  }

  /** The commonest outside quotes. But names between tabs may have commas. */
  private char separatorOf(String row) throws IOException {
    int[] counts = new int[SEPARATORS.length()];
    int best = 0;
    boolean quoted = false;
    for (int i = 0; i < row.length(); i++) {
      quoted ^= togglesQuoting(row, i, quoted);
      int which = quoted ? -1 : SEPARATORS.indexOf(row.charAt(i));
      if (which >= 0 && ++counts[which] > counts[best]) {
        best = which;
      }
    }
    boolean tabbed =
        counts[SEPARATORS.indexOf('\t')] > 0
            && isHeader.test(cells(row, '\t'))
            && !isHeader.test(cells(row, SEPARATORS.charAt(best)));
    return hinted != null ? hinted : tabbed ? '\t' : SEPARATORS.charAt(best);
  }
}
