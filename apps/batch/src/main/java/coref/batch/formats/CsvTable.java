package coref.batch.formats;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import coref.batch.csv.AmbiguousQuoteException;
import coref.batch.csv.CsvQuotes;
import coref.batch.csv.QuotedWordReader;
import coref.common.BadInputException;
import coref.model.mentions.LineReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** RFC 4180 with a header, which a {@link CsvPreamble} finds. */
final class CsvTable implements InputTable {
  private static final CsvFactory CSV =
      CsvFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(LineReader.MAX_LINE_BYTES).build())
          .build();

  private static final CsvFactory SPACED_CSV = CSV.copy().enable(CsvParser.Feature.TRIM_SPACES);

  private static final String DOS_END_OF_FILE = "\u001a";

  private final Charset encoding;
  private final CsvQuotes quotes;
  private final char separator;
  private final boolean spaced;
  private final CsvParser parser;
  private final List<String> columns;
  private final RepeatedHeaders headers;
  private final long linesAboveHeader;
  private long number = 1;
  private long nextNumber;

  /** Closes the file if it fails. */
  static CsvTable open(TextFile file, CsvQuotes quotes, Predicate<List<String>> isHeader)
      throws IOException {
    try {
      return new CsvTable(file, quotes, isHeader);
    } catch (BadInputException | IOException e) {
      file.text().close();
      throw e;
    }
  }

  private CsvTable(TextFile file, CsvQuotes quotes, Predicate<List<String>> isHeader)
      throws IOException {
    this.encoding = file.encoding();
    this.quotes = quotes;
    try {
      CsvPreamble preamble = new CsvPreamble(file.text(), quotes, isHeader);
      separator = preamble.separator();
      linesAboveHeader = preamble.lines();
      nextNumber = linesAboveHeader + 1;
      spaced = preamble.isSpaced();
      parser = parser(file.text(), separator, spaced, quotes);
    } catch (IOException e) {
      throw explained(e);
    }
    InputRow header = next();
    if (header == null) {
      throw new BadInputException("the file is empty; expected a header, then one mention a row");
    }
    columns = header.cells();
    headers = new RepeatedHeaders(columns, isHeader);
  }

  static CsvParser parser(BufferedReader text, char separator, boolean spaced, CsvQuotes quotes)
      throws IOException {
    Reader values = quotes == CsvQuotes.AUTO ? new QuotedWordReader(text, separator, spaced) : text;
    CsvParser parser = (spaced ? SPACED_CSV : CSV).createParser(values);
    CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(separator);
    parser.setSchema(quotes == CsvQuotes.OFF ? schema.withoutQuoteChar() : schema);
    return parser;
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public InputRow next() throws IOException {
    try {
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        number = nextNumber;
        List<String> cells = cells();
        nextNumber += 1 + cells.stream().mapToLong(CsvTable::lineBreaks).sum();
        if (quotes == CsvQuotes.AUTO
            && CsvQuotes.swallowsRows(
                cells, (columns == null ? cells : columns).size(), separator, spaced)) {
          throw new BadInputException(
              "a double quote begins a value that seems to swallow the next rows; pass --quotes off if quotes are part of the values, or --quotes on if the value does span lines");
        }
        if (!cells.stream().allMatch(String::isBlank)
            && (headers == null || !headers.isPartOfHeader(cells))) {
          return new InputRow(cells);
        }
      }
      return null;
    } catch (IOException e) {
      throw explained(e);
    }
  }

  /** The parser counts a CR LF twice if one of its buffers ends between the two. */
  private static long lineBreaks(String cell) {
    long breaks = 0;
    for (int i = 0; i < cell.length(); i++) {
      char c = cell.charAt(i);
      breaks += c == '\n' || (c == '\r' && !cell.startsWith("\n", i + 1)) ? 1 : 0;
    }
    return breaks;
  }

  private List<String> cells() throws IOException {
    List<String> cells = new ArrayList<>();
    for (int chars = 0; parser.nextToken() == JsonToken.VALUE_STRING; ) {
      // Each of several files that were joined end to end may begin with a byte order mark.
      String cell = parser.getText();
      cells.add(cells.isEmpty() && cell.startsWith("\uFEFF") ? cell.substring(1) : cell);
      chars += 1 + parser.getTextLength();
      if (chars > LineReader.MAX_LINE_BYTES) {
        throw new BadInputException("the row is over 1 MiB; look for a missing line break");
      }
    }
    if (!cells.isEmpty() && cells.get(cells.size() - 1).endsWith(DOS_END_OF_FILE)) {
      cells.add(cells.remove(cells.size() - 1).replace(DOS_END_OF_FILE, ""));
    }
    return cells;
  }

  /** Throws if the fault is the file's. */
  private IOException explained(IOException failure) {
    if (failure instanceof AmbiguousQuoteException) {
      throw new BadInputException(failure.getMessage() + ", or pass --quotes on or off");
    }
    if (failure instanceof JacksonException) {
      throw new BadInputException(
          "broken CSV; a value in quotes has to end in one, and a quote inside it is written twice. If quotes are part of the values, pass --quotes off");
    }
    return TextFile.explained(failure, encoding);
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public List<String> omissions() {
    return HeaderSearch.omissions(linesAboveHeader);
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }
}
