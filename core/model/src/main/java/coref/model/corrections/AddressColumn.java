package coref.model.corrections;

import coref.model.features.AttributeKeys;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The column that holds a row's main address, or the first line of it.
 *
 * @param key an {@link AttributeKeys#identity}
 * @param kind the word with which the key begins, such as "registered"; may be empty
 */
record AddressColumn(String key, String kind) {
  /** The later ones are more often shared with strangers. */
  private static final List<String> KINDS =
      List.of(
          "",
          "home",
          "residential",
          "registered",
          "reg",
          "business",
          "office",
          "postal",
          "mailing",
          "service");

  /** By itself, "office" is a kind. After another it is idle, as in "registeredoffice". */
  private static final String KIND = "(" + String.join("|", KINDS) + ")(\\Boffice)?";

  private static final Pattern KEY = Pattern.compile(KIND + "(address){1,2}(line)?1?");
  private static final Pattern PART_KEY =
      Pattern.compile(
          KIND
              + "(address){0,2}((line)?[2-9]|city|(post)?town|locality|suburb|post(al)?code|zip(code)?)");

  static AddressColumn mainOf(Stream<String> keys) {
    return keys.map(key -> KEY.matcher(AttributeKeys.identity(key)))
        .filter(Matcher::matches)
        .map(match -> new AddressColumn(match.group(), match.group(1)))
        .min(
            Comparator.<AddressColumn>comparingInt(column -> KINDS.indexOf(column.kind))
                .thenComparing(AddressColumn::key))
        .orElse(new AddressColumn("address", ""));
  }

  boolean isFirstLine() {
    return !key.endsWith("address");
  }

  /** Whether that column holds a further line of this address, its town or its postcode. */
  boolean hasPart(String column) {
    Matcher part = PART_KEY.matcher(AttributeKeys.identity(column));
    return part.matches() && (part.group(1).isEmpty() || part.group(1).equals(kind));
  }
}
