package coref.model.features;

import coref.model.dates.DateParser;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Puts a well-known attribute together again if it came in parts. An object is spread into keys
 * such as {@code dob_year} or {@code birth_date_$date}, which would be only other evidence.
 */
final class AttributeParts {
  private static final String BIRTH_DATE = "birth_date";
  private static final List<String> DATE_PARTS = List.of("year", "month", "day");

  /** The entries of an object that hold its whole value. MongoDB exports long numbers so. */
  private static final Set<String> WRAPPERS = Set.of("value", "numberlong");

  /** The same, for one key only. */
  private static final Map<String, Set<String>> WRAPPERS_BY_KEY =
      Map.of(
          BIRTH_DATE,
          Set.of("date", "year"),
          "phone",
          Set.of("number"),
          "identifier",
          Set.of("number", "id"),
          "org",
          Set.of("name"));

  private static final Pattern SHORT_YEAR = Pattern.compile("^\\d\\d(?=-)");

  /** The list [1971, 4, 9] as text. */
  private static final Pattern DATE_AS_LIST = Pattern.compile("\\d{4}(; \\d\\d?){1,2}");

  /**
   * @param whole the well-known key of which {@code key} is a part, or null
   */
  record Part(String key, String whole, String name) {
    static Part of(String key) {
      if (key.length() > MAX_KEY_LENGTH) {
        return new Part(key, null, null);
      }
      String words = AttributeKeys.snakeCase(key);
      int last = words.lastIndexOf('_');
      boolean isPart =
          last > 0
              && !AttributeKeys.isWellKnown(key)
              && AttributeKeys.isWellKnown(words.substring(0, last));
      return new Part(key, isPart ? words.substring(0, last) : null, words.substring(last + 1));
    }
  }

  private static final int MAX_KEY_LENGTH = 64;

  private AttributeParts() {}

  /** Returns the same map if nothing in it is in parts. */
  @SuppressWarnings("ReferenceEquality") // Copies on the first change.
  static Map<String, String> joined(Map<String, String> attrs) {
    Map<String, String> joined = attrs;
    for (Map.Entry<String, String> attr : attrs.entrySet()) {
      AttributeKey key = AttributeKey.of(attr.getKey());
      Part part = key.part;
      if (isDateAsList(key, attr.getValue())) {
        joined = joined == attrs ? new TreeMap<>(attrs) : joined;
        joined.put(attr.getKey(), attr.getValue().replace("; ", "-"));
      } else if (holdsValue(part) && isFree(joined, part.whole)) {
        joined = joined == attrs ? new TreeMap<>(attrs) : joined;
        joined.put(
            part.whole,
            part.name.equals("year") ? takeDate(joined, part.whole) : joined.remove(part.key));
      }
    }
    return joined;
  }

  /** False if {@link #joined} leaves the attribute as it is, whatever the others are. */
  static boolean isInParts(AttributeKey key, String value) {
    return isDateAsList(key, value) || holdsValue(key.part);
  }

  private static boolean isDateAsList(AttributeKey key, String value) {
    return key.kind == AttributeKey.Kind.BIRTH_DATE
        && value.startsWith(";", 4)
        && DATE_AS_LIST.matcher(value).matches();
  }

  private static boolean holdsValue(Part part) {
    return part.whole != null
        && (WRAPPERS.contains(part.name)
            || WRAPPERS_BY_KEY
                .getOrDefault(AttributeKeys.identity(part.whole), Set.of())
                .contains(part.name));
  }

  /** A fax leaves room for a telephone, but one birth date leaves none for another. */
  private static boolean isFree(Map<String, String> attrs, String key) {
    String identity = AttributeKeys.identity(key);
    return AttributeKey.of(key).isContact()
        ? !attrs.containsKey(key)
        : attrs.keySet().stream().map(AttributeKeys::identity).noneMatch(identity::equals);
  }

  private static String takeDate(Map<String, String> attrs, String whole) {
    Map<String, String> keys = new TreeMap<>();
    attrs.keySet().stream()
        .map(key -> AttributeKey.of(key).part)
        .filter(part -> whole.equals(part.whole))
        .forEach(part -> keys.put(part.name, part.key));
    StringJoiner date = new StringJoiner("-");
    DATE_PARTS.stream()
        .takeWhile(keys::containsKey)
        .forEach(name -> date.add(attrs.remove(keys.get(name))));
    // A year of two digits in front would pass for the day.
    return SHORT_YEAR
        .matcher(date.toString())
        .replaceFirst(year -> DateParser.withCentury(year.group()));
  }
}
