package coref.batch.workbooks;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellAddress;
import org.dhatim.fastexcel.reader.CellRangeAddress;
import org.dhatim.fastexcel.reader.Row;

/** A sheet's merged cells, and its formulas without a result. Both look empty in its rows. */
public final class SheetStructure {
  private record MergedCell(Cell cell, int lastRow) {}

  private final Queue<CellRangeAddress> ranges =
      new PriorityQueue<>(Comparator.comparingInt(CellRangeAddress::getFirstRow));
  private final Map<Integer, MergedCell> mergedByColumn = new HashMap<>();
  private final Set<CellAddress> uncomputed = new HashSet<>();
  private final Set<CellAddress> zeros = new HashSet<>();
  private boolean hasOtherResults;

  // Of the cell that the constructor is reading.
  private String address;
  private boolean isText;
  private boolean isFormula;

  public SheetStructure(WorkbookParts workbook, String sheetId) throws IOException {
    workbook.readSheet(sheetId, this::visit);
    // A writer that cannot compute stores nothing, or 0 for every formula.
    if (hasOtherResults || !workbook.awaitsCalculation()) {
      uncomputed.removeAll(zeros);
    }
  }

  private void visit(XMLStreamReader element) throws XMLStreamException {
    switch (element.getLocalName()) {
      case "mergeCell" ->
          ranges.add(CellRangeAddress.valueOf(element.getAttributeValue(null, "ref")));
      case "c" -> {
        address = element.getAttributeValue(null, "r");
        String type = element.getAttributeValue(null, "t");
        isText = "str".equals(type) || "inlineStr".equals(type);
        isFormula = false;
      }
      case "f" ->
          isFormula = address != null && !isText && uncomputed.add(new CellAddress(address));
      case "v" -> {
        if (isFormula) {
          noteResult(element.getElementText());
        }
      }
      default -> {}
    }
  }

  private void noteResult(String value) {
    if (value.equals("0")) {
      zeros.add(new CellAddress(address));
    } else if (!value.isEmpty()) {
      uncomputed.remove(new CellAddress(address));
      hasOtherResults = true;
    }
  }

  public boolean lacksResult(Cell cell) {
    return cell.getFormula() != null && uncomputed.contains(cell.getAddress());
  }

  /**
   * So many of the row's cells, with null for an empty one. A merged cell stands in each of its
   * rows, in its first column. Rows have to come in their order.
   */
  public List<Cell> cells(Row row, int count) {
    List<Cell> cells = new ArrayList<>(count);
    for (int column = 0; column < count; column++) {
      cells.add(column < row.getCellCount() ? row.getCell(column) : null);
    }
    int index = row.getRowNum() - 1;
    mergedByColumn.values().removeIf(merged -> merged.lastRow < index);
    while (!ranges.isEmpty() && ranges.peek().getFirstRow() <= index) {
      CellRangeAddress range = ranges.remove();
      int column = range.getFirstColumn();
      if (range.getFirstRow() == index && column < count) {
        mergedByColumn.put(column, new MergedCell(cells.get(column), range.getLastRow()));
      }
    }
    mergedByColumn.forEach((column, merged) -> cells.set(column, merged.cell));
    return cells;
  }
}
