package coref.server.gateway.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.common.BadInputException;
import coref.server.gateway.http.ApiJson;
import coref.store.backup.BackupTarget;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The fields of a small request's body. A field that is null counts as left out. */
record BodyFields(ObjectNode json) {
  static final int MAX_BYTES = 4096;

  /** A mistyped field is refused, since it may have been meant to restrict something. */
  static BodyFields parse(byte[] body, String... known) {
    ObjectNode json = ApiJson.parseObject(body);
    if (!json.propertyStream().map(Map.Entry::getKey).allMatch(List.of(known)::contains)) {
      throw new BadInputException(
          "the body has an unknown field; expected only " + String.join(", ", known));
    }
    return new BodyFields(json);
  }

  String target(String field) {
    if (!json.path(field).isTextual()) {
      throw new BadInputException(
          "\"%s\" is not a string; give a folder's absolute path, or s3://BUCKET/PREFIX"
              .formatted(field));
    }
    return BackupTarget.normalize(json.path(field).textValue());
  }

  OptionalLong number(String field) {
    JsonNode value = json.path(field);
    if (json.hasNonNull(field) && (!value.isInt() || value.intValue() < 0)) {
      throw new BadInputException(
          "\"%s\" is not a whole number from 0 to %d".formatted(field, Integer.MAX_VALUE));
    }
    return json.hasNonNull(field) ? OptionalLong.of(value.intValue()) : OptionalLong.empty();
  }

  boolean flag(String field) {
    if (json.hasNonNull(field) && !json.path(field).isBoolean()) {
      throw new BadInputException("\"%s\" is not true or false".formatted(field));
    }
    return json.path(field).booleanValue();
  }

  Optional<String> choice(String field, String... allowed) {
    if (json.hasNonNull(field) && !List.of(allowed).contains(json.path(field).asText())) {
      throw new BadInputException(
          "\"%s\" is %s; expected %s"
              .formatted(field, json.path(field), String.join(" or ", allowed)));
    }
    return Optional.ofNullable(json.path(field).textValue());
  }

  /** In milliseconds since 1970. */
  OptionalLong time(String field) {
    try {
      return json.hasNonNull(field)
          ? OptionalLong.of(
              OffsetDateTime.parse(json.path(field).asText().replace(' ', 'T'))
                  .toInstant()
                  .toEpochMilli())
          : OptionalLong.empty();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new BadInputException(
          "\"%s\" is %s; expected a time with its zone, such as 2027-01-08T18:00:00Z or 2027-01-08T19:00+01:00"
              .formatted(field, json.path(field)));
    }
  }
}
