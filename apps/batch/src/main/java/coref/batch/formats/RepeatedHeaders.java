package coref.batch.formats;

import coref.common.BadInputException;
import coref.model.features.MentionAttributes;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.commons.lang3.StringUtils;

/** Finds the later headers in tables that were joined end to end. */
final class RepeatedHeaders {
  private static final char[] UNDERLINE = "-: \t\n\u000B\f\r".toCharArray();

  /** It tells most texts apart by their lengths alone. */
  private static final Comparator<String> IGNORING_CASE =
      Comparator.comparingInt(String::length).thenComparing(String.CASE_INSENSITIVE_ORDER);

  private final List<String> keys;
  private final Set<String> names = new TreeSet<>(IGNORING_CASE);
  private final Predicate<List<String>> isHeader;

  RepeatedHeaders(List<String> header, Predicate<List<String>> isHeader) {
    this.keys = keysOf(header);
    this.isHeader = isHeader;
    header.forEach(name -> names.add(name.strip()));
    names.addAll(keys);
    names.remove("");
  }

  /**
   * Whether the row repeats or underlines the header.
   *
   * @throws BadInputException if it is a header with other columns
   */
  boolean isPartOfHeader(List<String> row) {
    if (row.stream().allMatch(RepeatedHeaders::mayUnderline)
        && row.stream().anyMatch(cell -> cell.contains("--"))) {
      return true;
    }
    if (!hasAnyName(row)) {
      return false;
    }
    List<String> own = keysOf(row);
    if (own.equals(keys)) {
      return true;
    }
    long known = own.stream().distinct().filter(names::contains).count();
    if (known > 1 && (2 * known >= row.size() || isHeader.test(row))) {
      throw new BadInputException(
          "this row is a second header, with other columns or another order; save each table in a file of its own");
    }
    return false;
  }

  private static boolean mayUnderline(String cell) {
    return StringUtils.containsOnly(cell, UNDERLINE);
  }

  private boolean hasAnyName(List<String> row) {
    for (String cell : row) {
      String text = cell.strip();
      if (!text.isEmpty() && names.contains(text)) {
        return true;
      }
    }
    return false;
  }

  private static List<String> keysOf(List<String> row) {
    return row.stream().map(MentionAttributes::keyOf).toList();
  }
}
