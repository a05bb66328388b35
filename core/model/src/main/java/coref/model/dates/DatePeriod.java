package coref.model.dates;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognizes a period in place of a date, as a sanctions list gives when it knows no better. */
public final class DatePeriod {
  private static final String YEAR = "(?<![\\d:+])((?:1[89]|20)\\d\\d)(?!\\d)";
  private static final Pattern TWO_YEARS = Pattern.compile(YEAR + ".*?" + YEAR);

  /** As in 1959-65. */
  private static final Pattern SHORT_END =
      Pattern.compile(YEAR + " ?(?:[-–/]|to) ?(1[3-9]|[2-8]\\d|9[0-8])\\s*");

  private static final Pattern OPEN =
      Pattern.compile(
          "(?i)[<>≤≥]|\\.\\.\\s*$|^\\s*\\.\\.|\\d\\+\\s*$|\\d0'?s\\b"
              + "|\\b(?:before|after|since|until|pre|post|earlier|later)\\b");

  private static final int MAX_LISTED_YEARS = 40;

  private DatePeriod() {}

  /** Whether the text has two different years, or one and an open end. */
  public static boolean isPeriod(String text) {
    return !isOneDate(text) && (ends(text) != null || OPEN.matcher(text).find());
  }

  /** All of a period that has both ends, unless it is very long. Otherwise none. */
  public static List<String> years(String text) {
    int[] ends = isOneDate(text) ? null : ends(text);
    return ends == null || ends[1] - ends[0] >= MAX_LISTED_YEARS
        ? List.of()
        : IntStream.rangeClosed(ends[0], ends[1]).mapToObj(Integer::toString).toList();
  }

  /** As most are, which spares them the patterns. */
  private static boolean isOneDate(String text) {
    return DateParser.isStandard(text) && (text.length() != 7 || text.charAt(5) < '2');
  }

  private static int[] ends(String text) {
    Matcher found = TWO_YEARS.matcher(text);
    boolean whole = found.find();
    found = whole ? found : SHORT_END.matcher(text);
    if (!whole && !found.matches()) {
      return null;
    }
    int first = Integer.parseInt(found.group(1));
    int last = Integer.parseInt(found.group(2)) + (whole ? 0 : first - first % 100);
    return first < last ? new int[] {first, last} : null;
  }
}
