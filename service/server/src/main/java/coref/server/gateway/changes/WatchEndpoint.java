package coref.server.gateway.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import coref.common.BadInputException;
import coref.inference.schema.EntityIds;
import coref.query.changes.ChangeLogReader;
import coref.query.changes.Watchlist;
import coref.query.index.EntityPreview;
import coref.query.shard.ChangeLogQueries.Move;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * What the entities of a client's list have gained, lost and had revised. The list is not stored.
 */
public record WatchEndpoint(
    SnapshotSelector epochs, RequestBodyReceiver uploads, QueryEndpoints queries) {
  private static final int MAX_BYTES = 64 << 10;
  private static final Set<String> FIELDS = Set.of("from", "to", "entities", "history");

  /** {@code to} is null for the newest epoch. */
  private record Asked(EpochOrTime from, Long to, String history, List<Long> entities) {}

  public CompletableFuture<ApiResponse> post(ApiRequest request) {
    return uploads
        .receiveSmall(request, MAX_BYTES)
        .thenApply(body -> parse(ApiJson.parseObject(body)))
        .thenCompose(
            asked -> {
              SnapshotSelector.SnapshotHandler reading =
                  EpochRange.answeringRefusals(it -> answer(request, asked, it));
              return asked.to == null
                  ? epochs.readLatest(request, reading)
                  : epochs.readWholeAt(request, asked.to, reading);
            });
  }

  private static Asked parse(ObjectNode body) {
    body.forEachEntry(
        (name, value) -> {
          if (!FIELDS.contains(name)) {
            throw new BadInputException(
                "There is no field \"%s\"; expected \"from\", \"entities\" and perhaps \"to\" and \"history\""
                    .formatted(name));
          }
        });
    JsonNode entities = body.path("entities");
    if (!entities.isArray() || entities.size() > Watchlist.MAX_ENTITIES) {
      throw new BadInputException(
          "\"entities\" has to be a list of up to %d ids; send a longer one in several requests"
              .formatted(Watchlist.MAX_ENTITIES));
    }
    if (body.has("history") && !body.get("history").isTextual()) {
      throw new BadInputException("\"history\" has to be the text that an earlier answer gave");
    }
    Long to = body.has("to") ? epoch("to", body.get("to")) : null;
    return new Asked(
        EpochOrTime.parse("from", body.path("from").asText(null)),
        to,
        body.path("history").textValue(),
        entities.valueStream().map(id -> entity("entities", id)).distinct().toList());
  }

  static long epoch(String field, JsonNode epoch) {
    if (!(epoch.canConvertToExactIntegral() && epoch.canConvertToLong() && epoch.asLong() >= 0)) {
      throw new BadInputException(
          "\"%s\" has to be the epoch that an earlier answer gave".formatted(field));
    }
    return epoch.asLong();
  }

  static long entity(String field, JsonNode id) {
    long entity = EntityIds.parse(id.asText());
    if (entity == EntityIds.NONE) {
      throw new BadInputException(
          "\"%s\" has %s; expected ids such as \"e3f09a1c44\"".formatted(field, id));
    }
    return entity;
  }

  private CompletableFuture<ApiResponse> answer(
      ApiRequest request, Asked asked, Manifest snapshot) {
    // Only a later snapshot knows by when an older one could be read.
    return (asked.to == null || asked.from.time() == null
            ? completedFuture(snapshot)
            : epochs.latest())
        .thenApply(dated -> new ChangeLogReader(dated, queries.reader(dated).shards()))
        .thenCompose(
            log ->
                EpochRange.of(
                    asked.from,
                    new EpochOrTime(snapshot.epoch(), null),
                    asked.history,
                    log,
                    epochs))
        .thenCompose(
            range -> {
              range.requireLoggedIn(snapshot);
              return queries.answerUncached(
                  request,
                  snapshot,
                  reader ->
                      new Watchlist(reader, range.from())
                          .read(asked.entities)
                          .thenApply(Optional::of),
                  (result, json) -> write(snapshot, range, result, json));
            });
  }

  static void write(
      Manifest snapshot, EpochRange range, Watchlist.Result result, JsonGenerator json)
      throws IOException {
    json.writeStringField("history", snapshot.provenance().historyId());
    json.writeNumberField("from", range.from());
    json.writeArrayFieldStart("entities");
    for (Watchlist.Change change : result.changed()) {
      EntityPreview now = change.now();
      json.writeStartObject();
      json.writeStringField("id", EntityIds.format(change.id()));
      json.writeStringField("now", now == null ? null : now.id());
      if (result.candidates().containsKey(change.id())) {
        json.writeObjectField("candidates", result.candidates().get(change.id()));
      }
      json.writeStringField("name", now == null ? null : now.name());
      json.writeNumberField("size", now == null ? 0 : now.size());
      writeMentions(change, json);
      if (change.successor() != null) {
        json.writeObjectFieldStart("successor");
        writeMentions(change.successor(), json);
        json.writeEndObject();
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeObjectField("unknown", result.unknown().stream().map(EntityIds::format).toList());
  }

  private static void writeMentions(Watchlist.Change change, JsonGenerator json)
      throws IOException {
    json.writeObjectField("gained", idsOf(change.gained()));
    writeShares("gained_from", change.gained().stream().map(Move::was), json);
    json.writeObjectField("lost", idsOf(change.lost()));
    writeShares("lost_to", change.lost().stream().map(Move::entity), json);
    json.writeObjectField("revised", idsOf(change.revised()));
    json.writeBooleanField("truncated", change.truncated());
  }

  private static List<String> idsOf(List<Move> moves) {
    return moves.stream().map(Move::mention).sorted().toList();
  }

  /** The largest first. New and erased mentions are in none. */
  private static void writeShares(String field, Stream<Long> entities, JsonGenerator json)
      throws IOException {
    Multiset<Long> shares =
        TreeMultiset.create(entities.filter(it -> it != EntityIds.NONE).toList());
    json.writeArrayFieldStart(field);
    for (Multiset.Entry<Long> share : Multisets.copyHighestCountFirst(shares).entrySet()) {
      json.writeStartObject();
      ChangeFeedEndpoint.writeShare(share.getElement(), share.getCount(), json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
