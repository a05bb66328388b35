package coref.model.dates;

import coref.model.mentions.JsonValues;
import coref.model.mentions.Mention;
import java.time.YearMonth;
import java.util.regex.Pattern;

/** Reads a mention's optional {@code date}, which is that of its filing and no evidence. */
public final class FilingDate {
  private static final int MAX_LENGTH = 64;

  /** Day and month in either order, as 03/04/2019. With dots the day always comes first. */
  private static final Pattern AMBIGUOUS =
      Pattern.compile("0?([1-9]|1[0-2])[/ -](?!0?\\1\\D)0?([1-9]|1[0-2])[/ -]\\d{4}.*");

  private FilingDate() {}

  /**
   * As yyyy-mm-dd, or only as much of that as is certain. Null if the mention has no date with a
   * year of four digits.
   */
  public static String of(Mention mention) {
    return ofJson(mention.dateJson());
  }

  /** The same for a {@link Mention#dateJson}. */
  public static String ofJson(String json) {
    if (json == null || json.length() > MAX_LENGTH) {
      return null;
    }
    String text = JsonValues.text(json).strip();
    String digits = DateParser.digits(text);
    if (digits == null || !text.contains(digits.substring(0, 4))) {
      return null;
    }
    int month = digits.length() < 6 ? 0 : Integer.parseInt(digits.substring(4, 6));
    if (month < 1 || month > 12 || AMBIGUOUS.matcher(text).matches()) {
      return digits.substring(0, 4);
    }
    YearMonth whole = YearMonth.of(Integer.parseInt(digits.substring(0, 4)), month);
    int day = digits.length() < 8 ? 0 : Integer.parseInt(digits.substring(6, 8));
    return whole.isValidDay(day) ? whole.atDay(day).toString() : whole.toString();
  }
}
