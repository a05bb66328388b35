package coref.model.text;

import com.ibm.icu.util.ULocale;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The issuer and the type within which a number is unique. They are written after it, as in
 * "12345678 [DK]", "D1234567 [US-CA]" or "12345678 [DK/CVR]". Either may be left out.
 *
 * <p>A code has them at its end: {@code d1234567@us_ca|licence}.
 */
public final class IdentifierScope {
  private static final char ISSUER = '@';
  private static final char TYPE = '|';
  private static final String BETWEEN_PARTS = "_";
  private static final int MAX_LENGTH = 80;

  private IdentifierScope() {}

  /**
   * From ISO's codes and the English names of a country to its two letters. Loaded on first use.
   */
  private static final class Countries {
    static final Map<String, String> CODES = new HashMap<>(Map.of("uk", "gb"));

    static {
      for (String code : ULocale.getISOCountries()) {
        ULocale country = new ULocale("", code);
        Stream.of(country.getISO3Country(), country.getDisplayCountry(ULocale.ENGLISH))
            .forEach(name -> CODES.put(WordNormalizer.joined(name), WordNormalizer.joined(code)));
      }
    }
  }

  /** A written value without the brackets at its end. */
  public static String writtenNumber(String text) {
    int open = text.endsWith("]") ? text.lastIndexOf('[') : -1;
    return open > 0 && text.length() - open <= MAX_LENGTH
        ? text.substring(0, open).stripTrailing()
        : text;
  }

  /** The end of the code of a written value that has brackets at its end. */
  public static String encode(String text) {
    String[] written = text.substring(text.lastIndexOf('[') + 1).split("/", 2);
    String issuer = issuer(written[0]);
    String type = written.length == 1 ? "" : WordNormalizer.joined(written[1]);
    return type.isEmpty()
        ? (issuer.isEmpty() ? "" : ISSUER + issuer)
        : ISSUER + issuer + TYPE + type;
  }

  /** A country's own name may have a hyphen, as Guinea-Bissau has. */
  private static String issuer(String written) {
    String country = Countries.CODES.get(WordNormalizer.joined(written));
    return country != null
        ? country
        : Stream.of(written.split("-", -1))
            .map(WordNormalizer::joined)
            .filter(part -> !part.isEmpty())
            .map(part -> Countries.CODES.getOrDefault(part, part))
            .collect(Collectors.joining(BETWEEN_PARTS));
  }

  /** A code without its issuer and type. */
  public static String strip(String code) {
    int end = code.indexOf(ISSUER);
    return end < 0 ? code : code.substring(0, end);
  }

  /** The code with a type that says that its writer doubts it. It agrees with the bare number. */
  public static String asUnconfirmed(String code) {
    String untyped = hasType(code) ? code.substring(0, code.indexOf(TYPE)) : code;
    return (untyped.indexOf(ISSUER) < 0 ? untyped + ISSUER : untyped) + TYPE + "unconfirmed";
  }

  /** The issuer of a value with brackets at its end, last, after those that hold it: us, us_ca. */
  public static List<String> nestedIssuers(String text) {
    String scope = encode(text);
    List<String> parts = scope.isEmpty() ? List.of() : issuerParts(scope);
    return IntStream.rangeClosed(1, parts.size())
        .mapToObj(count -> String.join(BETWEEN_PARTS, parts.subList(0, count)))
        .toList();
  }

  public static boolean hasType(String code) {
    return code.indexOf(TYPE) >= 0;
  }

  /** Whether both codes name a type, and not the same. */
  public static boolean differInType(String one, String other) {
    return hasType(one)
        && hasType(other)
        && !one.substring(one.indexOf(TYPE)).equals(other.substring(other.indexOf(TYPE)));
  }

  /** Whether both codes name an issuer or a type, and not the same. "US" may stand for "US-CA". */
  public static boolean differ(String one, String other) {
    if (one.indexOf(ISSUER) < 0 || other.indexOf(ISSUER) < 0) {
      return false;
    }
    List<String> mine = issuerParts(one);
    List<String> theirs = issuerParts(other);
    return differInType(one, other) || !(mine.containsAll(theirs) || theirs.containsAll(mine));
  }

  private static List<String> issuerParts(String code) {
    String issuer =
        code.substring(
            code.indexOf(ISSUER) + 1, hasType(code) ? code.indexOf(TYPE) : code.length());
    return issuer.isEmpty() ? List.of() : List.of(issuer.split(BETWEEN_PARTS));
  }
}
