package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.inference.schema.Ids;
import coref.model.mentions.BadInputException;
import coref.query.ChangeFeed;
import coref.query.SnapshotReader;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Kind;
import coref.query.results.Cursor;
import coref.query.results.Page;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.http.Problem;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The feed of entities that were created, merged and split. */
public record Changes(Epochs epochs, Queries queries) {
  public CompletableFuture<Reply> list(Request request) {
    int limit = request.limit(Queries.PAGE, SnapshotReader.MAX_LIMIT);
    return epochs.readLatest(
        snapshot -> {
          ChangeFeed feed = feed(request, snapshot);
          long last = Math.max(feed.from(), feed.to());
          if (last > snapshot.epoch()) {
            return Epochs.unpublished(last).apply(snapshot);
          }
          long known = snapshot.provenance().historyFrom();
          if (feed.from() < known) {
            String detail =
                "This service was restored from an export, and has the changes after epoch %d only.";
            return completedFuture(new Problem(410, detail.formatted(known)).toReply());
          }
          return queries
              .reading(
                  request,
                  limit,
                  reader -> reader.changes(feed, limit).thenApply(Optional::of),
                  (page, json) -> write(feed, page, json))
              .apply(snapshot);
        });
  }

  private static ChangeFeed feed(Request request, Manifest newest) {
    Cursor cursor = Queries.cursor(request);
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
        from,
        to,
        kinds == null
            ? List.of(Kind.values())
            : Arrays.stream(kinds.split(",", -1)).map(Changes::kind).toList());
  }

  private static Kind kind(String label) {
    for (Kind kind : Kind.values()) {
      if (kind.label().equals(label)) {
        return kind;
      }
    }
    throw new BadInputException(
        "\"kind\" has \"" + label + "\"; expected \"created\", \"merged\" or \"split\"");
  }

  private static void write(ChangeFeed feed, Page<EntityChange> page, JsonGenerator json)
      throws IOException {
    json.writeNumberField("from", feed.from());
    json.writeNumberField("to", feed.to());
    json.writeArrayFieldStart("changes");
    for (EntityChange change : page.items()) {
      json.writeStartObject();
      json.writeNumberField("epoch", change.epoch());
      json.writeStringField("kind", change.kind().label());
      writeShare(change.entity(), change.mentions(), json);
      json.writeArrayFieldStart("into");
      for (EntityChange.Share share : change.into()) {
        json.writeStartObject();
        writeShare(share.entity(), share.mentions(), json);
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    Queries.writeNext(page, json);
  }

  private static void writeShare(long entity, long mentions, JsonGenerator json)
      throws IOException {
    json.writeStringField("entity", Ids.format(entity));
    json.writeNumberField("mentions", mentions);
  }
}
