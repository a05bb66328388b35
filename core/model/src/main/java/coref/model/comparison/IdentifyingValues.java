package coref.model.comparison;

import coref.model.features.IdentifierParser;
import coref.model.text.IdentifierScope;
import java.util.Locale;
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
          "last|first|digit|ending|partial|mask|hidden|redact|withheld|unknown|missing|pending|applied"
              + "|none|null|^not[a-z]{3}|temp|dummy|test|fake|sample|default|placeholder"
              + "|invalid|provis|prelim|interim|vorlaufig|unconfirm|unverif|tobe[a-z]{4}"
              + "|^(?:unk|tmp|tb[acd]|prov)(?:no|nr)?\\d+[a-z]?$|\\d@?(?:unk|tmp|tb[acd]|prov)$"
              + "|^(?:l|ssn|tin)4\\d{4}$");

  /** Up to three letters are a series, as in SC004821, unless they are a usual label or a mask. */
  private static final String SHORT_LABEL =
      "n[aor]?|n[bru][mor]|id|pid|ref|acc?t?|reg|crn|ssn?|sin|[enpt]in|tax|vat|dni|nhs|dl|n+|x+|z{2,}";

  /** A German court with its register, as in Kiel HRB 4821, is a series too. */
  private static final String LABEL = "(?:[a-z]{4,}(?<!hr[ab])|" + SHORT_LABEL + ")";

  /**
   * The end of a code, with or without its check letter. Whole codes are longer: NI004821 is a
   * company in Northern Ireland, and AFZPK7190K a taxpayer in India.
   */
  private static final Pattern LABELLED_END = Pattern.compile("(?:ni|" + LABEL + ")\\d{1,4}[a-z]?");

  /** A short number with a label before or after it, or both, as in "ultimos 4 digitos 4821". */
  private static final Pattern LABELLED_DIGITS =
      Pattern.compile(
          "%1$s(?:\\d[a-z]++)?0*\\d{1,4}(?:[a-z]{2,}\\d?)?|\\d{1,4}%1$s\\d?".formatted(LABEL));

  /**
   * Whole codes that look like a word with a number after it. A bank's code has a country in its
   * middle, and the fourth letter of an Indian taxpayer's is the kind of its holder.
   */
  private static final Pattern WORD_LIKE_CODE =
      Pattern.compile(
          "[a-z]{4}(?i:%s)[a-z\\d]{2}(?:[a-z\\d]{3})?|[a-z]{3}[abcfghjlpt][a-z]\\d{4}[a-z]"
              .formatted(String.join("|", Locale.getISOCountries())));

  /** Digits in place of the hidden beginning, end or middle of a number. */
  private static final Pattern FILLED =
      Pattern.compile("(\\d)\\1{4,}\\d{4}|\\d{1,5}(?:0{4,}|9{4,})|\\d{4,6}(?:0{6,}|9{6,})\\d{4}");

  /** As 0000, 121212 and 111223333 do. */
  private static final Pattern REPEATING =
      Pattern.compile("(\\d)\\1*|(\\d{2,3})\\2{2,}|(?:(\\d)\\3++){3,9}");

  /** Unknown days are filed as 1 January. The others are day 0 of Unix in America, and fillers. */
  private static final Pattern DEFAULT_DATE =
      Pattern.compile("\\d{4}0101|19691231|1[19]111111|19990909|(?:9999|2[09]99)\\d{4}");

  private IdentifyingValues() {}

  /** Whether a date, as yyyy, yyyymm or yyyymmdd, names a day that is no usual default. */
  public static boolean isBirthDate(String date) {
    return date.length() == "yyyymmdd".length() && !DEFAULT_DATE.matcher(date).matches();
  }

  /** Whether a {@linkplain IdentifierParser code} is neither masked nor a placeholder. */
  public static boolean isIdentifier(String scoped) {
    String code = IdentifierScope.strip(scoped);
    if (IdentifierParser.isMasked(code)
        || LAST_DIGITS.matcher(code).matches()
        || DISCLAIMER.matcher(scoped).find()
        || ((LABELLED_END.matcher(code).matches() || LABELLED_DIGITS.matcher(code).matches())
            && !WORD_LIKE_CODE.matcher(code).matches())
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
}
