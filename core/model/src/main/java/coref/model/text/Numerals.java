package coref.model.text;

import java.util.Map;
import java.util.regex.Pattern;

/** Knows the words that number the members of a series: 26, XXVI, Fourteenth, Vierzehnte. */
public final class Numerals {
  private static final Pattern ROMAN =
      Pattern.compile("(?!c.?$)c{0,3}(?:xc|xl|l?x{0,3})(?:ix|iv|v?i{0,3})");
  private static final String ROMAN_DIGITS = "ivxlc";
  private static final int[] ROMAN_VALUES = {1, 5, 10, 50, 100};
  private static final Map<String, String> SPELLED = WordList.labelled("numerals.txt");

  private Numerals() {}

  /** Whether it has a digit, or spells a number. */
  public static boolean isNumber(String word) {
    return WordNormalizer.hasDigit(word) || SPELLED.containsKey(word);
  }

  /** Whether they spell two different numbers, however alike they look. */
  public static boolean areDifferent(String word, String other) {
    String one = SPELLED.get(word);
    return one != null
        ? !one.equals(SPELLED.getOrDefault(other, one))
        : isYear(word) && isYear(other) && !word.equals(other);
  }

  /** Whether it is one such as MMXIX. */
  private static boolean isYear(String word) {
    return word.startsWith("mm") && ROMAN.matcher(word.substring(2)).matches();
  }

  /**
   * A Roman numeral under 400 in digits. Any other word stays, as do CC and CV, which are forms.
   */
  public static String fromRoman(String word) {
    int value = 0;
    for (int i = word.length() - 1, greatest = 0; i >= 0; i--) {
      int digit = ROMAN_DIGITS.indexOf(word.charAt(i));
      if (digit < 0) {
        return word;
      }
      value += digit < greatest ? -ROMAN_VALUES[digit] : ROMAN_VALUES[digit];
      greatest = Math.max(greatest, digit);
    }
    return ROMAN.matcher(word).matches() ? Integer.toString(value) : word;
  }
}
