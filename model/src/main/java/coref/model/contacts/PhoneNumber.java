package coref.model.contacts;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A phone number. Two are the same if the {@code digits} of one end those of the other.
 *
 * @param written without its label and its extension
 * @param digits without a trunk prefix, and with "+" in front if they begin with a country's code
 */
public record PhoneNumber(String written, String digits) {
  /** So many last digits do not depend on how the country and the area are written. */
  private static final int LOCAL_DIGITS = 7;

  private static final int MIN_DIGITS = 5;
  private static final int NATIONAL_DIGITS = 10;

  /** The 15 of E.164, after a prefix for calls abroad. */
  private static final int MAX_DIGITS = 18;

  /** Digits and the punctuation between them. A letter or a plus sign ends them. */
  private static final Pattern RUN =
      Pattern.compile("\\(?[+＋]?[ (]{0,2}\\p{Nd}[^\\p{L}+＋#:;|&\\n]{0,400}");

  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+");
  private static final Pattern GROUP = Pattern.compile("\\p{Nd}+");

  /** An extension, a spreadsheet's ".0", or a remark's digits, as in "(24h)", "9am" or a date. */
  private static final Pattern OTHER_DIGITS =
      Pattern.compile(
          "(?i)(?<=\\d)[ ,(-]{0,3}(?:x|ext\\p{L}{0,6}|#)[ .:]{0,3}\\d{1,6}(?![ -]?\\d)"
              + "|(?<=\\d) ?\\(\\d\\d?(?:[-/:]\\d\\d?)?(?: ?\\p{L}|\\)(?![ .-]?\\d))"
              + "|(?<= )\\d\\d?(?::\\d\\d|(?:-\\d\\d?)?[ap]m\\b)"
              + "|(?<=\\d{6})[.,]00?(?!\\.?\\d)"
              + "|(?<=\\p{L} )"
              + "(?:(?:19|20)\\d\\d-[01]\\d-[0-3]\\d|\\d\\d?[./]\\d\\d?[./](?:19|20)\\d\\d)(?!\\d)");

  private static final Pattern SCIENTIFIC = Pattern.compile("\\d[.,]\\d+[Ee]\\+?\\d\\d?");

  /** A country's code and a trunk prefix. In the first few countries a 0 belongs to the number. */
  private static final Pattern TRUNK_AFTER_COUNTRY =
      Pattern.compile(
          "^(?!39|22[59]|24[12]|378)"
              + "((?>[17]|2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|\\d{3}))0");

  /** The numbers in a text, in their order. */
  public static List<PhoneNumber> allIn(String text) {
    boolean plain =
        !text.endsWith(")") && text.chars().allMatch(c -> "0123456789 -+()".indexOf(c) >= 0);
    if (!plain && SCIENTIFIC.matcher(text).matches()) {
      BigDecimal number = new BigDecimal(text.replace(',', '.'));
      boolean rounded = number.scale() < 0;
      return rounded ? List.of() : allIn(number.toBigInteger().toString());
    }
    List<PhoneNumber> numbers = new ArrayList<>(1);
    Matcher run = RUN.matcher(plain ? text : OTHER_DIGITS.matcher(text).replaceAll(";"));
    while (run.find()) {
      split(run.group(), numbers);
    }
    if (numbers.size() > 1 && numbers.stream().anyMatch(PhoneNumber::isComplete)) {
      numbers.removeIf(number -> !number.isComplete());
    }
    return numbers;
  }

  /** What all the ways to write the number have in common. */
  public String localPart() {
    return digits.substring(Math.max(0, digits.length() - LOCAL_DIGITS));
  }

  /** The shorter numbers that are the same as this one. */
  public List<String> endings() {
    List<String> endings = new ArrayList<>();
    for (int from = 1; from <= digits.length() - LOCAL_DIGITS; from++) {
      endings.add(digits.substring(from));
    }
    return endings;
  }

  private boolean isComplete() {
    return digits.length() >= (digits.startsWith("+") ? NATIONAL_DIGITS : LOCAL_DIGITS);
  }

  /**
   * A comma or a slash ends a number that is complete, unlike that in "030/1234567". A space does
   * so only among more digits than one number can have.
   */
  private static void split(String run, List<PhoneNumber> numbers) {
    boolean several = digitsOf(run).length() > MAX_DIGITS;
    int start = 0;
    int end = 0;
    for (Matcher group = GROUP.matcher(run); group.find(); end = group.end()) {
      String gap = run.substring(end, group.start());
      boolean listed = gap.contains(",") || gap.contains("/");
      if (listed || (several && gap.contains(" "))) {
        PhoneNumber before = of(run.substring(start, end));
        if (listed ? before.isComplete() : digitsOf(before.written).length() >= NATIONAL_DIGITS) {
          numbers.add(before);
          start = group.start() - (gap.endsWith("(") ? 1 : 0);
        }
      }
    }
    String last = run.substring(start, end);
    if (digitsOf(last).length() >= MIN_DIGITS) {
      PhoneNumber number = of(last);
      if (!number.digits.isEmpty()) {
        numbers.add(number);
      }
    }
  }

  private static PhoneNumber of(String written) {
    return new PhoneNumber(written.strip(), normalized(written));
  }

  private static String normalized(String written) {
    String all = digitsOf(written.replace("(0)", ""));
    boolean fromAmerica = all.startsWith("011") && all.length() > 3 + NATIONAL_DIGITS;
    String digits = LEADING_ZEROS.matcher(fromAmerica ? all.substring(3) : all).replaceFirst("");
    boolean international =
        fromAmerica || all.startsWith("00") || written.contains("+") || written.contains("＋");
    if (international && digits.length() > LOCAL_DIGITS) {
      return "+" + TRUNK_AFTER_COUNTRY.matcher(digits).replaceFirst("$1");
    }
    // The trunk prefix of Russia and its neighbours is 8.
    return all.length() == NATIONAL_DIGITS + 1 && all.startsWith("8") ? all.substring(1) : digits;
  }

  private static String digitsOf(String text) {
    StringBuilder digits = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      if (Character.isDigit(text.charAt(i))) {
        digits.append(Character.digit(text.charAt(i), 10));
      }
    }
    return digits.toString();
  }
}
