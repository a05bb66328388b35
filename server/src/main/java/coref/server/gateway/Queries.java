package coref.server.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.model.Mention;
import coref.model.MentionJson;
import coref.store.Manifest;
import coref.store.answers.Cursor;
import coref.store.answers.Entity;
import coref.store.answers.Page;
import coref.store.answers.Query;
import coref.store.answers.SnapshotReader;
import coref.store.answers.SnapshotReader.Conflict;
import coref.store.answers.SnapshotReader.Hit;
import coref.store.answers.SnapshotReader.Listing;
import coref.store.answers.SnapshotReader.Resolved;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The analysts' questions: by mention, by entity and by name, and the list of conflicts. */
final class Queries {
  private static final int PAGE = 100;
  private static final int HITS = 10;
  private static final String ATTRIBUTE = "attr.";

  /** Writes what was found as fields of the reply. */
  private interface Writer<T> {
    void write(T found, JsonGenerator json) throws IOException;
  }

  private final Deployment deployment;
  private final Epochs epochs;

  Queries(Deployment deployment, Epochs epochs) {
    this.deployment = deployment;
    this.epochs = epochs;
  }

  CompletableFuture<Reply> mention(Request request) {
    String id = request.argument();
    return answer(
        null,
        reader -> reader.mention(id),
        Queries::writeResolved,
        "has no mention with this id. One that was just acknowledged appears within two epochs.");
  }

  CompletableFuture<Reply> entity(Request request) {
    int limit = request.limit(PAGE, SnapshotReader.MAX_LIMIT);
    Cursor cursor = cursor(request);
    return answer(
        cursor,
        reader -> reader.entity(request.argument(), limit, cursor),
        Queries::writeListing,
        "has no entity with this id. Find one by a mention's id, or with /v1/search.");
  }

  CompletableFuture<Reply> search(Request request) {
    Query query = query(request);
    return answer(null, reader -> reader.search(query), Queries::writeHits);
  }

  CompletableFuture<Reply> conflicts(Request request) {
    int limit = request.limit(PAGE, SnapshotReader.MAX_LIMIT);
    Cursor cursor = cursor(request);
    return answer(cursor, reader -> reader.conflicts(limit, cursor), Queries::writeConflicts);
  }

  private <T> CompletableFuture<Reply> answer(
      Cursor cursor, Function<SnapshotReader, CompletableFuture<T>> question, Writer<T> writer) {
    return read(
        cursor,
        snapshot ->
            question.apply(reader(snapshot)).thenApply(found -> reply(snapshot, found, writer)));
  }

  private <T> CompletableFuture<Reply> answer(
      Cursor cursor,
      Function<SnapshotReader, CompletableFuture<Optional<T>>> question,
      Writer<T> writer,
      String ifMissing) {
    return read(
        cursor,
        snapshot ->
            question
                .apply(reader(snapshot))
                .thenApply(
                    found ->
                        found.isPresent()
                            ? reply(snapshot, found.get(), writer)
                            : notFound(snapshot, ifMissing)));
  }

  private CompletableFuture<Reply> read(Cursor cursor, Epochs.Reading reading) {
    return cursor == null ? epochs.readLatest(reading) : epochs.readAt(cursor.epoch(), reading);
  }

  private SnapshotReader reader(Manifest snapshot) {
    return new SnapshotReader(snapshot, deployment.shards(snapshot, /* bulk= */ false));
  }

  private static <T> Reply reply(Manifest snapshot, T found, Writer<T> writer) {
    return Reply.object(
        json -> {
          json.writeNumberField("epoch", snapshot.epoch());
          writer.write(found, json);
        });
  }

  private static Reply notFound(Manifest snapshot, String lack) {
    return new Problem(404, "Epoch " + snapshot.epoch() + " " + lack)
        .member("epoch", snapshot.epoch())
        .toReply();
  }

  private static Cursor cursor(Request request) {
    String text = request.parameter("cursor");
    return text == null ? null : Cursor.parse(text);
  }

  private static Query query(Request request) {
    Map<String, String> attrs = new TreeMap<>();
    request
        .parameters()
        .forEach(
            (key, value) -> {
              if (key.startsWith(ATTRIBUTE)) {
                attrs.put(key.substring(ATTRIBUTE.length()), value);
              }
            });
    String type = request.parameter("type");
    return new Query(
        request.parameter("name"),
        type == null ? null : MentionJson.type(type),
        attrs,
        request.limit(HITS, Query.MAX_LIMIT));
  }

  private static void writeResolved(Resolved resolved, JsonGenerator json) throws IOException {
    writeMention("mention", resolved.mention(), json);
    json.writeStringField("entity", resolved.entity());
  }

  private static void writeListing(Listing listing, JsonGenerator json) throws IOException {
    writeEntity(listing.entity(), json);
    json.writeArrayFieldStart("mentions");
    for (Mention mention : listing.mentions().items()) {
      MentionJson.write(mention, json);
    }
    json.writeEndArray();
    writeNext(listing.mentions(), json);
  }

  private static void writeHits(List<Hit> hits, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("entities");
    for (Hit hit : hits) {
      json.writeStartObject();
      writeEntity(hit.entity(), json);
      json.writeNumberField("score", hit.score());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeConflicts(Page<Conflict> page, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("conflicts");
    for (Conflict conflict : page.items()) {
      json.writeStartObject();
      json.writeStringField("id", conflict.rejected().id());
      json.writeNumberField("revision", conflict.rejected().revision());
      writeMention("kept", conflict.kept(), json);
      writeMention("rejected", conflict.rejected(), json);
      json.writeEndObject();
    }
    json.writeEndArray();
    writeNext(page, json);
  }

  private static void writeEntity(Entity entity, JsonGenerator json) throws IOException {
    json.writeStringField("id", entity.id());
    json.writeStringField("type", entity.type().label());
    json.writeStringField("name", entity.name());
    json.writeNumberField("size", entity.size());
    json.writeObjectField("attrs", entity.attrs());
  }

  private static void writeMention(String field, Mention mention, JsonGenerator json)
      throws IOException {
    json.writeFieldName(field);
    MentionJson.write(mention, json);
  }

  private static void writeNext(Page<?> page, JsonGenerator json) throws IOException {
    json.writeStringField("next", page.next() == null ? null : page.next().format());
  }
}
