package coref.batch.formats;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Finds the header of a table that may have a title, notes or empty rows above it. */
final class HeaderSearch {
  private static final int MAX_ROWS = 30;

  /** Gives the cells of the next row, or null at the end. */
  interface Rows {
    List<String> next() throws IOException;
  }

  private HeaderSearch() {}

  /** What to tell the user of a header with so many lines above it. */
  static List<String> omissions(long linesAbove) {
    return linesAbove <= 0
        ? List.of()
        : List.of(
            "the header is line %d, and what is above it is not used".formatted(linesAbove + 1));
  }

  /**
   * The index of the first row that passes the test. If none does, that of the row that looks most
   * like a header, so that the user is told what its columns lack.
   */
  static int find(Rows rows, Predicate<List<String>> isHeader) throws IOException {
    List<Long> widths = new ArrayList<>();
    for (List<String> row; widths.size() < MAX_ROWS && (row = rows.next()) != null; ) {
      long width = row.stream().filter(cell -> !cell.isBlank()).count();
      // Two rows of this width above it are another header and its data, which must not be lost.
      boolean belowData = widths.stream().filter(above -> above >= width).count() > 1;
      if (width > 0 && !belowData && isHeader.test(row)) {
        return widths.size();
      }
      widths.add(width);
    }
    long widest = widths.stream().max(Long::compare).orElse(0L);
    for (int i = 0; i < widths.size(); i++) {
      if (2 * widths.get(i) > widest) {
        return i;
      }
    }
    return 0;
  }
}
