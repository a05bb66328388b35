package coref.server.gateway.analysis;

import com.fasterxml.jackson.core.JsonGenerator;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import coref.common.BadInputException;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.RelationJson;
import coref.model.text.DateRange;
import coref.query.SnapshotReader;
import coref.query.links.DocumentReader;
import coref.query.links.DocumentReader.DocumentPage;
import coref.query.links.LinkFilter;
import coref.query.links.LinkPart;
import coref.query.links.LinkReader;
import coref.query.links.LinkReader.LinkPage;
import coref.query.links.LinkReader.LinkRequest;
import coref.query.links.NetworkReader;
import coref.query.links.NetworkReader.NetworkRequest;
import coref.query.links.PathFinder;
import coref.query.links.PathFinder.PathRequest;
import coref.query.results.PageCursor;
import coref.server.gateway.backend.AdmissionQueue;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.endpoints.QueryEndpoints.ResultWriter;
import coref.server.gateway.endpoints.QueryEndpoints.SnapshotQuery;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Whom a filing names, and how entities are linked: directly, along paths, and as owners. */
public final class LinkEndpoints {
  private static final int MIN_SAMPLE = 100;
  private static final int MAX_QUICK_SAMPLE = 500;
  private static final int DEFAULT_PATH_HOPS = 4;
  private static final int DEFAULT_PATHS = 10;
  private static final int DEFAULT_NETWORK_HOPS = 2;
  private static final int DEFAULT_NETWORK_ENTITIES = 5000;
  private static final int CACHED_BYTES = 16 << 20;

  private final QueryEndpoints queries;
  private final Executor executor;

  /**
   * One beside a hub takes a quarter of a node's memory for requests. If many began at once, nearly
   * all would be refused halfway.
   */
  private final AdmissionQueue walks = new AdmissionQueue(3, Duration.ofSeconds(4));

  /** They expire by themselves, so that nothing of an erased mention stays in an idle gateway. */
  private final Cache<LinkPart.Key, LinkPart> parts =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(Duration.ofMinutes(1))
          .scheduler(Scheduler.systemScheduler())
          .maximumWeight(CACHED_BYTES)
          .weigher((LinkPart.Key key, LinkPart part) -> part.bytes())
          .build();

  public LinkEndpoints(QueryEndpoints queries, Executor executor) {
    this.queries = queries;
    this.executor = executor;
  }

  public CompletableFuture<ApiResponse> document(ApiRequest request) {
    int limit = request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    PageCursor cursor = QueryEndpoints.cursor(request);
    return queries.<DocumentPage>answer(
        request,
        cursor,
        limit,
        reader -> new DocumentReader(reader).read(request.argument(), limit, cursor),
        (page, json) -> writeDocument(request.argument(), page, json));
  }

