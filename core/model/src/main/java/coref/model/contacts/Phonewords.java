package coref.model.contacts;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the letters in a North American number such as 1-800-555-CARS as a keypad's digits. */
final class Phonewords {
  private static final String KEYPAD = "22233344455566677778889999";

  /**
   * A text's first digits: an area's code and seven keys, of which the last four are letters.
   * Unless the number is toll-free, hyphens have to join them, or "234 567 shop" would be one.
   */
  private static final Pattern PHONEWORD =
      Pattern.compile(
          """
          ^ ( \\D{0,40} (?:1\\W{0,2})? (?: 8(?:00|33|44|55|66|77|88) \\W{0,2} | [2-9]\\d\\d-(?=\\w{3}-) ) )
          ( [a-z\\d]{3} [-.\\x20]? (?!home|work|cell|main) [a-z]{4} ) (?![a-z])
          """,
          Pattern.CASE_INSENSITIVE | Pattern.COMMENTS);

  private Phonewords() {}

  /** The text with digits in place of such letters. */
  static String dialled(String text) {
    return PHONEWORD.matcher(text).replaceAll(Phonewords::keys);
  }

  private static String keys(MatchResult number) {
    StringBuilder keys = new StringBuilder(number.group(1));
    number
        .group(2)
        .chars()
        .forEach(
            c ->
                keys.append(
                    Character.isLetter(c)
                        ? KEYPAD.charAt(Character.toLowerCase(c) - 'a')
                        : (char) c));
    return Matcher.quoteReplacement(keys.toString());
  }
}
