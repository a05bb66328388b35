package coref.store.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.common.BadInputException;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionEvent.Attribution;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.model.Decision;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A decision as the API and an export show it. */
public final class DecisionJson {
  private static final ObjectReader STRICT =
      ExportFolder.JSON
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

  private DecisionJson() {}

  /** The decision, and who made or revoked it. */
  public static ObjectNode of(Decision decision, Attribution attribution) {
    ObjectNode json = ExportFolder.JSON.createObjectNode();
    json.put("id", decision.id()).put("kind", decision.kind().label());
    decision.mentions().forEach(json.putArray("mentions")::add);
    if (decision.isOnEntities()) {
      json.put("as_of", decision.epoch());
      decision.entities().forEach(json.putArray("entities")::add);
    }
    return putAttribution(json, attribution);
  }

  public static ObjectNode of(DecisionState state) {
    ObjectNode json = of(state.decision(), state.made());
    json.put("status", state.status().label()).put("in_force", state.inForce());
    state.contradicts().stream().map(Decision::id).forEach(json.putArray("contradicts")::add);
    if (state.decision().isOnEntities()) {
      DecisionState.Extent extent = state.extent();
      json.put("bound", extent.mentions()).put("apart_size", extent.apartSize());
      // A revoked decision binds nobody, so it does not hear when one of those is erased.
      List<String> apart = state.isActive() ? extent.apart() : List.of();
      apart.forEach(json.putArray("apart")::add);
      json.put("notes_erased", extent.erased());
    }
    for (Attribution other : state.alsoMade()) {
      putAttribution(json.withArrayProperty("also_made").addObject(), other);
    }
    return json.set(
        "revoked", state.isActive() ? null : putAttribution(json.objectNode(), state.revoked()));
  }

  /** With the ticket, by which a restore keeps the decisions in their order. */
  public static byte[] toLine(DecisionState state) {
    return (of(state).put("ticket", state.made().ticket()) + "\n").getBytes(UTF_8);
  }

  /**
   * Divides an export's line into lines of about this size, which a restore joins again. Each has
   * some of "also_made", and a null for each one before them.
   */
  public static List<byte[]> divide(byte[] line, int bytes) {
    if (line.length <= bytes) {
      return List.of(line);
    }
    ObjectNode json = (ObjectNode) parse(line);
    JsonNode all = json.path("also_made");
    List<byte[]> parts = new ArrayList<>();
    int next = 0;
    do {
      ArrayNode some = json.putArray("also_made");
      while (some.size() < next) {
        some.addNull();
      }
      for (int size = 0; size < bytes && next < all.size(); next++) {
        some.add(all.get(next));
        size += all.get(next).toString().getBytes(UTF_8).length;
      }
      parts.add(json.toString().getBytes(UTF_8));
    } while (next < all.size());
    return parts;
  }

  /** Reads {@link #toLine}. The first exports have no tickets, and the times stand in for them. */
  public static DecisionState parseState(JsonNode json) {
    long ticket = json.has("ticket") ? json.path("ticket").asLong() : Math.max(1, parseTime(json));
    if (ticket < 1 || ticket > DecisionStore.LAST_KEY / 2) {
      throw new BadInputException("\"ticket\" is " + ticket + ", which coref never gave out");
    }
    List<Decision> contradicts = new ArrayList<>();
    for (JsonNode id : json.path("contradicts")) {
      contradicts.add(Decision.withId(id.asText()).orElseThrow(DecisionJson::notADecision));
    }
    Attribution revoked =
        json.hasNonNull("revoked")
            ? parseAttribution(json.path("revoked"), ticket + 1)
            : Attribution.NONE;
    Decision decision = parseDecision(json);
    List<DecisionEvent> others = new ArrayList<>();
    for (JsonNode other : json.path("also_made")) {
      Attribution attribution = other.isNull() ? Attribution.NONE : parseAttribution(other, 0);
      others.add(new DecisionEvent(decision, false, attribution));
    }
    return new DecisionState(
        decision,
        parseAttribution(json, ticket),
        ticket,
        revoked,
        json.path("in_force").asBoolean(),
        contradicts,
        others,
        new DecisionState.Extent(
            json.path("bound").asLong(),
            json.path("apart_size").asLong(),
            json.path("apart").valueStream().map(JsonNode::asText).toList(),
            json.path("notes_erased").asBoolean()),
        json.path("status").asText().equals(DecisionState.Status.WAITING.label()));
  }

  private static Attribution parseAttribution(JsonNode json, long ticket) {
    return new Attribution(
        ticket, parseTime(json), json.path("author").asText(""), json.path("note").asText(""));
  }

  private static long parseTime(JsonNode json) {
    try {
      return Instant.parse(json.path("time").asText()).toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new BadInputException("\"time\" is not a time such as 2027-01-05T12:00:00Z");
    }
  }

  private static ObjectNode putAttribution(ObjectNode json, Attribution attribution) {
    return json.put("author", orNull(attribution.author()))
        .put("note", orNull(attribution.note()))
        .put("time", Instant.ofEpochMilli(attribution.time()).toString());
  }

  private static String orNull(String text) {
    return text.isEmpty() ? null : text;
  }

  /** One JSON object, or else a {@link BadInputException}. */
  public static JsonNode parse(byte[] bytes) {
    try {
      JsonNode json = STRICT.readTree(bytes);
      if (json.isObject()) {
        return json;
      }
    } catch (IOException e) {
      throw notADecision();
    }
    throw notADecision();
  }

  /** The decision of a line of an export. */
  static Decision parseDecision(JsonNode json) {
    return json.has("as_of")
        ? Decision.withId(json.path("id").asText()).orElseThrow(DecisionJson::notADecision)
        : parsePair(json);
  }

  /** The object's "kind" and "mentions". */
  public static Decision parsePair(JsonNode json) {
    JsonNode ids = json.path("mentions");
    if (ids.size() != 2 || !ids.path(0).isTextual() || !ids.path(1).isTextual()) {
      throw new BadInputException("\"mentions\" is not a list of two ids; give two, in quotes");
    }
    return new Decision(
        Decision.Kind.of(json.path("kind").textValue()),
        ids.path(0).textValue(),
        ids.path(1).textValue());
  }

  private static BadInputException notADecision() {
    return new BadInputException(
        "expected one JSON object, such as {\"kind\":\"same\",\"mentions\":[\"a\",\"b\"]}");
  }
}
