package coref.server.gateway.decisions;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.inference.schema.EntityIds;
import coref.model.Decision;
import coref.store.export.DecisionJson;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * What the body of a request decides: on two mentions, or on whole entities.
 *
 * @param apart the mentions that a "different" on an entity sets apart, distinct and in order
 * @param seen by entity, the epoch at which the caller saw it, if that is given
 */
public record DecisionRequest(Decision decision, List<String> apart, Map<String, Long> seen) {
  /** One worker regroups them together. */
  private static final int MAX_APART = 10_000;

  private static final List<String> ON_ENTITIES = List.of("entities", "entity", "apart");

  public static DecisionRequest parse(JsonNode json) {
    if (ON_ENTITIES.stream().noneMatch(json::hasNonNull)) {
      return new DecisionRequest(DecisionJson.parsePair(json), List.of(), Map.of());
    }
    boolean same = Decision.Kind.of(json.path("kind").textValue()) == Decision.Kind.SAME;
    boolean merges = same && json.hasNonNull("entities");
    for (String field :
        merges
            ? List.of("mentions", "entity", "apart")
            : List.of("mentions", same ? "apart" : "entities")) {
      if (json.hasNonNull(field)) {
        throw new BadInputException(
            ("\"%s\" does not fit the rest. Give two \"mentions\"; or \"same\" with two \"entities\""
                    + " or one \"entity\"; or \"different\" with an \"entity\" and the mentions to set \"apart\"")
                .formatted(field));
      }
    }
    JsonNode epoch = json.path("epoch");
    if (!epoch.isIntegralNumber() || !epoch.canConvertToLong() || epoch.asLong() < 1) {
      throw new BadInputException(
          "\"epoch\" is not a number from 1 on; give that of the answer in which you saw the entities");
    }
    if (merges) {
      return merge(json, epoch.asLong());
    }
    return same ? whole(json, epoch.asLong()) : different(json, epoch.asLong());
  }

  private static DecisionRequest whole(JsonNode json, long epoch) {
    return new DecisionRequest(
        Decision.keepingWhole(entity(json.path("entity")), epoch), List.of(), Map.of());
  }

  private static DecisionRequest merge(JsonNode json, long epoch) {
    JsonNode ids = json.path("entities");
    if (!ids.isArray() || ids.size() != 2 || entity(ids.get(0)).equals(entity(ids.get(1)))) {
      throw new BadInputException("\"entities\" is not a list of two different ids; give two");
    }
    return new DecisionRequest(
        new Decision(Decision.Kind.SAME, entity(ids.get(0)), entity(ids.get(1)), epoch),
        List.of(),
        seen(json.get("seen"), ids, epoch));
  }

  private static Map<String, Long> seen(JsonNode epochs, JsonNode ids, long latest) {
    if (epochs == null) {
      return Map.of();
    }
    if (!epochs.isArray()
        || epochs.size() != 2
        || !epochs
            .valueStream()
            .allMatch(it -> it.isIntegralNumber() && it.canConvertToLong() && it.asLong() >= 1)) {
      throw new BadInputException("\"seen\" is not a list of two epochs; give one for each entity");
    }
    return Map.of(
        entity(ids.get(0)), Math.min(latest, epochs.get(0).asLong()),
        entity(ids.get(1)), Math.min(latest, epochs.get(1).asLong()));
  }

  private static DecisionRequest different(JsonNode json, long epoch) {
    JsonNode ids = json.path("apart");
    if (!ids.isArray()
        || ids.isEmpty()
        || ids.size() > MAX_APART
        || !ids.valueStream().allMatch(DecisionRequest::isUnicode)) {
      throw new BadInputException(
          "\"apart\" is not a list of 1 to %d ids of mentions, in quotes".formatted(MAX_APART));
    }
    List<String> apart = ids.valueStream().map(JsonNode::textValue).distinct().sorted().toList();
    return new DecisionRequest(
        Decision.settingApart(entity(json.path("entity")), apart, epoch), apart, Map.of());
  }

  /** An id that is not would be looked up, and stored, as another. */
  private static boolean isUnicode(JsonNode id) {
    return id.isTextual() && StandardCharsets.UTF_8.newEncoder().canEncode(id.textValue());
  }

  private static String entity(JsonNode id) {
    long entity = EntityIds.parse(id.asText());
    if (entity == EntityIds.NONE) {
      throw new BadInputException(
          "An entity's id is missing or malformed; expected one such as \"e3f09a1c44\"");
    }
    return EntityIds.format(entity);
  }
}
