package coref.model.corrections;

import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Recognizes a table's row as version 0.2.0 stored it. That version left merged cells empty,
 * ignored cells' formats, kept escapes, and dropped a column's leading underscore. See
 * journal/bugs/upgrades/same-table-conflicts-after-an-upgrade.md.
 */
public final class EarlierReading {
  /** Admission has no quarantine, so the work on any mention has to be small. */
  private static final int MAX_KEYS_SEARCHED = 200;

  private static final int MAX_KEY_LENGTH = 200;

  private static final Pattern PADDING =
      Pattern.compile("_x00[01]\\p{XDigit}_|_x005F|[\\p{Cc}\\h\"\\uFEFF]");
  private static final Pattern PADDING_OF_KEY = Pattern.compile("x_?000_?[ad]|_");
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern YEAR_OR_MONTH = Pattern.compile("\\d{4}(-\\d\\d)?");
  private static final Pattern INFINITE_DATE = Pattern.compile("[+-]\\d{7}-\\d\\d-\\d\\d");
  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

  private EarlierReading() {}

  /** Whether the two bodies of one id and revision differ in nothing else. */
  public static boolean explains(Mention stored, Mention row) {
    return stored.type() == row.type()
        && explains(stored.name(), row.name())
        && explains(stored.doc(), row.doc())
        && explains(stored.context(), row.context())
        && explains(stored.attrs(), row.attrs())
        && explains(stored.extra(), row.extra());
  }

  private static boolean explains(Map<String, String> stored, Map<String, String> row) {
    List<Map.Entry<String, String>> renamed =
        row.entrySet().stream()
            .filter(
                cell ->
                    !stored.containsKey(cell.getKey()) && cell.getKey().length() <= MAX_KEY_LENGTH)
            .limit(MAX_KEYS_SEARCHED)
            .toList();
    return stored.entrySet().stream()
        .allMatch(
            old ->
                explains(old.getValue(), row.get(old.getKey()))
                    || renamed.stream()
                        .anyMatch(
                            cell ->
                                isSameColumn(old.getKey(), cell.getKey())
                                    && explains(old.getValue(), cell.getValue())));
  }

  private static boolean explains(String stored, String cell) {
    if (stored == null || stored.equals(cell)) {
      return true;
    }
    String old = PADDING.matcher(stored).replaceAll("");
    if (cell == null) {
      return old.isEmpty() || INFINITE_DATE.matcher(old).matches();
    }
    String now = PADDING.matcher(cell).replaceAll("");
    return (old.equals(now) && cell.length() < stored.length())
        || (DATE.matcher(old).lookingAt()
            && YEAR_OR_MONTH.matcher(now).matches()
            && old.startsWith(now))
        || (NUMBER.matcher(old).matches() && digitsOf(old).equals(digitsOf(now)));
  }

  private static boolean isSameColumn(String storedKey, String key) {
    return (MentionAttributes.isMarkedPrivate(key) && key.endsWith(storedKey))
        || (storedKey.length() <= MAX_KEY_LENGTH
            && PADDING_OF_KEY.matcher(storedKey).replaceAll("").equals(key.replace("_", "")));
  }

  private static String digitsOf(String code) {
    return code.replaceAll("\\D", "").replaceFirst("^0+", "");
  }
}
