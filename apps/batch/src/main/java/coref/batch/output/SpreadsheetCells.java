package coref.batch.output;

import java.util.regex.Pattern;

/** Writes users' text into a table that a spreadsheet will open. */
public final class SpreadsheetCells {
  private static final String BEFORE_FORMULA = "(?=[ \"]*[-=+@－＝＋＠])";

  /**
   * A spreadsheet runs a cell that starts so, and one that splits at other marks finds such cells.
   */
  private static final Pattern FORMULA_START = Pattern.compile("(?<=^|;)" + BEFORE_FORMULA);

  private static final Pattern GUARD = Pattern.compile("(?<=^|;)'" + BEFORE_FORMULA);

  private SpreadsheetCells() {}

  /** A cell on one line that is no formula, in quotes if it needs them. */
  public static String inert(String text) {
    String inert = FORMULA_START.matcher(text.replaceAll("\\p{Cc}", " ")).replaceAll("'");
    return inert.contains(",") || inert.contains("\"")
        ? '"' + inert.replace("\"", "\"\"") + '"'
        : inert;
  }

  /** The text without the apostrophes that {@link #inert} adds. */
  public static String unguarded(String text) {
    return text.indexOf('\'') < 0 ? text : GUARD.matcher(text).replaceAll("");
  }
}
