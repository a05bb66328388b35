package coref.server.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.common.BadInputException;
import coref.inference.schema.ResolutionState;
import coref.store.snapshot.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Map;

/** Writes the API's JSON. A record's components become fields in snake case. */
public final class ApiJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  private static final ObjectReader STRICT =
      MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

  /** Writes the fields of an object, without its braces. */
  public interface FieldWriter {
    void write(JsonGenerator json) throws IOException;
  }

  private ApiJson() {}

  /** One JSON object, or else a {@link BadInputException}. */
  public static ObjectNode parseObject(byte[] bytes) {
    try {
      if (STRICT.readTree(bytes) instanceof ObjectNode object) {
        return object;
      }
    } catch (IOException e) {
      throw notAnObject();
    }
    throw notAnObject();
  }

  private static BadInputException notAnObject() {
    return new BadInputException("expected one JSON object, as /openapi.json describes it");
  }

  public static byte[] object(FieldWriter fields) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(1024);
    try (JsonGenerator json = MAPPER.createGenerator(bytes)) {
      json.writeStartObject();
      fields.write(json);
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static void writeAll(Map<String, ?> fields, JsonGenerator json) throws IOException {
    for (Map.Entry<String, ?> field : fields.entrySet()) {
      json.writeObjectField(field.getKey(), field.getValue());
    }
  }

  public static void writeAll(JsonNode object, JsonGenerator json) throws IOException {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      json.writeObjectField(field.getKey(), field.getValue());
    }
  }

  public static byte[] bytes(Map<String, ?> fields) {
    return object(json -> writeAll(fields, json));
  }

  public static void writeFigures(Manifest snapshot, JsonGenerator json) throws IOException {
    ResolutionState resolution = snapshot.resolution();
    json.writeNumberField("epoch", snapshot.epoch());
    json.writeStringField("history", snapshot.provenance().historyId());
    json.writeNumberField("mentions", resolution.mentions());
    json.writeNumberField("entities", resolution.entities());
    json.writeNumberField("score", resolution.score());
    json.writeStringField(
        "model", resolution.model() == null ? null : resolution.model().version());
    json.writeBooleanField("settled", resolution.hasNoWorkLeft());
    json.writeStringField("published_at", Instant.ofEpochMilli(snapshot.publishedAt()).toString());
    json.writeNumberField("conflicts", resolution.conflicts());
    json.writeNumberField("decisions", resolution.decisions());
    json.writeNumberField("contradicted", resolution.contradicted());
    json.writeNumberField("quarantined", resolution.quarantine().mentions());
    json.writeNumberField("queued_expansions", resolution.queuedExpansions());
    json.writeBooleanField("refitting", resolution.refit() != null);
    json.writeStringField(
        "refit_given_up",
        resolution.model() == null || resolution.refit() != null
            ? null
            : resolution.model().refitGivenUp());
    json.writeNumberField("shards", snapshot.sharding().shards());
  }
}
