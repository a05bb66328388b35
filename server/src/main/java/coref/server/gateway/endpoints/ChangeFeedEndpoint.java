package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.inference.schema.EntityIds;
import coref.model.mentions.BadInputException;
import coref.query.ChangeFeed;
import coref.query.SnapshotReader;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Kind;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The feed of entities that were created, merged, split and erased, and of erased mentions. */
public record ChangeFeedEndpoint(SnapshotSelector epochs, QueryEndpoints queries) {
  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    int limit = request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    return epochs.readLatest(
        snapshot -> {
          ChangeFeed feed = feed(request, snapshot);
          Provenance provenance = snapshot.provenance();
          String history = request.parameter("history");
          if (!feed.belongsTo(provenance.history())
              || (history != null && !history.equals(provenance.historyId()))) {
            return forked(
                provenance,
                "This service has been restored or founded anew since you last read from it, so its epochs are not those that you know.");
          }
          long last = Math.max(feed.from(), feed.to());
          if (last > snapshot.epoch()) {
            return SnapshotSelector.unpublished(last).apply(snapshot);
          }
          if (!provenance.hasHistoryFrom(feed.from())) {
            Provenance.RestoreInfo restore = provenance.restore();
            return forked(
                provenance,
                "This service was restored from an export (%s) as epoch %d. It has the changes after those two and after later epochs only."
                    .formatted(restore.export(), restore.epoch()));
          }
          return queries
              .reading(
                  request,
                  limit,
                  reader -> reader.changes(feed, limit).thenApply(Optional::of),
                  (page, json) -> write(provenance, feed, page, json))
              .apply(snapshot);
        });
  }

  private static CompletableFuture<ApiResponse> forked(Provenance provenance, String reason) {
    return completedFuture(
        new ProblemException(410, reason + " History has forked; begin again from a snapshot.")
            .member("forked", true)
            .member("history", provenance.historyId())
            .toReply());
  }

  private static ChangeFeed feed(ApiRequest request, Manifest newest) {
    PageCursor cursor = QueryEndpoints.cursor(request);
    if (cursor != null) {
      return ChangeFeed.after(cursor);
    }
    int from = request.integer("from", -1);
    if (from < 0) {
      throw new BadInputException(
          "\"from\" is missing or negative; give the epoch after which to list the changes");
    }
    long to = request.parameter("to") == null ? newest.epoch() : request.integer("to", 0);
    if (to < from && request.parameter("to") != null) {
      throw new BadInputException("\"to\" is " + to + "; expected " + from + " or later");
    }
    String kinds = request.parameter("kind");
    return ChangeFeed.of(
        newest.provenance().history(),
        from,
        to,
        kinds == null
            ? List.of(Kind.values())
            : Arrays.stream(kinds.split(",", -1)).map(ChangeFeedEndpoint::kind).toList());
  }

  private static Kind kind(String label) {
    for (Kind kind : Kind.values()) {
      if (kind.label().equals(label)) {
        return kind;
      }
    }
    throw new BadInputException(
        "\"kind\" has \""
            + label
            + "\"; expected \"created\", \"merged\", \"split\", \"erased\" or \"mention_erased\"");
  }

  private static void write(
      Provenance provenance, ChangeFeed feed, ResultPage<EntityChange> page, JsonGenerator json)
      throws IOException {
    json.writeStringField("history", provenance.historyId());
    json.writeNumberField("from", feed.from());
    json.writeNumberField("to", feed.to());
    json.writeArrayFieldStart("changes");
    for (EntityChange change : page.items()) {
      json.writeStartObject();
      json.writeNumberField("epoch", change.epoch());
      json.writeStringField("kind", change.kind().label());
      writeShare(change.entity(), change.mentions(), json);
      if (change.mention() != null) {
        json.writeStringField("mention", change.mention());
      }
      json.writeArrayFieldStart("into");
      for (EntityChange.Destination share : change.into()) {
        json.writeStartObject();
        writeShare(share.entity(), share.mentions(), json);
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    QueryEndpoints.writeNext(page, json);
  }

  private static void writeShare(long entity, long mentions, JsonGenerator json)
      throws IOException {
    json.writeStringField("entity", EntityIds.format(entity));
    json.writeNumberField("mentions", mentions);
  }
}
