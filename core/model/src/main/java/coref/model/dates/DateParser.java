package coref.model.dates;

import coref.model.dates.DateLayout.Order;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads dates, whole or in part. {@link DateLayout} has what one date alone cannot tell. */
public final class DateParser {
  /** From the beginning of a month's name, in many languages, to its two digits. */
  private static final Map<String, String> MONTHS = WordList.labelled("months.txt");

  private static final Pattern NUMBER = Pattern.compile("(-?)(\\d{1,19})(?:\\.0+)?\\s*");

  /** A time of day with its zone's offset. A camera writes the date itself with colons. */
  private static final Pattern TIME =
      Pattern.compile(
          "(?<!\\d|^\\d{4}:|^\\d{4}:\\d\\d:)\\d\\d?(?::\\d\\d){1,2}(?:\\.\\d{1,9})?"
              + "(?: ?(?:GMT|UTC)?[+-]\\d\\d:?\\d\\d)?");

  /** The number of a quarter, a half or a week, which is not that of a month. */
  private static final Pattern PART_OF_YEAR =
      Pattern.compile(
          "(?i)(?<!\\p{L})(?:q|qtr|quarter|h|w|wk|week|kw)[ .-]?\\d\\d?(?!\\d)(?:-\\d(?!\\d))?"
              + "|(?<!\\d)[1-4](?:st|nd|rd|th|\\.)? ?(?:q|qtr|quarter|quartal|h|half)(?!\\p{L})");

  private static final long SECONDS_PER_HOUR = 3_600;
  private static final long SECONDS_PER_DAY = 86_400;

  /** Midnight in any zone is a whole number of quarter hours from midnight in UTC. */
  private static final long SECONDS_PER_QUARTER_HOUR = 900;

  /** About 130 years. A larger time since 1970 is in a smaller unit. */
  private static final long MAX_SECONDS = 4_100_000_000L;

  /** A year of two digits up to this one is of this century: registers hold few children. */
  private static final String LAST_RECENT_YEAR = "15";

  private DateParser() {}

  /**
   * As yyyy, yyyymm or yyyymmdd; null if there is no year, or one that stands for "unknown". Beside
   * a year of four digits, a mistyped month or day is kept.
   */
  public static String digits(String text) {
    return digits(text, DateLayout.USUAL);
  }

  static String digits(String text, DateLayout layout) {
    String digits;
    if (isStandard(text)) {
      digits = text.length() == 4 ? layout.readShort(text) : text.replace("-", "");
    } else {
      Matcher number = NUMBER.matcher(text);
      digits =
          number.matches()
              ? readNumber(number.group(2), !number.group(1).isEmpty(), layout)
              : readAnyLayout(text, layout);
    }
    if (digits == null || digits.startsWith("000") || digits.startsWith("9999")) {
      return null;
    }
    for (int at = 4; at < digits.length(); at += 2) {
      if (digits.startsWith("00", at) || digits.startsWith("99", at)) {
        return digits.substring(0, at);
      }
    }
    return digits;
  }

  /** Whether it is yyyy, yyyy-mm or yyyy-mm-dd, as most are. */
  public static boolean isStandard(String text) {
    boolean standard = text.length() == 4 || text.length() == 7 || text.length() == 10;
    for (int i = 0; standard && i < text.length(); i++) {
      standard =
          (i == 4 || i == 7) ? text.charAt(i) == '-' : WordNormalizer.isDigit(text.charAt(i));
    }
    return standard;
  }

  /** Digits without separators, or a time since 1970. */
  private static String readNumber(String number, boolean negative, DateLayout layout) {
    if (number.length() <= 6) {
      return negative ? null : layout.readShort(number);
    }
    String written = negative ? null : withoutSeparators(number, layout);
    String counted = sinceEpoch(number, negative, written == null);
    if (counted == null) {
      return written;
    }
    return written != null && isPossible(written) ? null : counted;
  }

  /**
   * A midnight in seconds, milliseconds, microseconds or nanoseconds since 1970. Null if it is no
   * midnight, or is one in two of these units.
   */
  private static String sinceEpoch(String number, boolean negative, boolean inAnyZone) {
    if (number.length() == 19 && number.charAt(0) > '4') {
      return null;
    }
    long seconds = Long.parseLong(number);
    while (seconds > MAX_SECONDS && seconds % 1000 == 0) {
      seconds /= 1000;
    }
    long step = inAnyZone ? SECONDS_PER_QUARTER_HOUR : SECONDS_PER_DAY;
    boolean ambiguous = seconds % (1000 * SECONDS_PER_HOUR) == 0;
    if (seconds > MAX_SECONDS || seconds % step != 0 || ambiguous) {
      return null;
    }
    long day =
        Math.floorDiv((negative ? -seconds : seconds) + SECONDS_PER_DAY / 2, SECONDS_PER_DAY);
    return LocalDate.ofEpochDay(day).format(DateTimeFormatter.BASIC_ISO_DATE);
  }