  public CompletableFuture<ApiResponse> links(ApiRequest request) {
    LinkRequest wanted =
        new LinkRequest(
            request.argument(),
            type(request),
            request.parameter("shared_with"),
            filter(request),
            request.parameter("sample") == null
                ? 0
                : integer(request, "sample", 0, MIN_SAMPLE, LinkReader.MAX_OWN_MENTIONS),
            request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT),
            QueryEndpoints.cursor(request));
    SnapshotQuery<LinkPage> query =
        reader -> new LinkReader(reader, executor, parts.asMap()).read(wanted);
    return wanted.sample() == 0 || wanted.sample() > MAX_QUICK_SAMPLE
        ? answerInTurn(request, wanted.cursor(), query, writer(request)::writeLinks)
        : answer(request, wanted.cursor(), query, writer(request)::writeLinks);
  }

  public CompletableFuture<ApiResponse> paths(ApiRequest request) {
    PathRequest wanted =
        new PathRequest(
            entityId(request, "from"),
            entityId(request, "to"),
            integer(request, "max_hops", DEFAULT_PATH_HOPS, 1, PathFinder.MAX_HOPS),
            request.limit(DEFAULT_PATHS, PathFinder.MAX_PATHS),
            filter(request));
    return answerInTurn(
        request,
        null,
        reader -> PathFinder.find(reader, executor, wanted),
        writer(request)::writePaths);
  }

  public CompletableFuture<ApiResponse> network(ApiRequest request) {
    NetworkRequest wanted =
        new NetworkRequest(
            request.argument(),
            integer(request, "hops", DEFAULT_NETWORK_HOPS, 1, NetworkReader.MAX_HOPS),
            type(request),
            filter(request),
            request.limit(DEFAULT_NETWORK_ENTITIES, NetworkReader.MAX_ENTITIES));
    return answerInTurn(
        request,
        null,
        reader -> NetworkReader.read(reader, executor, wanted),
        (network, json) -> writer(request).writeNetwork(network, /* ofOwners= */ false, json));
  }

  public CompletableFuture<ApiResponse> owners(ApiRequest request) {
    DateRange on = filter(request).on();
    int limit = request.limit(DEFAULT_NETWORK_ENTITIES, NetworkReader.MAX_ENTITIES);
    return answerInTurn(
        request,
        null,
        reader -> NetworkReader.readOwners(reader, executor, request.argument(), on, limit),
        (network, json) -> writer(request).writeNetwork(network, /* ofOwners= */ true, json));
  }

  private <T> CompletableFuture<ApiResponse> answerInTurn(
      ApiRequest request, PageCursor cursor, SnapshotQuery<T> query, ResultWriter<T> writer) {
    return walks.submit(() -> answer(request, cursor, query, writer));
  }

  private <T> CompletableFuture<ApiResponse> answer(
      ApiRequest request, PageCursor cursor, SnapshotQuery<T> query, ResultWriter<T> writer) {
    return queries.answer(request, cursor, QueryEndpoints.EXPENSIVE_QUERY_ITEMS, query, writer);
  }

  private static LinkJson writer(ApiRequest request) {
    return new LinkJson(request.memory()::charge);
  }

  private static Mention.Type type(ApiRequest request) {
    String type = request.parameter("type");
    return type == null ? null : MentionJson.type(type);
  }

  private static String entityId(ApiRequest request, String name) {
    if (request.parameter(name) == null) {
      throw new BadInputException("\"%s\" is missing; give an entity's id".formatted(name));
    }
    return request.parameter(name);
  }

  private static int integer(ApiRequest request, String name, int otherwise, int min, int max) {
    int value = request.integer(name, otherwise);
    if (value < min || value > max) {
      throw new BadInputException(
          "\"%s\" is %d; expected %d to %d".formatted(name, value, min, max));
    }
    return value;
  }

  /** A route refuses those of these parameters that it does not describe. */
  private static LinkFilter filter(ApiRequest request) {
    String kind = request.parameter("kind");
    String on = request.parameter("on");
    return new LinkFilter(
        kind == null ? null : RelationJson.checkKind(kind),
        direction(request.parameter("direction")),
        DateRange.of("on", on, "on", on),
        DateRange.of(
            "date_from", request.parameter("date_from"), "date_to", request.parameter("date_to")));
  }

  private static LinkFilter.Direction direction(String word) {
    if (word == null) {
      return null;
    }
    return switch (word) {
      case "in" -> LinkFilter.Direction.IN;
      case "out" -> LinkFilter.Direction.OUT;
      default ->
          throw new BadInputException(
              "\"direction\" is \"%s\"; expected in or out".formatted(word));
    };
  }

  private static void writeDocument(String id, DocumentPage page, JsonGenerator json)
      throws IOException {
    json.writeStringField("id", id);
    json.writeNumberField("size", page.size());
    json.writeBooleanField("sampled", !page.complete());
    json.writeArrayFieldStart("mentions");
    for (DocumentReader.NamedMention named : page.mentions().items()) {
      writeMention(named.mention(), named.entity(), json);
    }
    json.writeEndArray();
    QueryEndpoints.writeNext(page.mentions(), json);
  }

  static void writeMention(Mention mention, String entity, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeFieldName("mention");
    MentionJson.write(mention, json);
    json.writeStringField("entity", entity);
    json.writeEndObject();
  }
}
