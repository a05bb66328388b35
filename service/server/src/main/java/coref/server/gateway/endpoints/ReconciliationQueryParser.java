package coref.server.gateway.endpoints;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.common.BadInputException;
import coref.model.features.AttributeKeys;
import coref.model.mentions.Mention;
import coref.query.SearchRequest;
import coref.query.screening.Reconciler;
import coref.query.screening.Reconciler.ReconciliationRow;
import coref.query.screening.Screener;
import coref.query.screening.Shortlist.Limit;
import coref.server.gateway.http.ProblemException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads a batch of queries of the Reconciliation Service API. */
final class ReconciliationQueryParser {
  static final int MAX_QUERIES = 50;

  private static final int MAX_VALUES = 1000;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private ReconciliationQueryParser() {}

  /** By the keys that the client gave them. The text may be null. */
  static Map<String, ReconciliationRow> parse(String text) {
    JsonNode batch;
    try {
      batch = JSON.readTree(text == null ? "" : text);
    } catch (JacksonException e) {
      throw notABatch();
    }
    if (!batch.isObject() || !batch.valueStream().allMatch(JsonNode::isObject)) {
      throw notABatch();
    }
    if (batch.size() > MAX_QUERIES) {
      throw new ProblemException(
          413, "The batch has %d queries; send %d at most.".formatted(batch.size(), MAX_QUERIES));
    }
    Map<String, ReconciliationRow> rows = new LinkedHashMap<>();
    batch.forEachEntry((key, query) -> rows.put(key, row(key, query)));
    return rows;
  }

  private static ReconciliationRow row(String queryKey, JsonNode query) {
    Map<String, Set<String>> values = new TreeMap<>();
    int count = 0;
    for (JsonNode property : query.path("properties")) {
      count += Math.max(1, property.path("v").size());
      if (count > MAX_VALUES) {
        throw new ProblemException(
            413, "A query's properties have over %d values; send fewer.".formatted(MAX_VALUES));
      }
      String key = AttributeKeys.identity(property.path("pid").asText());
      oneOrMore(property.path("v"))
          .map(value -> text(queryKey, value))
          .filter(value -> !value.isBlank())
          .forEach(value -> values.computeIfAbsent(key, k -> new LinkedHashSet<>()).add(value));
    }
    String name = query.path("query").asText("");
    if (name.isBlank()
        && !values.isEmpty()
        && values.entrySet().stream()
            .noneMatch(
                it ->
                    SearchRequest.canFindAlone(
                        Map.of(it.getKey(), String.join(";", it.getValue()))))) {
      // Nothing finds candidates for it. A refusal would cost the batch's other queries their
      // results.
      values.clear();
    }
    Map<String, List<String>> attrs = new TreeMap<>();
    values.forEach((key, distinct) -> attrs.put(key, List.copyOf(distinct)));
    int most = query.path("limit").asInt(Screener.DEFAULT_LIMIT.usual());
    Limit limit =
        query.hasNonNull("limit")
            ? Limit.of(Math.max(0, Math.min(most, Reconciler.MAX_CANDIDATES)))
            : Screener.DEFAULT_LIMIT;
    return new ReconciliationRow(types(query.path("type")), name, attrs, limit);
  }

  /** A value that is an entity counts by its name, since its id may be any other service's. */
  private static String text(String queryKey, JsonNode value) {
    if (!value.isObject()) {
      return value.asText("");
    }
    String name = value.path("name").asText("");
    if (name.isBlank() && value.hasNonNull("id")) {
      throw new BadInputException(
          ("The query \"%s\" has a value with an \"id\" but no \"name\". Values are compared as"
                  + " text: add the \"name\", or give the text itself as \"v\".")
              .formatted(queryKey));
    }
    return name;
  }

  /** A type that is not ours has no entities. */
  private static List<Mention.Type> types(JsonNode wanted) {
    List<String> ids =
        oneOrMore(wanted).map(id -> id.asText("")).filter(id -> !id.isEmpty()).toList();
    return Stream.of(Mention.Type.values())
        .filter(type -> ids.isEmpty() || ids.contains(type.label()))
        .toList();
  }

  private static Stream<JsonNode> oneOrMore(JsonNode json) {
    return json.isArray() ? json.valueStream() : Stream.of(json);
  }

  private static BadInputException notABatch() {
    return new BadInputException(
        "\"queries\" is not a JSON object of queries; expected a parameter or a form field such as"
            + " queries={\"q0\":{\"query\":\"Maria Okafor\"}}");
  }
}
