package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.model.mentions.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Reads the audit trail, and adds the trail of an export to it. */
public record AuditEndpoints(
    AccessStore store, AuditTrail trail, RequestBodyReceiver uploads, BoundedThreadPool blocking) {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 10_000;
  private static final int MAX_IMPORT_BYTES = 256 << 10;
  private static final int MAX_ENTRY_BYTES = 64 << 10;
  private static final int TIMEOUT_SECONDS = 15;

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    int limit = request.limit(DEFAULT_LIMIT, MAX_LIMIT);
    String cursor = request.parameters().getOrDefault("cursor", "0");
    if (!cursor.matches("[0-9]{1,18}")) {
      throw new BadInputException("\"cursor\" is \"" + cursor + "\"; pass the last page's `next`");
    }
    return blocking
        .call(() -> page(request, Long.parseLong(cursor), limit))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /** Entries that were stored together stay on one page, so it may pass the limit by a few. */
  private ApiResponse page(ApiRequest request, long from, int limit) throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    Long next = null;
    for (AuditRecord stored : store.readAudit(from)) {
      if (entries.size() >= limit) {
        break;
      }
      entriesIn(stored.bytes()).filter(entry -> matches(entry, request)).forEach(entries::add);
      next = stored.number() + 1;
    }
    String cursor = next == null ? null : next.toString();
    return ApiResponse.object(
        json -> {
          json.writeObjectField("entries", entries);
          json.writeStringField("next", cursor);
        });
  }

  private static Stream<ObjectNode> entriesIn(byte[] lines) {
    return new String(lines, UTF_8)
        .lines()
        .filter(line -> !line.isBlank())
        .map(line -> ApiJson.parseObject(line.getBytes(UTF_8)));
  }

  private static boolean matches(JsonNode entry, ApiRequest request) {
    String about = request.parameter("about");
    return Stream.of("user", "action", "reference")
            .filter(field -> request.parameter(field) != null)
            .allMatch(field -> request.parameter(field).equals(entry.path(field).textValue()))
        && (about == null || holds(entry.path("details"), about));
  }

  private static boolean holds(JsonNode json, String text) {
    return text.equals(json.textValue())
        || StreamSupport.stream(json.spliterator(), false).anyMatch(part -> holds(part, text));
  }

  /**
   * An administrator could make such entries up, so each says that it was imported, and by whom.
   */
  public CompletableFuture<ApiResponse> importEntries(ApiRequest request) {
    ObjectNode imported =
        ApiJson.parseObject(AuditTrail.entry(request, "import", Map.of()))
            .retain("time", "user", "token", "proxy");
    return uploads
        .receiveSmall(request.http(), MAX_IMPORT_BYTES)
        .thenApply(body -> entriesIn(body).map(entry -> marked(entry, imported)).toList())
        .thenCompose(
            lines ->
                trail
                    .append(lines)
                    .thenApply(
                        done ->
                            ApiResponse.object(
                                json -> json.writeNumberField("imported", lines.size()))));
  }

  private static byte[] marked(ObjectNode entry, JsonNode imported) {
    boolean isEntry =
        Stream.of("id", "time", "token", "action").allMatch(field -> entry.path(field).isTextual())
            && (entry.path("user").isTextual() || entry.path("user").isNull())
            && entry.path("details").isObject();
    byte[] line = isEntry ? AuditTrail.line(entry.set("imported", imported)) : null;
    if (line == null || line.length > MAX_ENTRY_BYTES) {
      throw new BadInputException(
          "A line is not an entry of an audit trail; send what `coref audit` prints. Nothing was stored.");
    }
    return line;
  }
}
