package coref.model.contacts;

import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads a postal address as a whole. See journal/one-reader-for-each-value.md. */
public final class StreetAddresses {
  /** From each spelling of a word such as "street" to the full one. */
  public static final Map<String, String> WORDS = WordList.synonyms("street-words.txt");

  private static final Set<String> DIRECTIONS = Set.of("north", "south", "east", "west");

  /** Each letter of "n" or "nw", also beside digits. */
  private static final Pattern DIRECTION_LETTER =
      Pattern.compile(
          "(?<!\\p{L})[nsew](?=[nsew]?(?!\\p{L}))|(?<=(?<!\\p{L})[nsew])[nsew](?!\\p{L})");

  /** The dot in "U.S", and what marks the thousands in the number of a house or a box. */
  private static final Pattern WITHIN_WORD =
      Pattern.compile(
          "(?i)\\.(?<=\\b\\p{L}\\.)(?=\\p{L}\\b)"
              + "|(?:,(?<=^\\d,)|[, ](?<=box \\d[, ]))(?=\\d{3}\\b(?! \\d+\\b))");

  /** The number of a flat or the like, which begins no postcode. */
  private static final Pattern UNIT_NUMBER =
      Pattern.compile("(?:^| )(?:apartment|apt|flat|suite|ste|unit|room|rm) ?\\d+$");

  /** Of the street words other than directions. */
  private static final Map<String, String> ABBREVIATIONS = new LinkedHashMap<>();

  private static final int MIN_POSTCODE_DIGITS = 5;
  private static final Set<String> ORDINAL_ENDINGS = Set.of("st", "nd", "rd", "th");

  static {
    WordList.lines("street-words.txt").stream()
        .filter(line -> line.size() > 1 && !DIRECTIONS.contains(line.get(0)))
        .forEachOrdered(line -> ABBREVIATIONS.put(line.get(0), line.get(1)));
  }

  private StreetAddresses() {}

  /**
   * The words run together, with street words abbreviated. That is done inside words too, so that
   * "Hauptstrasse" is "Haupt-Str.". Directions are written out, so that "N Ash" is not "Nash".
   */
  public static String normalForm(String address) {
    StringBuilder joined = new StringBuilder(address.length());
    String previous = "";
    String beforePrevious = "";
    for (String word :
        WordNormalizer.of(WITHIN_WORD.matcher(address).replaceAll(""), Integer.MAX_VALUE)) {
      boolean afterUnit =
          leadingDigits(word) > 0 && UNIT_NUMBER.matcher(beforePrevious + " " + previous).find();
      joined.append(afterUnit || areTwoNumbers(previous, word) ? "-" : "");
      String abbreviated = ABBREVIATIONS.getOrDefault(WORDS.get(word), word);
      joined.append(DIRECTION_LETTER.matcher(abbreviated).replaceAll(it -> WORDS.get(it.group())));
      beforePrevious = previous;
      previous = word;
    }
    String form = joined.toString();
    for (Map.Entry<String, String> word : ABBREVIATIONS.entrySet()) {
      form = form.replace(word.getKey(), word.getValue());
    }
    return form;
  }

  /** As in "Flat 1, 23" and "12 5th", and unlike the postcodes "114 55" and "LS1 4AP". */
  private static boolean areTwoNumbers(String first, String second) {
    int after = leadingDigits(second);
    int before = after == 0 ? 0 : leadingDigits(new StringBuilder(first).reverse().toString());
    if (before == 0) {
      return false;
    }
    if (second.length() == after + 2) {
      return before == first.length() && ORDINAL_ENDINGS.contains(second.substring(after));
    }
    return before == 1 || after == 1 || before + after < MIN_POSTCODE_DIGITS;
  }

  private static int leadingDigits(String word) {
    int digits = 0;
    while (digits < word.length() && WordNormalizer.isDigit(word.charAt(digits))) {
      digits++;
    }
    return digits;
  }
}
