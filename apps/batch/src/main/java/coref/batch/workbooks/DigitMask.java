package coref.batch.workbooks;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cell's format that makes a code of a whole number, as "SC"000000 and 00000\-0000 do. */
final class DigitMask {
  private static final int MAX_FORMAT_LENGTH = 255;
  private static final Pattern TOKEN =
      Pattern.compile("(?s)\"[^\"]*+\"|[\\\\_*].|\\[[^]]*+]|General|.");
  private static final Pattern CONDITION = Pattern.compile("\\[([<=>]+)(\\d{1,18})]");

  /** These make it a format of amounts, fractions, times or text. */
  private static final Pattern NO_CODE = Pattern.compile("(?i)[.,%/?@:ehms]");

  /** The tokens of each of the format's sections. */
  private final List<List<String>> sections = new ArrayList<>();

  DigitMask(String format) {
    sections.add(new ArrayList<>());
    for (Matcher token = TOKEN.matcher(format.length() > MAX_FORMAT_LENGTH ? "" : format);
        token.find(); ) {
      if (token.group().equals(";")) {
        sections.add(new ArrayList<>());
      } else {
        sections
            .get(sections.size() - 1)
            .add(token.group().equals("General") ? "#" : token.group());
      }
    }
  }

  /**
   * The number with its leading zeros. The format's literals are kept only if they have a letter.
   */
  String apply(long number) {
    String digits = Long.toString(number);
    List<String> tokens =
        sections.stream().filter(it -> appliesTo(it, number)).findFirst().orElse(List.of());
    List<String> places = tokens.stream().filter(DigitMask::isPlace).toList();
    if (places.isEmpty() || tokens.stream().anyMatch(NO_CODE.asMatchPredicate())) {
      return digits;
    }
    int width = places.contains("0") ? places.size() - places.indexOf("0") : 0;
    digits = "0".repeat(Math.max(0, width - digits.length())) + digits;
    StringBuilder shown = new StringBuilder();
    int written = 0;
    int end = digits.length() - places.size();
    for (String token : tokens) {
      if (!isPlace(token)) {
        shown.append(literal(token));
      } else if (++end > 0) {
        shown.append(digits, written, end);
        written = end;
      }
    }
    return shown.chars().anyMatch(Character::isLetter) ? shown.toString() : digits;
  }

  private static boolean appliesTo(List<String> section, long number) {
    return section.stream()
        .map(CONDITION::matcher)
        .filter(Matcher::matches)
        .allMatch(
            condition -> {
              int order = Long.signum(number - Long.parseLong(condition.group(2)));
              return condition.group(1).indexOf("<=>".charAt(order + 1)) >= 0;
            });
  }

  private static boolean isPlace(String token) {
    return token.equals("0") || token.equals("#");
  }

  private static String literal(String token) {
    return switch (token.charAt(0)) {
      case '"' -> token.replace("\"", "");
      case '\\' -> token.substring(1);
      case '_', '*', '[' -> "";
      default -> token;
    };
  }
}
