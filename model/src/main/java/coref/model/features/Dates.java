package coref.model.features;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads dates, whole or in part. */
final class Dates {
  private static final List<String> MONTHS =
      List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

  private static final Pattern BIRTH =
      Pattern.compile(
          "\\b(?:[bB]orn(?: on| in)?|[dD]ate of birth|DOB):? ((?:\\w+[ ,./-]{1,2}){0,2}?\\d{4}(?:-\\d\\d){0,2})");

  private Dates() {}

  /** The date of birth that a text states, as {@link #digits}; or null. */
  static String ofBirth(String text) {
    // Few texts have one, and looking for a word is much faster than the pattern.
    if (!text.contains("orn ") && !text.contains("birth") && !text.contains("DOB")) {
      return null;
    }
    Matcher birth = BIRTH.matcher(text);
    return birth.find() ? digits(birth.group(1)) : null;
  }

  /** As yyyy, yyyymm or yyyymmdd; null if there is no year. A mistyped month or day is kept. */
  static String digits(String text) {
    String year = null;
    String namedMonth = null;
    List<String> numbers = new ArrayList<>();
    for (String word : Words.of(text, 3)) {
      int digits = 0;
      while (digits < word.length() && Words.isDigit(word.charAt(digits))) {
        digits++;
      }
      if (digits == 8 || digits == 6) {
        return word.substring(0, digits);
      } else if (digits == 4) {
        year = word.substring(0, 4);
      } else if (digits == 1 || digits == 2) {
        // Before the year, the day usually comes first.
        numbers.add(year == null ? 0 : numbers.size(), twoDigits(word.substring(0, digits)));
      } else if (word.length() >= 3 && MONTHS.contains(word.substring(0, 3))) {
        namedMonth = twoDigits(String.valueOf(MONTHS.indexOf(word.substring(0, 3)) + 1));
      } else if (year == null) {
        return null;
      }
    }
    if (year == null) {
      return null;
    }
    if (namedMonth != null) {
      numbers.add(0, namedMonth);
    } else if (numbers.size() == 2
        && !text.startsWith(year)
        && numbers.get(0).compareTo("12") > 0) {
      numbers.add(numbers.remove(0));
    }
    int unknown = numbers.indexOf("00");
    return year + String.join("", unknown < 0 ? numbers : numbers.subList(0, unknown));
  }

  private static String twoDigits(String number) {
    return number.length() == 1 ? "0" + number : number;
  }
}
