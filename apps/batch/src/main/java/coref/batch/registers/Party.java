package coref.batch.registers;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One record's values, by column. Its first name is the mention's, and the others are aliases. */
public final class Party {
  public static final List<String> COLUMNS =
      List.of(
          ("id type name alias weak_alias birth_date birth_place gender nationality address city region postcode"
                  + " country phone email website org occupation incorporation_date passport national_id ssn"
                  + " driving_licence tax_id inn vat registration_number ogrn okpo lei duns npi cik uscc imo uei"
                  + " perm_id swift_bic wikidata_id other_id relations")
              .split(" ", -1));

  /** These separate a number's scope from the number, and the items of a list. */
  private static final Pattern RESERVED = Pattern.compile("[;\\[\\]/]");

  private final Map<String, Set<String>> values = new HashMap<>();
  private boolean deletion;

  /** Reads lines that each have a column, and then the other program's names for it. */
  static Map<String, String> columnsByName(String lines) {
    Map<String, String> columns = new LinkedHashMap<>();
    lines
        .lines()
        .map(line -> List.of(line.split(" ", -1)))
        .forEach(words -> words.stream().skip(1).forEach(name -> columns.put(name, words.get(0))));
    return columns;
  }

  /** Those of the parts that are not blank, with spaces between them. */
  static String joined(Stream<String> parts) {
    return parts.map(String::strip).filter(part -> !part.isEmpty()).collect(joining(" "));
  }

  /** Says that the record with this id is gone. */
  static Party deletionOf(String id) {
    Party party = new Party().add("id", id);
    party.deletion = true;
    return party;
  }

  public boolean isDeletion() {
    return deletion;
  }

  /** A blank or repeated value is left out. */
  Party add(String column, String value) {
    String text = value.strip();
    Set<String> name = values.getOrDefault("name", Set.of());
    String key = column.equals("name") && !name.isEmpty() ? "alias" : column;
    if (!text.isEmpty() && !(key.equals("alias") && name.contains(text))) {
      values.computeIfAbsent(key, absent -> new LinkedHashSet<>()).add(text);
    }
    return this;
  }

  /**
   * A number that is unique only for its issuer and its kind, either of which may be blank. It
   * replaces the bare number, which would agree with that of any issuer.
   */
  Party addNumber(String column, String number, String issuer, String kind) {
    String scope =
        RESERVED.matcher(issuer).replaceAll("").strip()
            + (kind.isBlank() ? "" : "/" + RESERVED.matcher(kind).replaceAll("").strip());
    if (scope.isEmpty() || number.isBlank()) {
      return add(column, number);
    }
    for (String item : number.split(";", -1)) {
      if (!item.isBlank()) {
        add(column, item.strip() + " [" + scope + "]");
        values.get(column).remove(item.strip());
      }
    }
    return this;
  }

  /** Empty if the column has no value. */
  public String first(String column) {
    return values.getOrDefault(column, Set.of()).stream().findFirst().orElse("");
  }

  public List<String> cells() {
    return COLUMNS.stream()
        .map(it -> String.join("; ", values.getOrDefault(it, Set.of())))
        .toList();
  }
}
