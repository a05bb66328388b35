package coref.model.text;

import coref.common.BadInputException;
import java.time.YearMonth;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The days from one date to another, with both included. A date is yyyy, yyyy-mm or yyyy-mm-dd, and
 * stands for all of its days. An end that is null is open.
 */
public record DateRange(String from, String to) {
  public static final DateRange ALWAYS = new DateRange(null, null);

  private static final Pattern ISO =
      Pattern.compile("(\\d{4})(?:-(0[1-9]|1[0-2])(?:-(\\d\\d)(?:[T ]\\d\\d:.*)?)?)?");

  /** Refuses a bad date and ends in the wrong order, and calls the two ends by these names. */
  public static DateRange of(String fromName, String from, String toName, String to) {
    DateRange range = new DateRange(check(fromName, from), check(toName, to));
    if (!inOrder(range.from, range.to)) {
      throw new BadInputException(
          "\"%s\" is %s, which is after \"%s\"; swap them".formatted(fromName, range.from, toName));
    }
    return range;
  }

  private static String check(String name, String text) {
    String date = text == null ? null : isoDate(text);
    if (text != null && date == null) {
      throw new BadInputException(
          "\"%s\" is no date; write it as 2019-05-31, 2019-05 or 2019".formatted(name));
    }
    return date;
  }

  /** The date without any time of day, or null if the text is no date in ISO's order. */
  public static String isoDate(String text) {
    Matcher date = ISO.matcher(text.strip());
    if (!date.matches()) {
      return null;
    }
    if (date.group(3) == null) {
      return date.group();
    }
    YearMonth month =
        YearMonth.of(Integer.parseInt(date.group(1)), Integer.parseInt(date.group(2)));
    return month.isValidDay(Integer.parseInt(date.group(3))) ? month + "-" + date.group(3) : null;
  }

  public boolean isBounded() {
    return from != null || to != null;
  }

  /** Whether some day of the date is in the range. A null date is only in {@link #ALWAYS}. */
  public boolean overlaps(String date) {
    return date == null ? !isBounded() : inOrder(from, date) && inOrder(date, to);
  }

  public boolean overlaps(DateRange other) {
    return inOrder(from, other.to) && inOrder(other.from, to);
  }

  /** Whether the first begins no later than the second ends. */
  private static boolean inOrder(String first, String second) {
    return first == null
        || second == null
        || first.startsWith(second)
        || first.compareTo(second) <= 0;
  }
}
