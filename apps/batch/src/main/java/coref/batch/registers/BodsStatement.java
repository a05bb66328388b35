package coref.batch.registers;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.text.DateRange;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A statement of the Beneficial Ownership Data Standard. From version 0.4 on, it is one version of
 * a <i>record</i>, and relations name records. Before, they named statements.
 */
record BodsStatement(JsonNode json) {
  private static final List<String> NAME_PARTS =
      List.of("givenName", "patronymicName", "familyName");

  /** "person", "entity" or "relationship"; or empty if it is no statement. */
  String subject() {
    return switch (text(json, "statementType")) {
      case "personStatement" -> "person";
      case "entityStatement" -> "entity";
      case "ownershipOrControlStatement" -> "relationship";
      default -> text(json, "recordType");
    };
  }

  /** The id by which relations name it. */
  String id() {
    return Stream.of("recordId", "statementID", "statementId")
        .map(field -> text(json, field))
        .filter(id -> !id.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Empty if it has none. */
  String date() {
    return Objects.requireNonNullElse(DateRange.isoDate(text(json, "statementDate")), "");
  }

  boolean isClosed() {
    return text(json, "recordStatus").equals("closed");
  }

  JsonNode details() {
    return json.has("recordDetails") ? json.get("recordDetails") : json;
  }

  /** The id of a relationship's "subject" or "interestedParty". Empty if that is not disclosed. */
  String end(String field) {
    JsonNode end = details().path(field);
    return end.isObject()
        ? text(end, "describedByPersonStatement") + text(end, "describedByEntityStatement")
        : end.asText("").strip();
  }

  /** One whose name is withheld has a type that is neither "person" nor "company". */
  Party toParty() {
    JsonNode details = details();
    Party party = new Party().add("id", id()).add("name", text(details, "name"));
    details
        .path("names")
        .valueStream()
        .sorted(Comparator.comparing(name -> !text(name, "type").matches("legal|individual")))
        .forEach(name -> party.add("name", fullName(name)));
    details.path("alternateNames").forEach(name -> party.add("name", name.asText("")));
    boolean isPerson = subject().equals("person");
    party
        .add("type", party.first("name").isEmpty() ? "unnamed" : isPerson ? "person" : "company")
        .add("birth_date", text(details, "birthDate"))
        .add("birth_place", text(details.path("placeOfBirth"), "address"))
        .add("incorporation_date", text(details, "foundingDate"))
        .add("country", country(details.path("jurisdiction")))
        .add("country", country(details.path("incorporatedInJurisdiction")));
    details.path("nationalities").forEach(it -> party.add("nationality", country(it)));
    for (JsonNode address : details.path("addresses")) {
      party.add("address", text(address, "address")).add("postcode", text(address, "postCode"));
      party.add("country", country(address.path("country")));
    }
    details.path("identifiers").forEach(number -> addNumber(number, isPerson, party));
    return party;
  }

  private static String fullName(JsonNode name) {
    return text(name, "fullName").isEmpty()
        ? Party.joined(NAME_PARTS.stream().map(part -> text(name, part)))
        : text(name, "fullName");
  }

  /** A code may have a region after its country, as US-DE has. */
  private static String country(JsonNode place) {
    String code = place.isObject() ? text(place, "code") : place.asText("");
    return code.isEmpty() ? text(place, "name") : code.replaceFirst("^([A-Za-z]{2})-.*", "$1");
  }

  /** A scheme is a country and a register, as GB-COH, or a kind of document, as GBR-PASSPORT. */
  private static void addNumber(JsonNode number, boolean isPerson, Party party) {
    String id = text(number, "id");
    String scheme = text(number, "scheme").toUpperCase(Locale.ROOT);
    int dash = scheme.lastIndexOf('-');
    String issuer = scheme.substring(0, Math.max(0, dash));
    String kind = scheme.substring(dash + 1);
    switch (kind) {
      case "LEI" -> party.add("lei", id);
      case "PASSPORT" -> party.addNumber("passport", id, issuer, "");
      case "TAXID" -> party.addNumber("tax_id", id, issuer, "");
      case "IDCARD" -> party.addNumber("national_id", id, issuer, "");
      case "" -> party.addNumber("other_id", id, "", text(number, "schemeName"));
      default -> party.addNumber(isPerson ? "other_id" : "registration_number", id, issuer, kind);
    }
  }

  static String text(JsonNode object, String field) {
    return object.path(field).asText("").strip();
  }
}
