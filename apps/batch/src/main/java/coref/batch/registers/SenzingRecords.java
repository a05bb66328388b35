package coref.batch.registers;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.model.features.ParsedName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a record in Senzing's JSON. Its attributes come in groups, such as the parts of one name. A
 * group is an object in a list, or the attributes that have the same label before or after them.
 */
final class SenzingRecords {
  private static final Map<String, String> COLUMNS =
      Party.columnsByName(
          """
          birth_date DATE_OF_BIRTH
          birth_place PLACE_OF_BIRTH
          gender GENDER
          nationality NATIONALITY CITIZENSHIP
          city ADDR_CITY
          region ADDR_STATE
          postcode ADDR_POSTAL_CODE
          country ADDR_COUNTRY REGISTRATION_COUNTRY
          phone PHONE_NUMBER
          email EMAIL_ADDRESS
          website WEBSITE_ADDRESS
          org EMPLOYER EMPLOYER_NAME GROUP_ASSOCIATION_ORG_NAME
          incorporation_date REGISTRATION_DATE
          passport PASSPORT_NUMBER
          national_id NATIONAL_ID_NUMBER
          ssn SSN_NUMBER
          driving_licence DRIVERS_LICENSE_NUMBER
          tax_id TAX_ID_NUMBER
          lei LEI_NUMBER
          duns DUNS_NUMBER
          npi NPI_NUMBER
          other_id OTHER_ID_NUMBER TRUSTED_ID_NUMBER ACCOUNT_NUMBER
          """);

  /** A number is unique only for its issuer and its type. These attributes name them. */
  private record Scope(String country, String state, String type) {}

  private static final Map<String, Scope> SCOPES =
      Map.of(
          "PASSPORT_NUMBER", new Scope("PASSPORT_COUNTRY", "", ""),
          "NATIONAL_ID_NUMBER", new Scope("NATIONAL_ID_COUNTRY", "", "NATIONAL_ID_TYPE"),
          "DRIVERS_LICENSE_NUMBER",
              new Scope("DRIVERS_LICENSE_COUNTRY", "DRIVERS_LICENSE_STATE", ""),
          "TAX_ID_NUMBER", new Scope("TAX_ID_COUNTRY", "", "TAX_ID_TYPE"),
          "OTHER_ID_NUMBER", new Scope("OTHER_ID_COUNTRY", "", "OTHER_ID_TYPE"),
          "TRUSTED_ID_NUMBER", new Scope("", "", "TRUSTED_ID_TYPE"),
          "ACCOUNT_NUMBER", new Scope("", "", "ACCOUNT_DOMAIN"));

  private static final Scope UNSCOPED = new Scope("", "", "");

  /** No company has any of these. */
  private static final List<String> OF_PERSONS =
      List.of(
          "NAME_FIRST",
          "NAME_LAST",
          "DATE_OF_BIRTH",
          "PLACE_OF_BIRTH",
          "GENDER",
          "PASSPORT_NUMBER",
          "SSN_NUMBER",
          "DRIVERS_LICENSE_NUMBER",
          "EMPLOYER",
          "EMPLOYER_NAME");

  private static final Pattern LABELLED =
      Pattern.compile(
          "(?:([^_]+)_)??(RECORD_TYPE|NAME_(?:TYPE|FULL|ORG|FIRST|MIDDLE|LAST|SUFFIX)|ADDR_(?:FULL|LINE[1-6])|"
              + "REL_(?:ANCHOR|POINTER)_(?:DOMAIN|KEY|ROLE|FROM_DATE|THRU_DATE)|"
              + String.join("|", COLUMNS.keySet())
              + SCOPES.values().stream()
                  .flatMap(it -> Stream.of(it.country, it.state, it.type))
                  .filter(attribute -> !attribute.isEmpty())
                  .collect(joining("|", "|", ""))
              + ")(?:_([^_]+))?");

  private static final List<String> NAME_PARTS =
      List.of("NAME_FIRST", "NAME_MIDDLE", "NAME_LAST", "NAME_SUFFIX");
  private static final List<String> ADDRESS_LINES =
      IntStream.rangeClosed(1, 6).mapToObj(line -> "ADDR_LINE" + line).toList();

  private final List<Map<String, String>> groups = new ArrayList<>();

