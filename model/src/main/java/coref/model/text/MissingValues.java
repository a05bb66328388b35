package coref.model.text;

import java.util.Set;

/** What people, databases and programs write for a value that they lack. */
public final class MissingValues {
  /** In lower case, without spaces and punctuation. */
  public static final Set<String> WORDS =
      Set.of(
          "",
          "na",
          "none",
          "null",
          "nan",
          "nil",
          "unknown",
          "unknownunknown",
          "notknown",
          "noname",
          "notavailable",
          "notapplicable",
          "notgiven",
          "notprovided",
          "notstated",
          "withheld",
          "redacted",
          "undisclosed",
          "tbd");

  /** In another spelling these may be true values, as "Nat" is. */
  private static final Set<String> SPELLINGS =
      Set.of("\\N", "NaT", "undefined", "missing", "(blank)");

  private MissingValues() {}

  /** Whether the whole text stands for no value, whatever its case and punctuation. */
  public static boolean isMissing(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isDigit(text.charAt(i))) {
        return false;
      }
    }
    StringBuilder letters = new StringBuilder();
    text.codePoints()
        .filter(Character::isLetter)
        .map(Character::toLowerCase)
        .forEach(letters::appendCodePoint);
    return SPELLINGS.contains(text.strip()) || WORDS.contains(letters.toString());
  }
}
