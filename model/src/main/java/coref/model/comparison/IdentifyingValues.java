package coref.model.comparison;

import coref.model.features.IdentifierParser;
import coref.model.text.WordList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Which equal values tell a party from its relatives and namesakes, and so may make a row an
 * automatic match. The model's scores do not depend on this.
 */
public final class IdentifyingValues {
  /** A short number, which may be the end of a longer one. A code has no leading zeros. */
  private static final Pattern LAST_DIGITS = Pattern.compile("(?:(.)\\1{3,})?\\d{1,4}");

  /** Words which say that the number is only a part, or stands in for one that is not known. */
  private static final Pattern DISCLAIMER =
      Pattern.compile(
          "last|first|digit|ending|partial|mask|hidden|redact|withheld|unk|missing|pending|applied"
              + "|none|null|^not[a-z]{3}|te?mp|tb[acd]|dummy|test|fake|sample|default|placeholder"
              + "|invalid|^(?:l|ssn|tin)4\\d{4}$");

  /** Up to three letters are a series, as in SC004821, unless they are a usual label or a mask. */
  private static final String LABEL =
      "(?:[a-z]{4,}|n[aor]?|n[bru][mor]|id|pid|ref|acc?t?|reg|crn|ssn?|sin|[ent]in|tax|vat|dni|x+)";

  /** A short number with a label before or after it, or both, as in "ultimos 4 digitos 4821". */
  private static final Pattern LABELLED_DIGITS =
      Pattern.compile(
          "%1$s(?:\\d[a-z]++)?0*\\d{1,4}(?:[a-z]{2,}\\d?)?|\\d{1,4}%1$s\\d?".formatted(LABEL));

  /** Unlike a word with a number after it, a bank's code has a country in its middle. */
  private static final Pattern BANK_CODE =
      Pattern.compile(
          "[a-z]{4}(?i:%s)[a-z\\d]{2}(?:[a-z\\d]{3})?"
              .formatted(String.join("|", Locale.getISOCountries())));

  private static final Map<String, String> FAMILY_NAMES =
      WordList.labelled("usual-family-names.txt");

  /** Digits in place of the hidden beginning, end or middle of a number. */
  private static final Pattern FILLED =
      Pattern.compile("(\\d)\\1{4,}\\d{4}|\\d{1,5}(?:0{4,}|9{4,})|\\d{4,6}(?:0{6,}|9{6,})\\d{4}");

  /** As 0000, 121212 and 111223333 do. */
  private static final Pattern REPEATING =
      Pattern.compile("(\\d)\\1*|(\\d{2,3})\\2{2,}|(?:(\\d)\\3++){3,9}");

  /** Unknown days are filed as 1 January. The others are day 0 of Unix in America, and fillers. */
  private static final Pattern DEFAULT_DATE =
      Pattern.compile("\\d{4}0101|19691231|1[19]111111|19990909|(?:9999|2[09]99)\\d{4}");

  /** The e of an umlaut that is written out. Not that of Korean Dae or Chinese Yue. */
  private static final Pattern UMLAUT_E =
      Pattern.compile("(?<=[aou])(?<![qxy]u|^[dhjst]a|^cha)e(?=..)");

  private IdentifyingValues() {}

  /** Whether a date, as yyyy, yyyymm or yyyymmdd, names a day that is no usual default. */
  public static boolean isBirthDate(String date) {
    return date.length() == "yyyymmdd".length() && !DEFAULT_DATE.matcher(date).matches();
  }

  /** Whether a {@linkplain IdentifierParser code} is neither masked nor a placeholder. */
  public static boolean isIdentifier(String code) {
    if (IdentifierParser.isMasked(code)
        || LAST_DIGITS.matcher(code).matches()
        || DISCLAIMER.matcher(code).find()
        || (LABELLED_DIGITS.matcher(code).matches() && !BANK_CODE.matcher(code).matches())
        || code.chars().distinct().count() == 1) {
      return false;
    }
    String digits = code.replaceAll("\\D", "");
    boolean mostlyLetters = digits.length() < 3 && code.length() - digits.length() > 2;
    return mostlyLetters
        || !(isPlain(digits)
            || isPlain(IdentifierParser.number(code))
            || FILLED.matcher(digits).matches());
  }

  private static boolean isPlain(String digits) {
    return "12345678901234567890".startsWith(digits)
        || "9876543210".startsWith(digits)
        || "987654321".endsWith(digits)
        || REPEATING.matcher(digits).matches();
  }

  /** Whether a name may be that of a twin of the person who has these names. */
  public static boolean mayBeTwin(
      ValueWords name, List<ValueWords> known, NameVocabulary vocabulary) {
    // An initial fits both twins, so it counts only if no more is known.
    List<ValueWords> full = known.stream().filter(it -> it.first().length() > 1).toList();
    return (full.isEmpty() ? known : full)
        .stream().noneMatch(other -> shareGivenName(name, other, vocabulary));
  }

  private static boolean shareGivenName(
      ValueWords name, ValueWords other, NameVocabulary vocabulary) {
    return switch (ValueComparison.level(NameAlignment.compare(name, other, vocabulary))) {
      case PART, REFINEMENT -> true;
      // Twins are often named a letter apart, as Dana and Dina are.
      case SPELLING, TYPO, TYPOS, LOOKALIKE, RENAMING ->
          name.joined().equals(other.joined())
              || differInUmlautsOnly(name, other, vocabulary)
              || differInFamilyName(name, other);
      case VARIANT, CONFLICT -> false;
    };
  }

  private static boolean differInUmlautsOnly(
      ValueWords name, ValueWords other, NameVocabulary vocabulary) {
    int comparison = NameAlignment.compare(foldUmlauts(name), foldUmlauts(other), vocabulary);
    return !name.bothHaveCharacters(other) && !ValueComparison.level(comparison).isNoise();
  }

  private static ValueWords foldUmlauts(ValueWords name) {
    String[] words =
        Arrays.stream(name.words)
            .map(word -> UMLAUT_E.matcher(word).replaceAll(""))
            .toArray(String[]::new);
    return new ValueWords(words, name.weights.clone(), name.weight, name.shape, null);
  }

  /** The family name may come first, so the words have to show their order. */
  private static boolean differInFamilyName(ValueWords name, ValueWords other) {
    ComparisonLevel given =
        name.first().equals(other.first())
            ? ComparisonLevel.PART
            : WordComparison.compare(name.first(), other.first(), /* person= */ true);
    return given != null
        && !given.isNoise()
        && !name.last().equals(other.last())
        && (DistinctWords.isGivenName(name.first()) || DistinctWords.isGivenName(other.first()))
        && !DistinctWords.isGivenName(name.last())
        && !DistinctWords.isGivenName(other.last())
        && (showsItsOrder(name) || showsItsOrder(other));
  }

  /** Nearly any man's name is a family name somewhere, as Thomas and Ahmed are. */
  private static boolean showsItsOrder(ValueWords name) {
    return "family".equals(FAMILY_NAMES.get(name.last()))
        || (DistinctWords.isWomansName(name.first()) && !FAMILY_NAMES.containsKey(name.first()));
  }
}