  private SenzingRecords() {}

  static Party read(JsonNode record) {
    String id = idOf(record);
    if (id.isEmpty()) {
      throw new BadInputException("this has no RECORD_ID; give each record one, or check --format");
    }
    return of(record).toParty(id);
  }

  /** Empty if it has none. */
  static String idOf(JsonNode record) {
    String id = field(record, "RECORD_ID");
    String source = field(record, "DATA_SOURCE");
    return (source.isEmpty() || id.isBlank() ? id : source + ":" + id).strip();
  }

  static SenzingRecords of(JsonNode record) {
    SenzingRecords attributes = new SenzingRecords();
    attributes.addGroups(record);
    return attributes;
  }

  List<Map<String, String>> groups() {
    return groups;
  }

  /** Empty if nothing tells. */
  String type() {
    return first("RECORD_TYPE").orElseGet(this::impliedType);
  }

  private static String field(JsonNode record, String name) {
    return record.properties().stream()
        .filter(field -> field.getKey().equalsIgnoreCase(name))
        .map(field -> field.getValue().asText(""))
        .findFirst()
        .orElse("");
  }

  private void addGroups(JsonNode node) {
    Map<String, Map<String, String>> byLabel = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      Matcher key = LABELLED.matcher(field.getKey().toUpperCase(Locale.ROOT));
      String text = field.getValue().asText("");
      if (!text.isBlank() && key.matches()) {
        String label = Objects.toString(key.group(1), Objects.toString(key.group(3), ""));
        byLabel
            .computeIfAbsent(label, it -> new HashMap<>(Map.of("NAME_TYPE", it)))
            .put(key.group(2), text);
      }
    }
    groups.addAll(byLabel.values());
    node.valueStream().filter(JsonNode::isContainerNode).forEach(this::addGroups);
  }

  private Party toParty(String id) {
    String type = type();
    Party party = new Party().add("id", id).add("type", type);
    groups.sort(Comparator.comparing(group -> !group.get("NAME_TYPE").equalsIgnoreCase("PRIMARY")));
    for (Map<String, String> group : groups) {
      party.add(
          type.equalsIgnoreCase("person") ? "org" : "name", group.getOrDefault("NAME_ORG", ""));
      party.add("name", whole(group, "NAME_FULL", NAME_PARTS));
      party.add("address", whole(group, "ADDR_FULL", ADDRESS_LINES));
      COLUMNS.forEach((name, column) -> add(group, name, column, party));
    }
    return party;
  }

  /** Empty if nothing tells. Senzing's specification has NAME_FULL for a record of unknown type. */
  private String impliedType() {
    boolean personal = OF_PERSONS.stream().anyMatch(it -> first(it).isPresent());
    if (!personal && first("NATIONALITY").or(() -> first("CITIZENSHIP")).isPresent()) {
      // Sanctions lists give companies a nationality too.
      if (first("NAME_FULL").map(name -> ParsedName.ofCompany(name).qualifier()).isPresent()) {
        return "company";
      }
      personal = true;
    }
    if (first("NAME_ORG").isEmpty()) {
      return personal ? "person" : "";
    }
    // Beside a person's own name, NAME_ORG is the employer.
    boolean hasOwnName =
        Stream.of("NAME_FULL", "NAME_FIRST", "NAME_LAST").anyMatch(it -> first(it).isPresent());
    return personal && hasOwnName ? "person" : "company";
  }

  private static void add(Map<String, String> group, String attribute, String column, Party party) {
    if (group.containsKey(attribute)) {
      Scope scope = SCOPES.getOrDefault(attribute, UNSCOPED);
      String issuer =
          Stream.of(scope.country, scope.state)
              .filter(group::containsKey)
              .map(it -> group.get(it).strip())
              .collect(joining("-"));
      party.addNumber(column, group.get(attribute), issuer, group.getOrDefault(scope.type, ""));
    }
  }

  private Optional<String> first(String attribute) {
    return groups.stream().map(group -> group.get(attribute)).filter(Objects::nonNull).findFirst();
  }

  private static String whole(Map<String, String> group, String full, List<String> parts) {
    return group.containsKey(full)
        ? group.get(full)
        : Party.joined(parts.stream().map(part -> group.getOrDefault(part, "")));
  }
}
