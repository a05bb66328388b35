package coref.model.features;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads dates, whole or in part. */
final class DateParser {
  /** From the beginning of a month's name, in many languages, to its two digits. */
  private static final Map<String, String> MONTHS = WordList.labelled("months.txt");

  private static final Pattern NUMBER_OR_WORD = Pattern.compile("\\d+|[a-z]+");

  /** A year of two digits up to this one is of this century: registers hold few children. */
  private static final String LAST_RECENT_YEAR = "15";

  private DateParser() {}

  /**
   * As yyyy, yyyymm or yyyymmdd; null if there is no year, or one that stands for "unknown". A
   * mistyped month or day is kept.
   */
  static String digits(String text) {
    String digits = isStandard(text) ? text.replace("-", "") : readAnyLayout(text);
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
  private static boolean isStandard(String text) {
    boolean standard = text.length() == 4 || text.length() == 7 || text.length() == 10;
    for (int i = 0; standard && i < text.length(); i++) {
      standard =
          (i == 4 || i == 7) ? text.charAt(i) == '-' : WordNormalizer.isDigit(text.charAt(i));
    }
    return standard;
  }

  private static String readAnyLayout(String text) {
    List<String> numbers = new ArrayList<>();
    String month = null;
    Matcher parts =
        NUMBER_OR_WORD.matcher(
            String.join(" ", WordNormalizer.of(text, WordNormalizer.MAX_JOINED)));
    while (numbers.size() < (month == null ? 3 : 2) && parts.find()) {
      String part = parts.group();
      if (!WordNormalizer.isDigit(part.charAt(0))) {
        month = month == null ? month(part) : month;
      } else if (part.length() > 4) {
        return numbers.isEmpty() ? withoutSeparators(part) : null;
      } else {
        numbers.add(part.length() == 1 ? "0" + part : part);
      }
    }
    return inOrder(numbers, month);
  }

  private static String month(String word) {
    String month = MONTHS.get(word);
    for (int length = Math.min(4, word.length() - 1); month == null && length >= 3; length--) {
      month = MONTHS.get(word.substring(0, length));
    }
    return month;
  }

  /** Eight digits, perhaps with a time after them, or six. The year may come first or last. */
  private static String withoutSeparators(String number) {
    int length = number.length();
    if (length != 6 && length != 8 && length != 12 && length != 14) {
      return null;
    }
    String date = number.substring(0, Math.min(8, length));
    String last = date.substring(date.length() - 4);
    if (!isYear(last) || (isYear(date) && isMonth(date.substring(4, 6)))) {
      return length > 6 || isYear(date) ? date : null;
    }
    return length == 6
        ? last + date.substring(0, 2)
        : last + monthAndDay(date.substring(0, 2), date.substring(2, 4));
  }

  /** The numbers are in the order of the text; the month is null unless it was named. */
  private static String inOrder(List<String> numbers, String month) {
    int at = 0;
    while (at < numbers.size() && numbers.get(at).length() != 4) {
      at++;
    }
    String year;
    if (at < numbers.size()) {
      year = numbers.remove(at);
    } else if (numbers.size() == (month == null ? 3 : 2) && numbers.get(at - 1).length() == 2) {
      String digits = numbers.remove(--at);
      boolean unknown =
          digits.equals(numbers.get(0)) && (digits.equals("00") || digits.equals("99"));
      year = unknown ? "0000" : (digits.compareTo(LAST_RECENT_YEAR) <= 0 ? "20" : "19") + digits;
    } else {
      return null;
    }
    if (numbers.stream().anyMatch(number -> number.length() > 2)) {
      return year; // The first of a range of years.
    }
    if (month != null) {
      return year + month + String.join("", numbers);
    }
    return year
        + (at == 2 ? monthAndDay(numbers.get(0), numbers.get(1)) : String.join("", numbers));
  }

  /** Before the year the day comes first, unless only the other order is a date. */
  private static String monthAndDay(String first, String second) {
    return isMonth(first) && !isMonth(second) && second.compareTo("31") <= 0
        ? first + second
        : second + first;
  }

  private static boolean isYear(String digits) {
    return digits.charAt(0) == '1' || digits.startsWith("20");
  }

  private static boolean isMonth(String digits) {
    return digits.compareTo("12") <= 0;
  }
}
