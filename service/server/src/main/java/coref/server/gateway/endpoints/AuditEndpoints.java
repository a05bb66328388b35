package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import coref.common.BadInputException;
import coref.query.SnapshotReader;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditSubject;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.restore.ImportMark;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads the audit trail, and adds the trail of an export to it. */
public record AuditEndpoints(
    AccessStore store,
    SnapshotSelector epochs,
    QueryEndpoints queries,
    RestoreEndpoints restores,
    AuditTrail trail,
    RequestBodyReceiver uploads,
    BoundedThreadPool blocking) {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 10_000;
  private static final int MAX_IMPORT_BYTES = 256 << 10;
  private static final int MAX_ENTRY_BYTES = 64 << 10;
  private static final int PAGE_BYTES = 2 << 20;
  private static final int MAX_DEPTH = 16;
  private static final int TIMEOUT_SECONDS = 15;

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    int limit = request.limit(DEFAULT_LIMIT, MAX_LIMIT);
    long cursor = place(request, "cursor", "next").orElse(0L);
    return blocking.call(() -> page(request, cursor, limit)).orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  private static Optional<Long> place(ApiRequest request, String parameter, String field) {
    String given = request.parameter(parameter);
    if (given != null && !given.matches("[0-9]{1,18}")) {
      throw new BadInputException(
          "\"%s\" is \"%s\"; pass the last page's `%s`".formatted(parameter, given, field));
    }
    return Optional.ofNullable(given).map(Long::valueOf);
  }

  /** Entries that were stored together stay on one page, so it may pass the limit by a few. */
  private ApiResponse page(ApiRequest request, long from, int limit) throws IOException {
    List<RawValue> entries = new ArrayList<>();
    long bytes = 0;
    Long next = null;
    long end = store.auditEnd();
    RepeatedImports repeats = new RepeatedImports(store, from);
    List<AuditRecord> records = store.readAudit(from);
    Optional<AuditSubject> about =
        Optional.ofNullable(request.parameter("about"))
            .filter(id -> !records.isEmpty())
            .map(id -> AuditSubject.of(id, this::newest));
    Provenance restored =
        records.stream().anyMatch(AuditRecord::isOfARestore) ? restores.outcome() : Provenance.NEW;
    for (AuditRecord stored : records) {
      if (entries.size() >= limit || bytes >= PAGE_BYTES) {
        break;
      }
      for (String line : linesIn(stored.entries(restored)).toList()) {
        ObjectNode entry = readable(line).orElseGet(() -> unreadable(stored.number(), line));
        if (!repeats.isRepeat(entry) && matches(entry, request, about)) {
          entries.add(new RawValue(new String(AuditTrail.line(entry), UTF_8).strip()));
          bytes += line.length();
        }
      }
      next = stored.number() + 1;
    }
    String cursor = next == null ? null : next.toString();
    return ApiResponse.object(
        json -> {
          json.writeObjectField("entries", entries);
          json.writeStringField("next", cursor);
          json.writeNumberField("end", end);
        });
  }

  static Stream<String> linesIn(byte[] lines) {
    return linesIn(new String(lines, UTF_8));
  }

  private static Stream<String> linesIn(String lines) {
    return lines.lines().filter(line -> !line.isBlank());
  }

  /** Empty unless it can be given in a page, and read from there. */
  static Optional<ObjectNode> readable(String line) {
    try {
      return Optional.of(ApiJson.parseObject(line.getBytes(UTF_8)))
          .filter(entry -> depth(entry) <= MAX_DEPTH)
          .map(AuditEndpoints::withoutText);
    } catch (BadInputException notJson) {
      return Optional.empty();
    }
  }

  /** A mention has one entity. After that, an older version may have listed some of its text. */
  private static ObjectNode withoutText(ObjectNode entry) {
    if (entry.at("/details/route").asText().equals("/v1/mentions/{id}")
        && entry.at("/details/entities") instanceof ArrayNode entities
        && entities.size() > 1) {
      JsonNode entity = entities.get(0);
      entities.removeAll().add(entity);
    }
    return entry;
  }

  private static int depth(JsonNode json) {
    int deepest = 0;
    for (JsonNode part : json) {
      deepest = Math.max(deepest, depth(part));
    }
    return 1 + deepest;
  }

  /** Stands for a line that an older version has let in, which must not hide the others. */
  private static ObjectNode unreadable(long number, String line) {
    ObjectNode marker = JsonNodeFactory.instance.objectNode();
    marker.put("id", UUID.nameUUIDFromBytes((number + line).getBytes(UTF_8)).toString());
    marker.put("time", Instant.EPOCH.toString()).putNull("user").put("token", "coref");
    marker.put("action", "unreadable").putObject("details").put("record", number);
    return marker;
  }

  private SnapshotReader newest() {
    Manifest snapshot = epochs.latest().orTimeout(TIMEOUT_SECONDS, SECONDS).join();
    return queries.reader(snapshot);
  }

  private static boolean matches(JsonNode entry, ApiRequest request, Optional<AuditSubject> about) {
    return Stream.of("user", "action", "reference")
            .filter(field -> request.parameter(field) != null)
            .allMatch(field -> request.parameter(field).equals(entry.path(field).textValue()))
        && about.map(subject -> subject.isIn(entry.path("details"))).orElse(true);
  }

  /**
   * An administrator could make such entries up, so each says that it was imported, and by whom.
   */
  public CompletableFuture<ApiResponse> importEntries(ApiRequest request) {
    ObjectNode imported = importerOf(request);
    Optional<Long> end = place(request, "end", "end");
    return uploads
        .receiveSmall(request, MAX_IMPORT_BYTES)
        .thenCompose(
            body ->
                blocking.call(
                    () -> {
                      RepeatedImports.mark(imported, end, store);
                      return linesIn(body).map(line -> marked(line, imported)).toList();
                    }))
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .thenCompose(
            lines ->
                trail
                    .append(lines)
                    .thenApply(
                        done ->
                            ApiResponse.object(
                                json -> json.writeNumberField("imported", lines.size()))));
  }

  /** The lines of an exported trail, as they will be stored if their restore is published. */
  static byte[] forRestore(ApiRequest request, byte[] lines) {
    ObjectNode imported = importerOf(request);
    ByteArrayOutputStream marked = new ByteArrayOutputStream();
    linesIn(lines).forEach(line -> marked.writeBytes(marked(line, imported)));
    return marked.toByteArray();
  }

  static ObjectNode importerOf(ApiRequest request) {
    return ApiJson.parseObject(AuditTrail.entry(request, "import", Map.of()))
        .retain(ImportMark.IMPORTER);
  }

  private static byte[] marked(String given, JsonNode imported) {
    ObjectNode entry = readable(given).orElseThrow(AuditEndpoints::notAnEntry);
    JsonNode earlier = entry.remove("imported");
    boolean isEntry =
        Stream.of("id", "time", "token", "action").allMatch(field -> entry.path(field).isTextual())
            && (entry.path("user").isTextual() || entry.path("user").isNull())
            && entry.path("details").isObject();
    if (!isEntry || AuditTrail.line(entry).length > MAX_ENTRY_BYTES) {
      throw notAnEntry();
    }
    byte[] line = AuditTrail.line(entry.set("imported", ImportMark.after(earlier, imported)));
    if (readable(new String(line, UTF_8)).isEmpty()) {
      throw notAnEntry();
    }
    return line;
  }

  private static BadInputException notAnEntry() {
    return new BadInputException(
        "A line is not an entry of an audit trail; send what `coref audit` prints. Nothing was stored.");
  }
}
