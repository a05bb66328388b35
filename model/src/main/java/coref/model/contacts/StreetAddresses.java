package coref.model.contacts;

import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Reads a postal address as a whole. See journal/one-reader-for-each-value.md. */
public final class StreetAddresses {
  /** From each spelling of a word such as "street" to the full one. */
  public static final Map<String, String> WORDS = WordList.synonyms("street-words.txt");

  /** In the list's order, in which "street" precedes "east": both are in "leastreet". */
  private static final Map<String, String> ABBREVIATIONS = new LinkedHashMap<>();

  private static final int MIN_POSTCODE_DIGITS = 5;
  private static final Set<String> ORDINAL_ENDINGS = Set.of("st", "nd", "rd", "th");

  static {
    WordList.lines("street-words.txt").stream()
        .filter(line -> line.size() > 1)
        .forEachOrdered(line -> ABBREVIATIONS.put(line.get(0), line.get(1)));
  }

  private StreetAddresses() {}

  /**
   * The words run together, with street words abbreviated. That is done inside words too, so that
   * "Northwest", "North West", "N.W." and "NW" are equal.
   */
  public static String normalForm(String address) {
    StringBuilder joined = new StringBuilder(address.length());
    String previous = "";
    for (String word : WordNormalizer.of(address, Integer.MAX_VALUE)) {
      joined.append(areTwoNumbers(previous, word) ? "-" : "");
      joined.append(ABBREVIATIONS.getOrDefault(WORDS.get(word), word));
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
