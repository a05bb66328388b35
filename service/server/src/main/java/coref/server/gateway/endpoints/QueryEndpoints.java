package coref.server.gateway.endpoints;

import com.fasterxml.jackson.core.JsonGenerator;
import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import coref.model.dates.DateLayout;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Source;
import coref.query.SearchCursor;
import coref.query.SearchPage;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.EntityListing;
import coref.query.UnsupportedFilters;
import coref.query.index.EntityPreview;
import coref.query.results.Conflict;
import coref.query.results.PageCursor;
import coref.query.results.ResolvedMention;
import coref.query.results.ResultPage;
import coref.query.transport.ShardTransport;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.AdmissionQueue;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.GatewayMetrics;
import coref.server.gateway.backend.ResponseCache;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * The analysts' questions: by mention, by entity, by name and by value, and the list of conflicts.
 */
public final class QueryEndpoints {
  public static final int DEFAULT_PAGE_SIZE = 100;

  /** The items to claim for a question that takes as long as a long page. */
  public static final int EXPENSIVE_QUERY_ITEMS = DEFAULT_PAGE_SIZE + 1;

  /** Enough to fill the cores while shards are asked. More would only wait where nobody sees it. */
  public static final int MAX_CONCURRENT = Math.min(64 * BoundedThreadPool.CORES, 256);

  private static final int DEFAULT_HITS = 10;
  private static final int CACHE_BYTES = 16 << 20;
  private static final int CACHED_MODELS = 16;
  private static final String ATTRIBUTE = "attr.";

  /**
   * What a shard sends is decoded, written as JSON into a growing buffer, and copied from there.
   */
  private static final int COPIES_OF_A_READ = 4;

  /** Writes what was found as fields of the reply. */
  public interface ResultWriter<T> {
    void write(T found, JsonGenerator json) throws IOException;
  }

  /** Asks for something that a snapshot may not hold. */
  public interface SnapshotQuery<T>
      extends Function<SnapshotReader, CompletableFuture<Optional<T>>> {}

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final ResponseCache cache;

  /** By the address of the model that has learned them. */
  private final AsyncLoadingCache<String, Set<String>> dateLayouts;

  private final AtomicLong asked = new AtomicLong();

  /** Long pages have a queue of their own, so that they cannot keep the other queries waiting. */
  private final AdmissionQueue longPages = new AdmissionQueue(32, Duration.ofSeconds(4));

  private final AdmissionQueue others = new AdmissionQueue(MAX_CONCURRENT, Duration.ofSeconds(1));

