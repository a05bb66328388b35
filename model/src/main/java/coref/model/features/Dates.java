package coref.model.features;

import java.util.ArrayList;
import java.util.List;

/** Reads dates, whole or in part. */
final class Dates {
  private static final List<String> MONTHS =
      List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

  private Dates() {}

  /** As yyyy, yyyymm or yyyymmdd; null if there is no year. A mistyped month or day is kept. */
  static String digits(String text) {
    return isStandard(text) ? text.replace("-", "") : readAnyLayout(text);
  }

  /** Whether it is yyyy, yyyy-mm or yyyy-mm-dd, as most are, with no zero for an unknown part. */
  private static boolean isStandard(String text) {
    boolean standard = text.length() == 4 || text.length() == 7 || text.length() == 10;
    for (int i = 0; standard && i < text.length(); i++) {
      standard = (i == 4 || i == 7) ? text.charAt(i) == '-' : Words.isDigit(text.charAt(i));
    }
    return standard && !text.contains("-00");
  }

  private static String readAnyLayout(String text) {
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
