package coref.store.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.inference.decisions.Ruling.Signature;
import coref.inference.decisions.Verdict;
import coref.model.BadInputException;
import coref.model.Decision;
import java.io.IOException;
import java.time.Instant;

/** A decision as the API and an export show it. */
public final class DecisionJson {
  private static final ObjectReader STRICT =
      Export.JSON
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

  private DecisionJson() {}

  /** The decision, and who made or revoked it. */
  public static ObjectNode of(Decision decision, Signature signature) {
    ObjectNode json = Export.JSON.createObjectNode();
    json.put("id", decision.id()).put("kind", decision.kind().label());
    decision.mentions().forEach(json.putArray("mentions")::add);
    return sign(json, signature);
  }

  public static ObjectNode of(Verdict verdict) {
    ObjectNode json = of(verdict.decision(), verdict.made());
    json.put("status", verdict.status().label()).put("in_force", verdict.inForce());
    verdict.contradicts().stream().map(Decision::id).forEach(json.putArray("contradicts")::add);
    return json.set(
        "revoked", verdict.stands() ? null : sign(json.objectNode(), verdict.revoked()));
  }

  public static byte[] toLine(Verdict verdict) {
    return (of(verdict) + "\n").getBytes(UTF_8);
  }

  private static ObjectNode sign(ObjectNode json, Signature signature) {
    return json.put("author", orNull(signature.author()))
        .put("note", orNull(signature.note()))
        .put("time", Instant.ofEpochMilli(signature.time()).toString());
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

  /** The object's "kind" and "mentions". */
  public static Decision decisionIn(JsonNode json) {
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
