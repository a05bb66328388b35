package coref.model.features;

import coref.model.text.IdentifierScope;
import coref.model.text.WordNormalizer;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads an identifier as a <i>code</i>: its letters and digits in lower case, without leading
 * zeros, and with one {@link #MASK} for each run of hidden characters.
 *
 * <p>The code of a mention may begin with a capital letter for its <i>kind</i>, which tells a tax
 * number from a passport number. The corpus's main kind has none. A code may end with its {@link
 * IdentifierScope}.
 */
public final class IdentifierParser {
  /** Stands for one or more hidden characters. */
  public static final char MASK = '?';

  /** The main kind, and one for each capital letter. */
  public static final int MAX_KINDS = 27;

  /** A mask that shows fewer digits tells nothing. */
  private static final int MIN_VISIBLE_DIGITS = 3;

  private static final int MAX_LENGTH = 200;

  private static final Pattern HIDDEN =
      Pattern.compile(
          "[*•●＊]+|[#?×_]{2,}|(?<![A-Za-z])[Xx]{2,}(?:[ .-][Xx]+)+|(?<![A-Za-z])[Xx]{3,}+"
              + "|[Xx]{3,}+(?=[ -]?\\d)|\\.{3,}|…+|(?i:^(?:[a-z]+ )?end(?:ing|s) (?:in |with )?)");
  private static final Pattern WHOLE_FLOAT = Pattern.compile("(\\d+(?=[.,]00?$)|\\d{4,})[.,]0+");
  private static final Pattern SCIENTIFIC =
      Pattern.compile("\\d(?:[.,]\\d+[Ee]\\+?|[Ee]\\+)\\d{1,2}");

  /** What a program writes for a missing number: -1, -999, or a spreadsheet's #DIV/0!. */
  private static final Pattern MISSING = Pattern.compile("-(?:1|9+)|#DIV/0!");

  private IdentifierParser() {}

  /**
   * The code of one identifier. Null if the text is none: words without a digit, a usual
   * placeholder, or a number that a spreadsheet has rounded.
   */
  public static String code(String text) {
    String code = codeOrWord(text);
    return code != null && WordNormalizer.hasDigit(IdentifierScope.strip(code)) ? code : null;
  }

  /** The same for a source whose identifiers need no digit, such as banks' codes. */
  public static String codeOrWord(String text) {
    String code = withScope(text);
    boolean doubted = code != null && text.indexOf('?') >= 0 && !isMasked(code);
    return doubted ? IdentifierScope.asUnconfirmed(code) : code;
  }

  private static String withScope(String text) {
    String number = IdentifierScope.writtenNumber(text);
    if (number.length() == text.length() || !WordNormalizer.hasDigit(number)) {
      // In "CVR [12345678]" the brackets hold the number, and in "N/A [DK]" there is none.
      return withoutScope(WordNormalizer.hasDigit(text) ? text : number);
    }
    String code = withoutScope(number);
    return code == null ? null : code + IdentifierScope.encode(text);
  }

  private static String withoutScope(String text) {
    if (text.length() < 8 && MISSING.matcher(text).matches()) {
      return null;
    }
    String code = isPlain(text) ? WordNormalizer.joined(text) : readDecorated(text);
    if (code == null || isPlaceholder(code)) {
      return null;
    }
    code = withoutLeadingZeros(code);
    return code.isEmpty() ? null : code;
  }

  /** Whether it has nothing that could be a mask or a part of a float, as nearly all have not. */
  private static boolean isPlain(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean twoCrosses = (c | ' ') == 'x' && i > 0 && text.charAt(i - 1) == c;
      if (c > 'z' || (c > ' ' && c < '0' && c != '-') || twoCrosses) {
        return false;
      }
    }
    return !text.contains("__")
        && !text.contains("??")
        && !text.regionMatches(true, 0, "end", 0, 3)
        && !text.regionMatches(true, text.indexOf(' ') + 1, "end", 0, 3);
  }

  private static String readDecorated(String written) {
    String text = AttributeLimit.cut(written.strip(), MAX_LENGTH);
    Matcher whole = WHOLE_FLOAT.matcher(text);
    if (whole.matches()) {
      return whole.group(1);
    }
    if (SCIENTIFIC.matcher(text).matches()) {
      BigDecimal number = new BigDecimal(text.replace(',', '.'));
      boolean exact = number.scale() >= 0 && number.stripTrailingZeros().scale() <= 0;
      return exact ? number.toBigInteger().toString() : null;
    }
    String[] visible = HIDDEN.split(text, -1);
    StringBuilder code = new StringBuilder(WordNormalizer.joined(visible[0]));
    for (int i = 1; i < visible.length; i++) {
      if (code.isEmpty() || code.charAt(code.length() - 1) != MASK) {
        code.append(MASK);
      }
      code.append(WordNormalizer.joined(visible[i]));
    }
    long digits = code.chars().filter(c -> WordNormalizer.isDigit((char) c)).count();
    return visible.length == 1 || digits >= MIN_VISIBLE_DIGITS ? code.toString() : null;
  }

  /**
   * 99999999 or 123456789. The fit finds other placeholders, but in a corpus of billions only those
   * that a hundred thousand entities have.
   */
  private static boolean isPlaceholder(String code) {
    return code.length() >= 8 && isTrivial(code);
  }

  private static boolean isTrivial(String code) {
    return "1234567890".startsWith(code) || code.regionMatches(0, code, 1, code.length() - 1);
  }

  static String withoutLeadingZeros(String code) {
    int start = 0;
    while (start < code.length() && code.charAt(start) == '0') {
      start++;
    }
    return code.substring(start);
  }

  public static boolean isMasked(String code) {
    return code.indexOf(MASK) >= 0;
  }

  /** A code's digits and masks, without the letters of a label or a register's prefix. */
  public static String number(String scoped) {
    String code = IdentifierScope.strip(scoped);
    if (WordNormalizer.isDigits(code)) {
      return withoutLeadingZeros(code);
    }
    StringBuilder number = new StringBuilder(code.length());
    for (int i = 0; i < code.length(); i++) {
      char c = code.charAt(i);
      if (c <= MASK && (c != '0' || !number.isEmpty())) {
        number.append(c);
      }
    }
    return number.toString();
  }

  static String withKind(int kind, String code) {
    return kind == 0 ? code : (char) ('A' + kind - 1) + code;
  }

  /** 0 for the main kind. */
  public static int kind(String code) {
    char first = code.charAt(0);
    return first >= 'A' && first <= 'Z' ? first - 'A' + 1 : 0;
  }

  public static String withoutKind(String code) {
    return kind(code) == 0 ? code : code.substring(1);
  }
}
