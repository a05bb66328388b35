package coref.server.gateway.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the entities that an answer shows, for the audit trail. They are taken from the answer,
 * since a request may give a retired id, or a mention's.
 */
final class AnsweredEntities {
  private static final ObjectReader JSON =
      new ObjectMapper(MentionJson.factoryForAnswers()).readerFor(JsonNode.class);

  private static final List<String> OF_CHANGES =
      List.of(
          "entities/*/id",
          "entities/*/now",
          "entities/*/candidates/*",
          "entities/*/gained_from/*/entity",
          "entities/*/lost_to/*/entity",
          "entities/*/successor/gained_from/*/entity",
          "entities/*/successor/lost_to/*/entity",
          "changes/*/entity",
          "changes/*/into/*/entity");

  /** By route, where its answers have entities' ids. A star stands for each item or field. */
  private static final Map<String, List<String>> PLACES =
      Map.ofEntries(
          Map.entry("/v1/changes", OF_CHANGES),
          Map.entry("/v1/watchlists/{name}/changes", OF_CHANGES),
          Map.entry("/v1/decisions", List.of("decisions/*/entities/*")),
          Map.entry("/v1/decisions/{id}", List.of("entities/*")),
          Map.entry("/v1/quarantine", List.of("mentions/*/entity")),
          Map.entry("/v1/mentions/{id}/history", List.of("history/*/entity")),
          Map.entry("/v1/search", List.of("entities/*/id")),
          Map.entry("/v1/reconcile", List.of("*/result/*/id")),
          Map.entry("/v1/matches", List.of("matches/*/entity/id")),
          Map.entry("/v1/entities/{id}", List.of("id")),
          Map.entry("/v1/entities/{id}/profile", List.of("id")),
          Map.entry(
              "/v1/entities/{id}/links", List.of("id", "shared_with/id", "links/*/entity/id")),
          Map.entry("/v1/entities/{id}/network", List.of("entities/*/id", "skipped/*")),
          Map.entry("/v1/entities/{id}/owners", List.of("entities/*/id", "skipped/*")),
          Map.entry("/v1/paths", List.of("entities/*/id", "skipped/*")),
          Map.entry("/v1/suggestions", List.of("suggestions/*/entities/*/id")),
          Map.entry("/v1/questions", List.of("questions/*/entities/*")),
          Map.entry("/v1/documents/{id}", List.of("mentions/*/entity")),
          Map.entry("/v1/relations/holders", List.of("mentions/*/entity")),
          Map.entry("/v1/mentions", List.of("entities/*")),
          Map.entry("/v1/mentions/{id}", List.of("entity")),
          Map.entry("/v1/mentions/{id}/explanation", List.of("entity", "alternatives/*/entity")));

  private AnsweredEntities() {}

  static boolean areShownBy(String route) {
    return PLACES.containsKey(route);
  }

  /** The body is one JSON value, or one on each line. */
  static List<String> in(String route, byte[] body) {
    Set<String> ids = new LinkedHashSet<>();
    try (MappingIterator<JsonNode> answers = JSON.readValues(body)) {
      answers.forEachRemaining(
          answer -> {
            PLACES.get(route).forEach(place -> ids.addAll(at(place, answer)));
            ids.addAll(at("candidates/*/id", answer)); // Of any ambiguous id.
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return List.copyOf(ids);
  }

  private static List<String> at(String place, JsonNode answer) {
    Stream<JsonNode> found = Stream.of(answer);
    for (String step : place.split("/", -1)) {
      found =
          step.equals("*")
              ? found.flatMap(JsonNode::valueStream)
              : found.map(node -> node.path(step));
    }
    return found.filter(JsonNode::isTextual).map(JsonNode::textValue).toList();
  }
}
