package coref.batch.formats;

import coref.batch.workbooks.SheetStructure;
import coref.batch.workbooks.WorkbookParts;
import coref.batch.workbooks.WorkbookText;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;

/** One sheet of an Excel workbook. The file and its distinct texts are held in memory. */
final class WorkbookTable implements InputTable {
  private static final int MAX_ROWS_OF_NOTES = 50;

  private final ReadableWorkbook workbook;
  private final WorkbookText text;
  private final Iterator<Row> rows;
  private final List<String> columns;
  private final RepeatedHeaders headers;
  private final SheetStructure structure;
  private final List<String> omissions = new ArrayList<>();
  private long number = 1;
  private List<Cell> current = List.of();

  /** Without a name, it is the only visible sheet that has more than a few notes. */
  WorkbookTable(InputFile file, String sheetName, Predicate<List<String>> isHeader)
      throws IOException {
    byte[] bytes;
    try (InputStream in = file.open(0)) {
      bytes = in.readAllBytes();
    } catch (OutOfMemoryError e) {
      throw explained(e);
    }
    try (WorkbookParts parts = new WorkbookParts(bytes)) {
      workbook =
          new ReadableWorkbook(new ByteArrayInputStream(bytes), new ReadingOptions(true, true));
      text = new WorkbookText(workbook.isDate1904(), parts);
      Sheet sheet = choose(sheetName, isHeader);
      int header;
      try (Stream<Row> head = sheet.openStream()) {
        Iterator<Row> first = head.iterator();
        header = HeaderSearch.find(() -> first.hasNext() ? cells(first.next()) : null, isHeader);
      }
      rows = sheet.openStream().skip(header).iterator();
      Row row = rows.next();
      columns = cells(row);
      headers = new RepeatedHeaders(columns, isHeader);
      structure = new SheetStructure(parts, sheet.getId());
      omissions.addAll(HeaderSearch.omissions(row.getRowNum() - 1L));
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      throw explained(e);
    }
  }

  private Sheet choose(String name, Predicate<List<String>> isHeader) throws IOException {
    List<Sheet> filled = new ArrayList<>();
    for (Sheet sheet : workbook.getSheets().toList()) {
      try (Stream<Row> all = sheet.openStream()) {
        if (all.anyMatch(row -> !cells(row).stream().allMatch(String::isBlank))) {
          filled.add(sheet);
        }
      }
    }
    List<Sheet> chosen =
        filled.stream()
            .filter(
                sheet ->
                    name == null
                        ? sheet.getVisibility() == SheetVisibility.VISIBLE
                        : sheet.getName().equalsIgnoreCase(name))
            .toList();
    List<Sheet> tables = new ArrayList<>();
    for (Sheet sheet : chosen) {
      if (chosen.size() == 1 || !isNotes(sheet, isHeader)) {
        tables.add(sheet);
      }
    }
    if (tables.size() == 1) {
      filled.removeAll(tables);
      filled.forEach(other -> omissions.add("the sheet \"" + other.getName() + "\" is not used"));
      return tables.get(0);
    }
    throw new BadInputException(
        filled.isEmpty()
            ? "the workbook is empty; expected a header, then one mention a row"
            : "choose a sheet of the workbook with --sheet NAME. Those with rows are: "
                + String.join(", ", filled.stream().map(Sheet::getName).toList()));
  }

  /** A short sheet of sentences, or of labels and their values, such as a read-me. */
  private boolean isNotes(Sheet sheet, Predicate<List<String>> isHeader) throws IOException {
    try (Stream<Row> all = sheet.openStream()) {
      List<List<String>> head = all.limit(MAX_ROWS_OF_NOTES + 1).map(this::cells).toList();
      return head.size() <= MAX_ROWS_OF_NOTES
          && head.stream().noneMatch(isHeader)
          && head.stream().allMatch(row -> row.stream().filter(it -> !it.isBlank()).count() <= 2);
    }
  }

  private List<String> cells(Row row) {
    List<String> cells = new ArrayList<>(row.getCellCount());
    row.forEach(cell -> cells.add(cell == null ? "" : text.of(cell)));
    return cells;
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public InputRow next() {
    try {
      while (rows.hasNext()) {
        Row row = rows.next();
        // A row need not say which it is.
        number = Math.max(number + 1, row.getRowNum());
        List<String> cells = cells(row);
        while (cells.size() < columns.size()) {
          cells.add("");
        }
        // Cells to the right of the header are columns without a name.
        cells = cells.subList(0, columns.size());
        List<Cell> merged = structure.cells(row, columns.size());
        boolean empty =
            cells.stream().allMatch(String::isBlank)
                && merged.stream().noneMatch(cell -> cell != null && structure.lacksResult(cell));
        if (!empty && !headers.isPartOfHeader(cells)) {
          current = merged;
          return row(merged, Reading.VALUE);
        }
      }
      return null;
    } catch (RuntimeException | OutOfMemoryError e) {
      throw explained(e);
    }
  }

  private InputRow row(List<Cell> cells, Reading reading) {
    return new InputRow(
        new LazyCells(cells.size(), column -> textOf(cells.get(column), reading)),
        Map.of(),
        other -> row(cells, other));
  }

  private String textOf(Cell cell, Reading reading) {
    if (cell == null) {
      return "";
    }
    if (structure.lacksResult(cell)) {
      throw new BadInputException(
          "the formula in %s has never been computed; open the workbook and save it, or --ignore the column"
              .formatted(cell.getAddress()));
    }
    if (reading.isKey() && WorkbookText.isRounded(cell)) {
      throw new BadInputException(
          "the id in %s is a number of over 15 digits, which Excel rounds; store the column as text"
              .formatted(cell.getAddress()));
    }
    return reading.isKey() ? text.asId(cell) : text.of(cell);
  }

  /** The library has no one exception for a damaged file. */
  private static BadInputException explained(Throwable failure) {
    if (failure instanceof BadInputException bad) {
      return bad;
    }
    if ("Unknown cell type : d".equals(failure.getMessage())) {
      return new BadInputException(
          "this workbook stores its dates as ISO cells; save it as an ordinary Excel workbook, or as CSV");
    }
    return new BadInputException(
        failure instanceof OutOfMemoryError
            ? "the workbook needs more memory than is left; save it as CSV, or raise the heap, as in COREF_JAVA_OPTS=-Xmx8g"
            : "this is no Excel workbook, or a damaged one (%s); save it again as .xlsx or CSV"
                .formatted(failure.getMessage()));
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public boolean isComputed() {
    return current.stream()
        .allMatch(cell -> cell == null || cell.getFormula() != null || text.of(cell).isBlank());
  }

  @Override
  public List<String> omissions() {
    return omissions;
  }

  @Override
  public void close() throws IOException {
    workbook.close();
  }
}
