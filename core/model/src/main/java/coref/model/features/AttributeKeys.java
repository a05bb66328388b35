package coref.model.features;

import coref.model.mentions.Mention;
import coref.model.text.WordList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What an attribute's key means. Mentions are stored and returned with their keys as they were
 * sent, so whatever compares two keys has to compare their {@linkplain #identity identities}.
 */
public final class AttributeKeys {
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]+");

  /** Each synonym as it is listed and without its underscores, as "DateOfBirth" has none. */
  private static final Map<String, String> WELL_KNOWN = new HashMap<>();

  static {
    WordList.synonyms("attribute-keys.txt")
        .forEach(
            (synonym, key) -> {
              WELL_KNOWN.put(synonym, key);
              WELL_KNOWN.put(synonym.replace("_", ""), key);
            });
  }

  /** From a usual key of identifiers, without its underscores, to whom it identifies. */
  private static final Map<String, String> IDENTIFYING = new HashMap<>();

  private static final List<String> WORDS_FOR_NUMBER = List.of("no", "nr", "num", "number", "code");
  private static final Pattern WORD_FOR_NUMBER =
      Pattern.compile("(" + String.join("|", WORDS_FOR_NUMBER) + ")$");

  static {
    WordList.labelled("identifier-keys.txt")
        .forEach((key, whom) -> IDENTIFYING.put(key.replace("_", ""), whom));
  }

  private static final Set<String> ANY_IDENTIFIER =
      Stream.concat(Stream.of(ReadingRules.IDENTIFIER), IDENTIFYING.keySet().stream())
          .flatMap(
              stem -> Stream.concat(Stream.of(stem), WORDS_FOR_NUMBER.stream().map(stem::concat)))
          .filter(
              key ->
                  identifies(computeIdentity(key), true) || identifies(computeIdentity(key), false))
          .collect(Collectors.toUnmodifiableSet());

  /** A longer number is no column's, but a year, as in {@code tax_2019}. */
  private static final int MAX_COLUMN_DIGITS = 2;

  private AttributeKeys() {}

  /**
   * Whether the key is {@code identifier}, or a usual name for the identifiers of this type of
   * mention, such as {@code ssn}. The fit finds the others by their values.
   */
  public static boolean namesIdentifier(String key, boolean person) {
    return identifies(identity(key), person);
  }

  private static boolean identifies(String identity, boolean person) {
    String stem = WORD_FOR_NUMBER.matcher(identity).replaceFirst("");
    String whom = IDENTIFYING.getOrDefault(identity, IDENTIFYING.getOrDefault(stem, ""));
    return identity.equals(ReadingRules.IDENTIFIER)
        || (!WELL_KNOWN.containsKey(identity)
            && (whom.equals("both") || whom.equals(person ? "person" : "company")));
  }

  /**
   * The same for either type, and for a numbered column such as {@code passport_2}. The key has to
   * be an {@link #identity}.
   */
  public static boolean namesAnyIdentifier(String key) {
    int end = key.length();
    while (end > 0
        && key.length() - end < MAX_COLUMN_DIGITS
        && Character.isDigit(key.charAt(end - 1))) {
      end--;
    }
    return ANY_IDENTIFIER.contains(key.substring(0, end));
  }

  /** False if the key says that it holds something else, such as a phone number or a date. */
  public static boolean mayIdentify(String key) {
    String canonical = canonical(key);
    return canonical.equals(ReadingRules.IDENTIFIER)
        || (!WELL_KNOWN.containsKey(canonical)
            && Stream.of(canonical.split("_"))
                .noneMatch(word -> "neither".equals(IDENTIFYING.get(word))));
  }

  /** From each spelling of a well-known key, in lower case, to that key. For other clients. */
  public static Map<String, String> wellKnown() {
    return new TreeMap<>(WELL_KNOWN);
  }

  /** Whether it is some spelling of a well-known key. */
  public static boolean isWellKnown(String key) {
    return WELL_KNOWN.containsKey(canonical(key));
  }

  /** "Birth Date", "DOB" and "dateOfBirth" all give birth_date; "Share-Class" gives share_class. */
  public static String canonical(String key) {
    String known = WELL_KNOWN.get(key);
    if (known != null) {
      return known;
    }
    String snakeCase = snakeCase(key);
    return snakeCase.isEmpty()
        ? key
        : WELL_KNOWN.getOrDefault(snakeCase.replace("_", ""), snakeCase);
  }

  /** Equal for keys that mean the same: "ShareClass" and "share_class" both give shareclass. */
  public static String identity(String key) {
    return AttributeKey.of(key).identity();
  }

  static String computeIdentity(String key) {
    String canonical = canonical(key);
    if (WELL_KNOWN.containsKey(canonical)
        || canonical.indexOf('_') < 0
        || snakeCase(key).isEmpty()) {
      return canonical;
    }
    return canonical.replace("_", "");
  }

  /** The key's words in lower case, joined by underscores. Empty if it has no letter or digit. */
  public static String snakeCase(String key) {
    if (isSnakeCase(key)) {
      return key;
    }
    String words = PUNCTUATION.matcher(key.toLowerCase(Locale.ROOT)).replaceAll(" ");
    return words.strip().replace(' ', '_');
  }

  /**
   * At most so many of the mentions' keys, as {@linkplain #identity identities}, the commonest
   * first.
   */
  public static List<String> commonest(Stream<Mention> mentions, int most) {
    Object2IntOpenHashMap<String> counts = new Object2IntOpenHashMap<>();
    mentions.forEach(
        mention ->
            MentionAttributes.of(mention).forEach((key, value) -> counts.addTo(identity(key), 1)));
    return counts.keySet().stream()
        .sorted(
            Comparator.<String>comparingInt(key -> -counts.getInt(key)).thenComparing(key -> key))
        .limit(most)
        .toList();
  }

  /** Nearly all keys are, and this runs for every attribute of every mention. */
  private static boolean isSnakeCase(String key) {
    char previous = '_';
    for (int i = 0; i < key.length(); i++) {
      char c = key.charAt(i);
      if (c == '_' ? previous == '_' : (c < 'a' || c > 'z') && (c < '0' || c > '9')) {
        return false;
      }
      previous = c;
    }
    return previous != '_';
  }
}
