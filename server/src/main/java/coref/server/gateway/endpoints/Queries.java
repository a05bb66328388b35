package coref.server.gateway.endpoints;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.query.NameQuery;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.Hit;
import coref.query.SnapshotReader.Listing;
import coref.query.index.Entity;
import coref.query.results.Conflict;
import coref.query.results.Cursor;
import coref.query.results.Page;
import coref.query.results.Resolved;
import coref.server.Pool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.backend.Metrics;
import coref.server.gateway.backend.Remembered;
import coref.server.gateway.backend.Turns;
import coref.server.gateway.http.Problem;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** The analysts' questions: by mention, by entity and by name, and the list of conflicts. */
public final class Queries {
  static final int PAGE = 100;

  /** The items to claim for a question that takes as long as a long page. */
  static final int MANY = PAGE + 1;

  /** Enough to fill the cores while shards are asked. More would only wait where nobody sees it. */
  public static final int AT_ONCE = Math.min(64 * Pool.CORES, 256);

  private static final int HITS = 10;
  private static final int REMEMBERED_BYTES = 16 << 20;
  private static final String ATTRIBUTE = "attr.";

  /** Writes what was found as fields of the reply. */
  interface Writer<T> {
    void write(T found, JsonGenerator json) throws IOException;
  }

  /** Asks for something that a snapshot may not hold. */
  interface Question<T> extends Function<SnapshotReader, CompletableFuture<Optional<T>>> {}

  private final Deployment deployment;
  private final Epochs epochs;
  private final Remembered remembered;
  private final AtomicLong asked = new AtomicLong();

  /** Long pages have a line of their own, so that they cannot keep the others waiting. */
  private final Turns longPages = new Turns(32, Duration.ofSeconds(4));

  private final Turns others = new Turns(AT_ONCE, Duration.ofSeconds(1));

  public Queries(Deployment deployment, Epochs epochs, Metrics metrics) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.remembered = new Remembered(REMEMBERED_BYTES, metrics::remembered);
  }

  public CompletableFuture<Reply> mention(Request request) {
    return answer(
        request, null, 1, reader -> reader.mention(request.argument()), Queries::writeResolved);
  }

  public CompletableFuture<Reply> entity(Request request) {
    int limit = request.limit(PAGE, SnapshotReader.MAX_LIMIT);
    Cursor cursor = cursor(request);
    Question<Listing> question = reader -> reader.entity(request.argument(), limit, cursor);
    return answer(request, cursor, limit, question, Queries::writeListing);
  }

  public CompletableFuture<Reply> search(Request request) {
    NameQuery query = query(request);
    Question<List<Hit>> question = reader -> reader.search(query).thenApply(Optional::of);
    return answer(request, null, query.limit(), question, Queries::writeHits);
  }

  public CompletableFuture<Reply> conflicts(Request request) {
    int limit = request.limit(PAGE, SnapshotReader.MAX_LIMIT);
    Cursor cursor = cursor(request);
    Question<Page<Conflict>> question =
        reader -> reader.conflicts(limit, cursor).thenApply(Optional::of);
    return answer(request, cursor, limit, question, Queries::writeConflicts);
  }

  /**
   * Answers with up to so many items from the cursor's snapshot, or without one from the newest.
   */
  <T> CompletableFuture<Reply> answer(
      Request request, Cursor cursor, int items, Question<T> question, Writer<T> writer) {
    Epochs.Reading reading = reading(request, items, question, writer);
    return cursor == null
        ? epochs.readLatest(reading)
        : epochs.readWholeAt(cursor.epoch(), reading);
  }

  <T> Epochs.Reading reading(Request request, int items, Question<T> question, Writer<T> writer) {
    Turns turns = items > PAGE ? longPages : others;
    String url = request.http().uri();
    return snapshot ->
        remembered.reply(
            snapshot.epoch(),
            url,
            () -> turns.take(() -> ask(request, snapshot, question, writer)));
  }

  private <T> CompletableFuture<Reply> ask(
      Request request, Manifest snapshot, Question<T> question, Writer<T> writer) {
    if (request.http().response().closed()) {
      throw Problem.unavailable("The client has hung up.");
    }
    long epoch = snapshot.epoch();
    asked.incrementAndGet();
    return question
        .apply(reader(snapshot))
        .thenApply(
            found -> found.isPresent() ? reply(epoch, found.get(), writer) : notFound(epoch));
  }

  public long asked() {
    return asked.get();
  }

  SnapshotReader reader(Manifest snapshot) {
    epochs.requireUpgraded(snapshot);
    return new SnapshotReader(snapshot, deployment.shards(snapshot, /* bulk= */ false));
  }

  private static <T> Reply reply(long epoch, T found, Writer<T> writer) {
    return Reply.object(
        json -> {
          json.writeNumberField("epoch", epoch);
          writer.write(found, json);
        });
  }

  private static Reply notFound(long epoch) {
    String detail =
        "Epoch %d has nothing with this id. What was just acknowledged appears within"
            + " two epochs; /v1/search finds entities by name.";
    return new Problem(404, detail.formatted(epoch)).member("epoch", epoch).toReply();
  }

  static Cursor cursor(Request request) {
    String text = request.parameter("cursor");
    return text == null ? null : Cursor.parse(text);
  }

  private static NameQuery query(Request request) {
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
    return new NameQuery(
        request.parameter("name"),
        type == null ? null : MentionJson.type(type),
        attrs,
        request.limit(HITS, NameQuery.MAX_LIMIT),
        request.flag("similar"));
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

  static void writeNext(Page<?> page, JsonGenerator json) throws IOException {
    json.writeStringField("next", page.next() == null ? null : page.next().format());
  }
}
