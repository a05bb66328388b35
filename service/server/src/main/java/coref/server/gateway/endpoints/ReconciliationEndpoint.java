package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import coref.query.SearchPage.Reason;
import coref.query.index.EntityPreview;
import coref.query.screening.Reconciler;
import coref.query.screening.Reconciler.ReconciliationRow;
import coref.query.screening.RowCandidate;
import coref.query.screening.Shortlist;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.http.RequestTarget;
import coref.server.gateway.http.Route;
import coref.store.snapshot.Manifest;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The Reconciliation Service API 0.2, which OpenRefine and its kin speak. */
public record ReconciliationEndpoint(
    SnapshotSelector epochs,
    RequestBodyReceiver uploads,
    QueryEndpoints queries,
    ScoringExecutor scoringExecutor) {
  public static final String PATH = "/v1/reconcile";

  /** Its clients cannot send a header, so this parameter may hold the token instead. */
  public static final String TOKEN = "token";

  private static final int MAX_BYTES = 256 << 10;

  /** A client takes a match without asking anyone, and a false one harms a real person. */
  private static final double AUTO_MATCH_PROBABILITY = 0.99;

  private record TypeJson(String id, String name) {
    static TypeJson of(Mention.Type type) {
      return new TypeJson(type.label(), type == Mention.Type.PERSON ? "Person" : "Company");
    }
  }

  private record FeatureJson(String id, double value) {}

  private record CandidateJson(
      String id,
      String name,
      String description,
      List<TypeJson> type,
      double score,
      boolean match,
      List<FeatureJson> features) {}

  public CompletableFuture<ApiResponse> get(ApiRequest request) {
    String batch = request.parameter("queries");
    return batch == null ? completedFuture(manifest(request)) : answer(request, batch);
  }

  public CompletableFuture<ApiResponse> post(ApiRequest request) {
    return uploads
        .receiveSmall(request, MAX_BYTES)
        .thenApply(form -> RequestTarget.parse("", new String(form, ISO_8859_1)).parameters())
        .thenApply(form -> form.getOrDefault("queries", ""))
        .thenCompose(
            batch -> answer(request, batch.isEmpty() ? request.parameter("queries") : batch));
  }

  /** A browser asks this before a page of another origin may send its token in a header. */
  public CompletableFuture<ApiResponse> preflight(ApiRequest request) {
    return completedFuture(
        ApiResponse.object(json -> {})
            .withHeader("Access-Control-Allow-Methods", "GET, POST")
            .withHeader("Access-Control-Allow-Headers", "Authorization, Content-Type"));
  }

  /**
   * Applies the specification's rules that come before the check of a token. Every answer, a
   * refusal too, may be read from any origin. The manifest tells how to send a token, so it needs
   * none.
   */
  public static Route open(Route route, HttpServerRequest http, Map<String, String> parameters) {
    http.response().putHeader("Access-Control-Allow-Origin", "*");
    boolean isBare =
        route.method().equals("GET")
            && parameters.isEmpty()
            && !http.headers().contains("Authorization");
    return isBare ? Route.get(PATH, null, route.endpoint()) : route;
  }

  private static ApiResponse manifest(ApiRequest request) {
    // Behind a proxy that ends TLS, the links have to lead to the proxy.
    boolean secure =
        request.http().isSSL() || "https".equals(request.http().getHeader("X-Forwarded-Proto"));
    String origin = (secure ? "https" : "http") + "://" + request.http().getHeader("Host");
    Map<String, Object> manifest = new LinkedHashMap<>();
    manifest.put("versions", List.of("0.2"));
    manifest.put("name", "coref");
    manifest.put("identifierSpace", origin + "/v1/entities/");
    manifest.put("schemaSpace", origin + "/openapi.json");
    manifest.put("defaultTypes", Stream.of(Mention.Type.values()).map(TypeJson::of).toList());
    manifest.put("view", Map.of("url", origin + "/#/entity?id={{id}}"));
    manifest.put("authentication", Map.of("type", "apiKey", "in", "query", "name", TOKEN));
    manifest.put("batchSize", ReconciliationQueryParser.MAX_QUERIES);
    return ApiResponse.of(ApiResponse.JSON, ApiJson.bytes(manifest));
  }

  /** One row after another, so that a batch takes no more memory than an explanation. */
  private CompletableFuture<ApiResponse> answer(ApiRequest request, String batch) {
    Map<String, ReconciliationRow> rows = ReconciliationQueryParser.parse(batch);
    return epochs.readLatest(
        request, snapshot -> scoringExecutor.admitList(rows.size(), () -> answer(rows, snapshot)));
  }

  private CompletableFuture<ApiResponse> answer(
      Map<String, ReconciliationRow> rows, Manifest snapshot) {
    Map<String, Object> results = new LinkedHashMap<>();
    CompletableFuture<Void> done = completedFuture(null);
    for (String key : rows.keySet()) {
      done =
          done.thenCompose(before -> candidates(rows.get(key), snapshot))
              .thenAccept(found -> results.put(key, resultsOf(found)));
    }
    return done.thenApply(all -> ApiResponse.of(ApiResponse.JSON, ApiJson.bytes(results)));
  }

  private CompletableFuture<Shortlist> candidates(ReconciliationRow row, Manifest snapshot) {
    return snapshot.resolution().mentions() == 0
        ? completedFuture(Shortlist.EMPTY)
        : scoringExecutor.withRow(
            snapshot,
            scorer ->
                new Reconciler(queries.reader(snapshot), scorer, scoringExecutor.executor())
                    .candidates(row));
  }

  private static Map<String, Object> resultsOf(Shortlist found) {
    Map<String, Object> results = new LinkedHashMap<>();
    results.put("result", found.candidates().stream().map(ReconciliationEndpoint::result).toList());
    if (found.gap() != null) {
      results.put("incomplete", found.gap().label());
    }
    return results;
  }

  private static CandidateJson result(RowCandidate candidate) {
    EntityPreview entity = candidate.fit().entity();
    String mentions = entity.size() + (entity.size() == 1 ? " mention" : " mentions");
    if (candidate.fit().estimated()) {
      mentions += ", scored by a sample";
    }
    return new CandidateJson(
        entity.id(),
        entity.name(),
        Stream.concat(entity.attrs().values().stream(), Stream.of(mentions)).collect(joining("; ")),
        List.of(TypeJson.of(entity.type())),
        Math.round(10_000 * candidate.probability()) / 100.0,
        candidate.probability() >= AUTO_MATCH_PROBABILITY && !candidate.fit().estimated(),
        features(candidate));
  }

  /** The model's terms in nats, and the evidence that they may not show. */
  private static List<FeatureJson> features(RowCandidate candidate) {
    List<FeatureJson> features = new ArrayList<>();
    candidate
        .fit()
        .terms()
        .forEach(
            (name, term) -> features.add(new FeatureJson(name, (double) term / FixedPoint.NAT)));
    features.removeIf(feature -> feature.value == 0);
    features.add(new FeatureJson("name_score", candidate.nameScore()));
    candidate.matched().stream()
        .map(Reason::key)
        .filter(key -> !key.equals("name"))
        .distinct()
        .forEach(key -> features.add(new FeatureJson("matched_" + key, 1)));
    return features;
  }
}
