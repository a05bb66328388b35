package coref.batch.profile;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.model.dates.DateLayout;
import coref.model.features.AttributeKeys;
import coref.model.features.Features;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the model makes of the sampled values of one attribute. */
final class ColumnProfile {
  private static final Pattern NUMBER_OR_WORD = Pattern.compile("\\d+|\\p{L}{3,}");
  private static final int LAYOUTS_SHOWN = 3;

  /** Dates need the whole sample to show their layout. Of other values, so many are read. */
  private static final int VALUES_READ = 100;

  private final String key;
  private final List<String> values = new ArrayList<>();
  private Mention.Type type = Mention.Type.COMPANY;

  ColumnProfile(String key) {
    this.key = key;
  }

  String key() {
    return key;
  }

  void add(Mention.Type of, String value) {
    if (!value.isBlank()) {
      values.add(value);
      type = of == Mention.Type.PERSON ? of : type;
    }
  }

  boolean isEmpty() {
    return values.isEmpty();
  }

  String role() {
    if (AttributeKeys.namesIdentifier(key, type == Mention.Type.PERSON)) {
      return "identifier";
    }
    return AttributeKeys.isWellKnown(key) ? AttributeKeys.canonical(key) : "other evidence";
  }

  String findings(int rows) {
    if (values.isEmpty()) {
      return "empty";
    }
    List<String> findings = new ArrayList<>(List.of(share(values.size(), rows) + " filled"));
    if (type == Mention.Type.PERSON && role().equals("birth_date")) {
      List<String> dates =
          values.stream()
              .flatMap(list -> Stream.of(list.split(";", -1)))
              .map(String::strip)
              .toList();
      DateLayout layout = DateLayout.infer(dates);
      addLayouts(dates, layout, findings);
      addUnreadable(dates, date -> layout.digits(date) != null, findings);
    } else {
      int step = (values.size() + VALUES_READ - 1) / VALUES_READ;
      List<String> some = new ArrayList<>();
      for (int i = 0; i < values.size(); i += step) {
        some.add(values.get(i));
      }
      Map<String, Boolean> known = new HashMap<>();
      addUnreadable(some, value -> known.computeIfAbsent(value, this::isEvidence), findings);
    }
    return String.join("; ", findings);
  }

  private boolean isEvidence(String value) {
    Features read = Features.of(new Mention("", null, type, "x", Map.of(key, value), null));
    return !read.fields().isEmpty()
        || read.identifier() != null
        || read.gender() != null
        || !read.otherNames().isEmpty();
  }

  private static void addUnreadable(
      List<String> values, Predicate<String> isRead, List<String> findings) {
    List<String> unread = values.stream().filter(isRead.negate()).toList();
    if (!unread.isEmpty()) {
      findings.add(
          "%s cannot be read, such as \"%s\""
              .formatted(share(unread.size(), values.size()), InputProfile.shown(unread.get(0))));
    }
  }

  private static void addLayouts(List<String> dates, DateLayout layout, List<String> findings) {
    Map<String, Long> counts =
        dates.stream()
            .map(date -> patternOf(date, layout.paddedDigits(date)))
            .filter(Objects::nonNull)
            .collect(groupingBy(pattern -> pattern, TreeMap::new, counting()));
    Set<String> phrases = new LinkedHashSet<>();
    counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(LAYOUTS_SHOWN)
        .forEach(pattern -> phrases.add(InputProfile.shown(pattern.getKey())));
    phrases.addAll(layout.peculiarities());
    if (!phrases.isEmpty()) {
      findings.add("read as " + String.join(", ", phrases));
    }
  }

  /**
   * The text with each part named by what it was read as: "dd/mm/yyyy". Null if it was not read, or
   * two of its parts are equal.
   */
  private static String patternOf(String text, String digits) {
    if (digits == null) {
      return null;
    }
    String year = digits.substring(0, 4);
    String month = digits.length() > 4 ? digits.substring(4, 6) : "";
    String day = digits.length() > 6 ? digits.substring(6) : "";
    if (!month.isEmpty() && (month.equals(day) || year.endsWith(month))) {
      return null;
    }
    Map<String, String> names = new TreeMap<>(Map.of(year.substring(2), "yy"));
    if (!day.isEmpty()) {
      names.put(digits.substring(2), "yymmdd");
      names.put(day + month + year.substring(2), "ddmmyy");
      names.put(month + day + year.substring(2), "mmddyy");
      names.put(day + month + year, "ddmmyyyy");
      names.put(month + day + year, "mmddyyyy");
    }
    names.put(month, "mm");
    names.put(day, "dd");
    names.put(digits, "yyyymmdd".substring(0, digits.length()));
    names.put(year, "yyyy");
    String pattern =
        NUMBER_OR_WORD
            .matcher(text)
            .replaceAll(
                part -> {
                  String word = part.group().length() == 1 ? "0" + part.group() : part.group();
                  return names.getOrDefault(word, Character.isDigit(word.charAt(0)) ? "#" : "Word");
                });
    return pattern.matches("-?#(\\.#)?") ? "a count of days or seconds" : pattern;
  }

  private static String share(int part, int whole) {
    long percent = Math.round(100.0 * part / whole);
    return (part == whole ? "100" : percent == 0 ? "<1" : Math.min(99, percent)) + "%";
  }
}