  public QueryEndpoints(Deployment deployment, SnapshotSelector epochs, GatewayMetrics metrics) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.cache = new ResponseCache(CACHE_BYTES, metrics::cacheHit);
    this.dateLayouts =
        Caffeine.newBuilder()
            .maximumSize(CACHED_MODELS)
            .buildAsync(
                address ->
                    BlobModelStore.load(deployment.storage().blobs(), address).dateLayouts());
  }

  public CompletableFuture<ApiResponse> mention(ApiRequest request) {
    return answer(
        request,
        null,
        1,
        reader -> reader.mention(request.argument()),
        QueryEndpoints::writeResolved);
  }

  public CompletableFuture<ApiResponse> entity(ApiRequest request) {
    int limit = request.limit(DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    PageCursor cursor = cursor(request);
    SnapshotQuery<EntityListing> query = reader -> reader.entity(request.argument(), limit, cursor);
    return answer(request, cursor, limit, query, QueryEndpoints::writeListing);
  }

  public CompletableFuture<ApiResponse> search(ApiRequest request) {
    SearchRequest query = query(request).within(sources(request));
    String text = request.parameter("cursor");
    SearchCursor cursor = text == null ? null : SearchCursor.parse(text);
    SnapshotSelector.SnapshotHandler reading =
        snapshot -> {
          SnapshotQuery<SearchPage> question =
              reader ->
                  withDateLayouts(query, snapshot)
                      .thenCompose(it -> reader.search(it, cursor))
                      .thenCombine(
                          reader.sources().requireKnown(query.sources()), (page, known) -> page)
                      .thenCompose(
                          page ->
                              cursor == null
                                  ? checked(page, query, snapshot, reader)
                                  : CompletableFuture.completedFuture(page))
                      .thenApply(Optional::of);
          return reading(
                  request,
                  query.hasDateRange() ? EXPENSIVE_QUERY_ITEMS : query.limit(),
                  question,
                  QueryEndpoints::writeHits)
              .apply(snapshot);
        };
    return cursor == null
        ? epochs.readLatestEarly(request, reading)
        : epochs.readWholeAt(request, cursor.epoch(), reading);
  }

  private static CompletableFuture<SearchPage> checked(
      SearchPage first, SearchRequest query, Manifest snapshot, SnapshotReader reader) {
    if (!first.results().isEmpty() || first.next() != null) {
      UnsupportedFilters.checkOperators(query.attrs(), first.results());
      return CompletableFuture.completedFuture(first);
    }
    UnsupportedFilters.checkEmptyResult(query.attrs());
    return snapshot.resolution().mentions() == 0
        ? CompletableFuture.completedFuture(first)
        : UnsupportedFilters.checkKeys(query.attrs().keySet(), reader.shards())
            .thenApply(known -> first);
  }

  /** A model that is being upgraded cannot be read, so dates may then be in either order. */
  private CompletableFuture<SearchRequest> withDateLayouts(SearchRequest query, Manifest snapshot) {
    if (!query.hasDate() || snapshot.resolution().model() == null) {
      return CompletableFuture.completedFuture(query);
    }
    return snapshot.needsRebuild()
        ? CompletableFuture.completedFuture(query.withDateLayouts(DateLayout.EITHER_ORDER))
        : dateLayouts
            .get(snapshot.resolution().model().address())
            .thenApply(query::withDateLayouts);
  }

  public CompletableFuture<ApiResponse> conflicts(ApiRequest request) {
    int limit = request.limit(DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    PageCursor cursor = cursor(request);
    SnapshotQuery<ResultPage<Conflict>> query =
        reader -> reader.conflicts(limit, cursor).thenApply(Optional::of);
    boolean withReplaced = request.caller().seesReplacedBodies();
    return answer(
        request, cursor, limit, query, (page, json) -> writeConflicts(page, withReplaced, json));
  }

  /**
   * Answers with up to this many items from the cursor's snapshot, or without one from the newest.
   */
  public <T> CompletableFuture<ApiResponse> answer(
      ApiRequest request,
      PageCursor cursor,
      int items,
      SnapshotQuery<T> query,
      ResultWriter<T> writer) {
    SnapshotSelector.SnapshotHandler reading = reading(request, items, query, writer);
    return cursor == null
        ? epochs.readLatestEarly(request, reading)
        : epochs.readWholeAt(request, cursor.epoch(), reading);
  }

  /** Answers a long question that its URL does not name, so that it cannot be cached. */
  public <T> CompletableFuture<ApiResponse> answerUncached(
      ApiRequest request, Manifest snapshot, SnapshotQuery<T> query, ResultWriter<T> writer) {
    return longPages.submit(() -> ask(request, snapshot, query, writer));
  }

  public <T> SnapshotSelector.SnapshotHandler reading(
      ApiRequest request, int items, SnapshotQuery<T> query, ResultWriter<T> writer) {
    AdmissionQueue admissionQueue = items > DEFAULT_PAGE_SIZE ? longPages : others;
    // No URL has a space.
    String url = request.http().uri() + (request.caller().seesReplacedBodies() ? " all" : "");
    return snapshot ->
        cache.getOrCompute(
            snapshot.epoch(),
            url,
            () -> admissionQueue.submit(() -> ask(request, snapshot, query, writer)));
  }

  private <T> CompletableFuture<ApiResponse> ask(
      ApiRequest request, Manifest snapshot, SnapshotQuery<T> query, ResultWriter<T> writer) {
    if (request.http().response().closed()) {
      throw ProblemException.unavailable("The client has hung up.");
    }
    long epoch = snapshot.epoch();
    asked.incrementAndGet();
    return query
        .apply(reader(snapshot, request))
        .thenApply(
            found -> found.isPresent() ? reply(epoch, found.get(), writer) : notFound(epoch));
  }

  public long asked() {
    return asked.get();
  }

  /** A reader that charges all that it reads to the request. */
  public SnapshotReader reader(Manifest snapshot, ApiRequest request) {
    ShardTransport shards = reader(snapshot).shards().transport();
    return new SnapshotReader(
        snapshot, shards.meteredBy(bytes -> request.memory().charge(COPIES_OF_A_READ * bytes)));
  }

  /** For short rows, or for work of which only a few run at once. */
  public SnapshotReader reader(Manifest snapshot) {
    epochs.requireSearchable(snapshot);
    return new SnapshotReader(snapshot, deployment.shards(snapshot, /* bulk= */ false));
  }

  /** For a query that needs the model too. */
  void requireCurrentModel(Manifest snapshot) {
    epochs.requireCurrentModel(snapshot);
  }

  private static <T> ApiResponse reply(long epoch, T found, ResultWriter<T> writer) {
    return ApiResponse.object(
        json -> {
          json.writeNumberField("epoch", epoch);
          writer.write(found, json);
        });
  }

  private static ApiResponse notFound(long epoch) {
    String detail =
        "Epoch %d has nothing with this id. What was just acknowledged appears within"
            + " two epochs; /v1/search finds entities by name.";
    return new ProblemException(404, detail.formatted(epoch)).member("epoch", epoch).toReply();
  }

  public static PageCursor cursor(ApiRequest request) {
    String text = request.parameter("cursor");
    return text == null ? null : PageCursor.parse(text);
  }

  /** Those to which a search or a screening is limited, if any. */
  public static Set<String> sources(ApiRequest request) {
    String names = request.parameters().get("source");
    return names == null ? Set.of() : Source.checkNames(names);
  }

  private static SearchRequest query(ApiRequest request) {
    Map<String, String> attrs = new TreeMap<>();
    request
        .parameters()
        .forEach(
            (key, value) -> {
              if (key.startsWith(ATTRIBUTE)) {
                attrs.put(key.substring(ATTRIBUTE.length()), value);
              }
            });
    UnsupportedFilters.checkBeforeSearch(attrs);
    String type = request.parameter("type");
    return new SearchRequest(
        request.parameter("name"),
        type == null ? null : MentionJson.type(type),
        attrs,
        request.limit(DEFAULT_HITS, SearchRequest.MAX_LIMIT),
        // Also finds a record with a typo behind an exact namesake (how often was not measured).
        // Off, since a search then takes 1,465 µs and not 22. Turn it on for people's searches, as
        // our pages and clients do. See journal/a-lighter-directory.md.
        request.flag("similar"));
  }

  private static void writeResolved(ResolvedMention resolved, JsonGenerator json)
      throws IOException {
    writeMention("mention", resolved.mention(), json);
    json.writeStringField("entity", resolved.entity());
  }

  public static void writeListing(EntityListing listing, JsonGenerator json) throws IOException {
    writeEntity(listing.entity(), json);
    json.writeArrayFieldStart("mentions");
    for (Mention mention : listing.mentions().items()) {
      MentionJson.write(mention, json);
    }
    json.writeEndArray();
    writeNext(listing.mentions(), json);
  }

  private static void writeHits(SearchPage page, JsonGenerator json) throws IOException {
    json.writeNumberField("total", page.total());
    json.writeBooleanField("total_is_exact", page.totalIsExact());
    json.writeArrayFieldStart("entities");
    for (SearchPage.Result result : page.results()) {
      json.writeStartObject();
      writeEntity(result.hit().entity(), json);
      json.writeNumberField("score", result.hit().score());
      writeMatched(result.matched(), json);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeStringField("next", page.next() == null ? null : page.next().format());
  }

  public static void writeMatched(List<SearchPage.Reason> reasons, JsonGenerator json)
      throws IOException {
    json.writeArrayFieldStart("matched");
    for (SearchPage.Reason reason : reasons) {
      json.writeStartObject();
      json.writeStringField("key", reason.key());
      json.writeStringField("value", reason.value());
      if (reason.mentions() > 0) {
        json.writeNumberField("mentions", reason.mentions());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeConflicts(
      ResultPage<Conflict> page, boolean withReplaced, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("conflicts");
    for (Conflict conflict : page.items()) {
      if (!withReplaced && conflict.isOutdated()) {
        continue;
      }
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

  public static void writeEntity(EntityPreview entity, JsonGenerator json) throws IOException {
    json.writeStringField("id", entity.id());
    json.writeStringField("type", entity.type().label());
    json.writeStringField("name", entity.name());
    json.writeNumberField("size", entity.size());
    json.writeObjectField("attrs", entity.attrs());
    writeSources(entity, json);
  }

  public static void writeSources(EntityPreview entity, JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("sources");
    for (Map.Entry<String, Long> source : entity.sources().entrySet()) {
      json.writeNumberField(source.getKey(), source.getValue());
    }
    json.writeEndObject();
  }

  private static void writeMention(String field, Mention mention, JsonGenerator json)
      throws IOException {
    json.writeFieldName(field);
    MentionJson.write(mention, json);
  }

  public static void writeNext(ResultPage<?> page, JsonGenerator json) throws IOException {
    json.writeStringField("next", page.next() == null ? null : page.next().format());
  }
}
