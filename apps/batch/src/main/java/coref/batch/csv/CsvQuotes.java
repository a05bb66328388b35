package coref.batch.csv;

import java.util.Arrays;
import java.util.List;

/** What a double quote at the start of a value means in a table of text. */
public enum CsvQuotes {
  /** It begins a quoted value, but the file is refused if that would swallow other rows. */
  AUTO,
  /** It begins a quoted value, whatever that holds. */
  ON,
  /** It is part of the value. */
  OFF;

  /**
   * Whether a value that spans lines looks like several rows between two stray quotes, such as
   * ditto marks. Commas are common in real values, so with them the lines have to line up as well.
   * Prose has a space after its commas, and a row has none unless the table is {@code spaced}.
   */
  public static boolean swallowsRows(
      List<String> cells, int columns, char separator, boolean spaced) {
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
        continue;
      }
      String[] lines = cell.split("\r\n?|\n", -1);
      if (cells.size() != columns) {
        return true;
      }
      if (separator == '\t' || separator == '|') {
        if (count(cell, separator) >= columns - 1) {
          return true;
        }
      } else if (count(lines[0], separator) == columns - 1 - column
          && count(lines[lines.length - 1], separator) == column
          && (spaced
              || !cell.contains(separator + " ")
              || isBare(lines, separator)
              || holdsWholeRows(lines, columns, separator))) {
        return true;
      }
    }
    return false;
  }

  /** Whether either quote stands alone in what would be its cell. */
  private static boolean isBare(String[] lines, char separator) {
    String last = lines[lines.length - 1];
    return lines[0].isEmpty()
        || lines[0].charAt(0) == separator
        || (!last.isEmpty() && last.charAt(last.length() - 1) == separator);
  }

  private static boolean holdsWholeRows(String[] lines, int columns, char separator) {
    return Arrays.stream(lines, 1, lines.length - 1)
        .anyMatch(line -> count(line, separator) == columns - 1);
  }

  private static long count(String text, char separator) {
    return text.chars().filter(c -> c == separator).count();
  }
}