  private static String readAnyLayout(String text, DateLayout layout) {
    List<String> numbers = new ArrayList<>();
    String month = null;
    String date = text.indexOf(':') < 0 ? text : TIME.matcher(text).replaceFirst(" ");
    date = mayNamePartOfYear(date) ? PART_OF_YEAR.matcher(date).replaceFirst(" ") : date;
    List<String> parts = numbersAndWords(date);
    boolean mayBeWeekday = false;
    for (int i = 0; i < parts.size() && numbers.size() < (month == null ? 3 : 2); i++) {
      String part = parts.get(i);
      if (!WordNormalizer.isDigit(part.charAt(0))) {
        String named = month == null || (mayBeWeekday && part.length() > 2) ? month(part) : null;
        // In several languages Tuesday begins as March does.
        mayBeWeekday = named == null ? mayBeWeekday : i == 0 && named.equals("03");
        month = named == null ? month : named;
      } else if (part.length() > 4) {
        // Some JSON has "/Date(-23241600000)/".
        boolean negative = date.contains("(-") || date.stripLeading().startsWith("-");
        return numbers.isEmpty() && part.length() < 20 ? readNumber(part, negative, layout) : null;
      } else {
        numbers.add(part.length() == 1 ? "0" + part : part);
      }
    }
    return inOrder(numbers, month, layout.orderOf(text));
  }

  /** Each word of {@link #PART_OF_YEAR} has one of these letters. */
  private static boolean mayNamePartOfYear(String text) {
    for (int i = 0; i < text.length(); i++) {
      int letter = text.charAt(i) | ' ';
      if (letter == 'q' || letter == 'h' || letter == 'w') {
        return true;
      }
    }
    return false;
  }

  /** "9th May" gives 9, th and may. */
  private static List<String> numbersAndWords(String text) {
    List<String> parts = new ArrayList<>(4);
    for (String word : WordNormalizer.of(text, WordNormalizer.MAX_JOINED)) {
      for (int from = 0, to = 1; from < word.length(); to++) {
        if (to == word.length()
            || WordNormalizer.isDigit(word.charAt(to))
                != WordNormalizer.isDigit(word.charAt(from))) {
          parts.add(word.substring(from, to));
          from = to;
        }
      }
    }
    return parts;
  }

  public static String month(String word) {
    String month = MONTHS.get(word);
    for (int length = Math.min(4, word.length() - 1); month == null && length >= 3; length--) {
      month = MONTHS.get(word.substring(0, length));
    }
    return month;
  }

  /** Eight digits, perhaps with a time after them. The year may come first or last. */
  private static String withoutSeparators(String number, DateLayout layout) {
    int length = number.length();
    if (length != 7 && length != 8 && length != 12 && length != 14) {
      return null;
    }
    // A column of numbers drops a leading zero.
    String date = length == 7 ? "0" + number : number.substring(0, 8);
    String last = date.substring(4);
    if (isYear(date) && (!isYear(last) || isMonth(date.substring(4, 6)))) {
      return length == 8 || isPossible(date) ? date : null;
    }
    String first = date.substring(0, 2);
    date = last + monthAndDay(first, date.substring(2, 4), layout.orderOf(date));
    return isPossible(date) || (isYear(last) && isUnknown(first) && length == 8) ? date : null;
  }

  /** The numbers are in the order of the text; the month is null unless it was named. */
  private static String inOrder(List<String> numbers, String month, Order order) {
    int at = 0;
    while (at < numbers.size() && numbers.get(at).length() != 4) {
      at++;
    }
    if (at == numbers.size()) {
      boolean whole = numbers.size() == (month == null ? 3 : 2);
      return whole && numbers.stream().allMatch(number -> number.length() == 2)
          ? withShortYear(numbers, month, order)
          : null;
    }
    String year = numbers.remove(at);
    for (String number : numbers) {
      if (number.length() > 2) {
        return year; // The first of a range of years.
      }
    }
    if (month != null) {
      return year + month + String.join("", numbers);
    }
    return year
        + (at == 2 ? monthAndDay(numbers.get(0), numbers.get(1), order) : String.join("", numbers));
  }

  /** Nothing marks the year here, so a date that cannot be is not kept. */
  private static String withShortYear(List<String> numbers, String month, Order order) {
    String first = numbers.get(0);
    String last = numbers.get(numbers.size() - 1);
    if (first.equals(last) && isUnknown(first)) {
      return null;
    }
    String yearFirst = withCentury(first) + (month == null ? numbers.get(1) : month) + last;
    String yearLast =
        withCentury(last)
            + (month == null ? monthAndDay(first, numbers.get(1), order) : month + first);
    if (isPossible(yearFirst) && (order == Order.YEAR || !isPossible(yearLast))) {
      return yearFirst;
    }
    return isPossible(yearLast) || isUnknown(first) ? yearLast : null;
  }

  /** In the source's order, unless only the other order is a date. */
  private static String monthAndDay(String first, String second, Order order) {
    String month = order == Order.MONTH ? first : second;
    String day = order == Order.MONTH ? second : first;
    return isMonth(day) && !isMonth(month) && month.compareTo("31") <= 0
        ? day + month
        : month + day;
  }

  public static String withCentury(String year) {
    return (year.compareTo(LAST_RECENT_YEAR) <= 0 ? "20" : "19") + year;
  }

  /** Whether {@link #digits} have a plausible year, and a month and a day within their ranges. */
  public static boolean isPossible(String date) {
    return isYear(date)
        && (date.length() < 6 || isWithin(date, 4, 12))
        && (date.length() < 8 || isWithin(date, 6, 31));
  }

  private static boolean isWithin(String date, int at, int highest) {
    int number = 10 * (date.charAt(at) - '0') + (date.charAt(at + 1) - '0');
    return number > 0 && number <= highest;
  }

  private static boolean isUnknown(String digits) {
    return digits.equals("00") || digits.equals("99");
  }

  static boolean isYear(String digits) {
    return digits.charAt(0) == '1' || digits.startsWith("20");
  }

  private static boolean isMonth(String digits) {
    return digits.compareTo("12") <= 0;
  }
}
