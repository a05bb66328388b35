package coref.batch.tables;

import static java.util.stream.Collectors.joining;

import coref.common.BadInputException;
import coref.model.text.MissingValues;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/**
 * Makes the id of a mention or of a filing from one cell or several. Each cell is judged by itself,
 * since the joined text hides what is wrong with it.
 */
final class KeyCells {
  /**
   * As a spreadsheet writes a long number, or as Java does one of more digits than a double has.
   */
  private static final Pattern ROUNDED =
      Pattern.compile("\\d([.,]\\d+)?[Ee]\\+[1-9]\\d|\\d\\.\\d+E(1[6-9]|[2-9]\\d)");

  /** With the no-break spaces, which {@link String#strip} leaves. */
  private static final String SPACES = " \t\r\n\u0085\u00a0\u2007\u202f";

  private KeyCells() {}

  /** An id is not trimmed any further, since it may be stored, or erased, with that space. */
  static String id(List<String> cells) {
    String id = joinUnrounded("id", cells);
    if (!stripped(id).equals(id)) {
      throw new BadInputException(
          "the id begins or ends with a no-break space; remove it, or if it belongs to the id, send the row as NDJSON");
    }
    if (!id.isEmpty()
        && cells.stream().allMatch(cell -> cell.isEmpty() || MissingValues.isNullMarker(cell))) {
      throw new BadInputException(
          "the id is \"%s\", which stands for none; give the row one, or if that is its id, send it as NDJSON"
              .formatted(id));
    }
    return id;
  }

  /** One cell is kept as it was written, since the service knows that "NULL" names no filing. */
  static String doc(List<String> cells) {
    String doc = stripped(joinUnrounded("doc", cells));
    if (cells.size() == 1 || hasAllParts(cells)) {
      return doc;
    }
    if (!cells.stream().allMatch(MissingValues::isMissing)) {
      throw new BadInputException(
          "the doc \"%s\" lacks one of its parts, so it may name many filings; fill that in, or put the whole id in one column"
              .formatted(doc));
    }
    return "";
  }

  /** In front of a number, "NA" is a code, as of Naples or Namibia. */
  private static boolean hasAllParts(List<String> cells) {
    return !MissingValues.isMissing(cells.get(cells.size() - 1))
        && cells.stream().allMatch(cell -> cell.equals("NA") || !MissingValues.isMissing(cell));
  }

  static String stripped(String text) {
    return StringUtils.strip(text.strip(), SPACES);
  }

  static String join(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isEmpty()).collect(joining(" "));
  }

  private static String joinUnrounded(String field, List<String> cells) {
    for (String cell : cells) {
      if (ROUNDED.matcher(stripped(cell)).matches()) {
        throw new BadInputException(
            "the %s %s %s, a number that has lost digits; store its column as text"
                .formatted(field, cells.size() == 1 ? "is" : "has", cell));
      }
    }
    return cells.size() == 1 ? cells.get(0) : join(cells);
  }
}
