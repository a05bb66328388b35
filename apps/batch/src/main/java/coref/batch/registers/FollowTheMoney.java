package coref.batch.registers;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import java.lang.Character.UnicodeScript;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads an entity of FollowTheMoney, as Aleph and OpenSanctions export it. */
final class FollowTheMoney {
  /** Any other schema keeps its word, whose meaning the user can change, as of a LegalEntity. */
  private static final Map<String, String> TYPES =
      Map.of(
          "Person",
          "person",
          "Company",
          "company",
          "Organization",
          "company",
          "PublicBody",
          "company");

  /** These numbers are issued by the jurisdiction of a company. */
  private static final Set<String> OF_JURISDICTION =
      Set.of("registrationNumber", "taxNumber", "idNumber");

  private static final List<String> NAME_PARTS =
      List.of("firstName", "secondName", "middleName", "fatherName", "lastName", "nameSuffix");

  private static final Map<String, String> COLUMNS =
      Party.columnsByName(
          """
          name name alias previousName
          weak_alias weakAlias abbreviation
          birth_date birthDate
          birth_place birthPlace
          gender gender
          nationality nationality citizenship
          address address
          country country mainCountry jurisdiction
          phone phone
          email email
          website website
          occupation position
          incorporation_date incorporationDate
          passport passportNumber
          national_id idNumber
          ssn socialSecurityNumber
          tax_id taxNumber
          inn innCode
          vat vatCode
          registration_number registrationNumber
          ogrn ogrnCode
          lei leiCode
          duns dunsCode
          npi npiCode
          okpo okpoCode
          cik cikCode
          uscc uscCode
          imo imoNumber
          uei uniqueEntityId
          perm_id permId
          swift_bic swiftBic
          wikidata_id wikidataId
          """);

  private FollowTheMoney() {}

  /** A line of a delta file has the entity inside {"op": ..., "entity": ...}. */
  static boolean isDelta(JsonNode line) {
    return line.has("op") && line.path("entity").isObject();
  }

  static String typeOf(JsonNode entity) {
    String schema = entity.path("schema").asText("");
    return TYPES.getOrDefault(schema, schema);
  }

  static Party read(JsonNode line) {
    if (!isDelta(line)) {
      return readEntity(line);
    }
    JsonNode entity = line.get("entity");
    return switch (line.get("op").asText().toUpperCase(Locale.ROOT)) {
      case "ADD", "MOD" -> readEntity(entity);
      case "DEL" -> Party.deletionOf(entity.path("id").asText(""));
      default -> throw new BadInputException("a delta's \"op\" has to be ADD, MOD or DEL");
    };
  }

  private static Party readEntity(JsonNode entity) {
    String schema = entity.path("schema").asText("");
    if (schema.isBlank()) {
      throw new BadInputException(
          "this has no \"schema\", so it is no entity of FollowTheMoney; check --format");
    }
    JsonNode properties = entity.path("properties");
    Party party = new Party().add("id", entity.path("id").asText("")).add("type", typeOf(entity));
    List<String> names = values(properties, "name").toList();
    if (names.contains(entity.path("caption").asText())) {
      party.add("name", entity.path("caption").asText());
    } else if (names.isEmpty()) {
      namesFromParts(properties).forEach(name -> party.add("name", name));
    }
    String jurisdiction = schema.equals("Person") ? "" : jurisdictionOf(properties);
    COLUMNS.forEach(
        (name, column) -> {
          String issuer = OF_JURISDICTION.contains(name) ? jurisdiction : "";
          values(properties, name).forEach(it -> party.addNumber(column, it, issuer, ""));
        });
    nested(properties, "addressEntity").forEach(it -> addAddress(it.path("properties"), party));
    nested(properties, "identification").forEach(it -> addDocument(it, party));
    return party;
  }

  /** Many publishers give a company only a country. Empty if there is none, or several. */
  private static String jurisdictionOf(JsonNode properties) {
    return Stream.of("jurisdiction", "mainCountry", "country")
        .filter(name -> values(properties, name).findAny().isPresent())
        .findFirst()
        .map(name -> only(properties, name))
        .orElse("");
  }

  /** One name for each script in which both a first and a last name are given, or else just one. */
  private static List<String> namesFromParts(JsonNode properties) {
    List<String> names =
        values(properties, "firstName")
            .map(FollowTheMoney::scriptOf)
            .distinct()
            .filter(script -> values(properties, "lastName").anyMatch(it -> scriptOf(it) == script))
            .map(script -> nameOf(properties, part -> scriptOf(part) == script))
            .toList();
    return names.isEmpty() ? List.of(nameOf(properties, part -> true)) : names;
  }

  private static String nameOf(JsonNode properties, Predicate<String> fits) {
    return Party.joined(
        NAME_PARTS.stream().flatMap(it -> values(properties, it).filter(fits).limit(1)));
  }

  private static UnicodeScript scriptOf(String text) {
    return UnicodeScript.of(text.codePoints().filter(Character::isLetter).findFirst().orElse(' '));
  }

  private static void addAddress(JsonNode address, Party party) {
    List<String> whole = values(address, "full").toList();
    if (whole.isEmpty()) {
      party.add(
          "address",
          Party.joined(Stream.of("street", "street2").flatMap(it -> values(address, it).limit(1))));
    }
    whole.forEach(it -> party.add("address", it));
    values(address, "city").forEach(it -> party.add("city", it));
    values(address, "postalCode").forEach(it -> party.add("postcode", it));
    values(address, "country").forEach(it -> party.add("country", it));
  }

  /** A Passport, or any other Identification. */
  private static void addDocument(JsonNode document, Party party) {
    JsonNode properties = document.path("properties");
    String column =
        document.path("schema").asText().equals("Passport") ? "passport" : "national_id";
    Stream.of("number", "passportNumber")
        .flatMap(it -> values(properties, it))
        .forEach(number -> party.addNumber(column, number, only(properties, "country"), ""));
  }

  /** Empty unless the property has just one value. */
  private static String only(JsonNode properties, String name) {
    List<String> all = values(properties, name).distinct().toList();
    return all.size() == 1 ? all.get(0) : "";
  }

  /** The entities that the property holds whole. An id of one says nothing here. */
  private static Stream<JsonNode> nested(JsonNode properties, String name) {
    return properties.path(name).valueStream().filter(JsonNode::isObject);
  }

  static Stream<String> values(JsonNode properties, String name) {
    JsonNode values = properties.path(name);
    return (values.isArray() ? values.valueStream() : Stream.of(values))
        .map(value -> value.asText(""))
        .filter(text -> !text.isBlank());
  }
}
