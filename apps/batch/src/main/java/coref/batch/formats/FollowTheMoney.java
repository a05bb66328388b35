package coref.batch.formats;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.formats.PartyTable.Party;
import coref.model.mentions.BadInputException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads an entity of FollowTheMoney, as Aleph and OpenSanctions export it. */
final class FollowTheMoney {
  /** A LegalEntity may be either, so it keeps its word, whose meaning the user can change. */
  private static final Map<String, String> TYPES =
      Map.of(
          "Person",
          "person",
          "Company",
          "company",
          "Organization",
          "company",
          "PublicBody",
          "company",
          "LegalEntity",
          "LegalEntity");

  private static final List<String> NAME_PARTS =
      List.of("firstName", "secondName", "middleName", "fatherName", "lastName", "nameSuffix");

  private static final Map<String, String> COLUMNS =
      PartyTable.columnsByName(
          """
          name name alias previousName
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
          """);

  private FollowTheMoney() {}

  static Optional<Party> read(JsonNode entity) {
    if (!entity.hasNonNull("schema")) {
      throw new BadInputException(
          "this has no \"schema\", so it is no entity of FollowTheMoney; check --format");
    }
    String type = TYPES.get(entity.get("schema").asText());
    if (type == null) {
      return Optional.empty();
    }
    JsonNode properties = entity.path("properties");
    Party party = new Party().add("id", entity.path("id").asText("")).add("type", type);
    List<String> names = values(properties, "name").toList();
    if (names.contains(entity.path("caption").asText())) {
      party.add("name", entity.path("caption").asText());
    } else if (names.isEmpty()) {
      party.add(
          "name",
          PartyTable.joined(NAME_PARTS.stream().flatMap(it -> values(properties, it).limit(1))));
    }
    COLUMNS.forEach(
        (name, column) -> values(properties, name).forEach(it -> party.add(column, it)));
    return Optional.of(party);
  }

  private static Stream<String> values(JsonNode properties, String name) {
    JsonNode values = properties.path(name);
    return (values.isArray() ? values.valueStream() : Stream.of(values))
        .map(value -> value.asText(""))
        .filter(text -> !text.isBlank());
  }
}
