package coref.model.features;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds a date of birth or an identifier that a context states, in the set phrases of English
 * notices. As mere words they could only speak for a match, and never against one.
 */
final class Statements {
  private static final List<String> BIRTH_CUES =
      List.of("born", "Born", "date of birth", "Date of birth", "DOB");
  private static final Pattern DATE =
      Pattern.compile("(?: on| in|:)? ((?:\\w+[ ,./-]{1,2}){0,2}?\\d{4}(?:-\\d\\d){0,2})");

  private static final List<String> IDENTIFIER_CUES =
      List.of("number", "Number", "registered as", "company no", "Company No");

  /** Bounded, or a long run of digits would be divided between the two halves in every way. */
  private static final Pattern CODE =
      Pattern.compile("[.:]? ((?=[A-Z]{0,3}\\d)[A-Z\\d]{2,20}[ -]?\\d{3,20}[A-Z]?)(?!\\w)");

  /** How many characters before an identifier may tell whose it is. */
  private static final int NEARBY = 1000;

  private static final List<String> OTHER_NUMBERS =
      List.of("phone", "fax", "case", "claim", "reference", "account");

  private static final Pattern OF_A_COMPANY =
      Pattern.compile(
          "(?i)(company|registration|registered) n\\w+\\W*$|(director|secretary|officer|shares) (of|in) ");

  private Statements() {}

  /** As {@link Dates#digits}, or null. */
  static String birthDate(String text) {
    String date = after(BIRTH_CUES, DATE, text);
    return date == null ? null : Dates.digits(date);
  }

  /**
   * As written; null if there is none, or it may be that of another company that the text names.
   */
  static String identifier(String text, boolean person) {
    String code = after(IDENTIFIER_CUES, CODE, text);
    if (code == null || code.length() < 6) {
      return null;
    }
    int at = text.indexOf(code);
    String before = text.substring(Math.max(0, at - NEARBY), at);
    boolean another =
        person
            ? Name.companiesIn(before) > 0 || OF_A_COMPANY.matcher(before).find()
            : Name.companiesIn(before) > 1;
    return another ? null : code;
  }

  /** Looks for the cue first, which is much faster than trying a pattern at every place. */
  private static String after(List<String> cues, Pattern pattern, String text) {
    for (String cue : cues) {
      int at = text.indexOf(cue);
      if (at >= 0 && beginsPhrase(text, at)) {
        Matcher matcher = pattern.matcher(text).region(at + cue.length(), text.length());
        if (matcher.lookingAt()) {
          return matcher.group(1);
        }
      }
    }
    return null;
  }

  /** Neither "stubborn" nor "telephone number". */
  private static boolean beginsPhrase(String text, int at) {
    return at == 0
        || (" (,.;".indexOf(text.charAt(at - 1)) >= 0
            && OTHER_NUMBERS.stream()
                .noneMatch(
                    word ->
                        text.regionMatches(true, at - 1 - word.length(), word, 0, word.length())));
  }
}
