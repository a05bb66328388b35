package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import coref.query.Reconciler;
import coref.query.Reconciler.Candidate;
import coref.query.Reconciler.Row;
import coref.query.index.Entity;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.http.Json;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import coref.server.gateway.http.Target;
import coref.server.gateway.http.Uploads;
import coref.store.snapshot.Manifest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The Reconciliation Service API 0.2, which OpenRefine and its kin speak. */
public record Reconciliation(Epochs epochs, Uploads uploads, Queries queries, Scorers scorers) {
  public static final String PATH = "/v1/reconcile";

  /** Its clients cannot send a header, so this parameter may hold the token instead. */
  public static final String TOKEN = "token";

  private static final int MOST_BYTES = 256 << 10;

  /** A client takes a match without asking anyone, and a false one harms a real person. */
  private static final double CERTAIN = 0.99;

  private record Type(String id, String name) {
    static Type of(Mention.Type type) {
      return new Type(type.label(), type == Mention.Type.PERSON ? "Person" : "Company");
    }
  }

  private record Feature(String id, double value) {}

  private record Result(
      String id,
      String name,
      String description,
      List<Type> type,
      double score,
      boolean match,
      List<Feature> features) {}

  public CompletableFuture<Reply> get(Request request) {
    String batch = request.parameter("queries");
    return (batch == null ? completedFuture(manifest(request)) : answer(batch))
        .thenApply(Reconciliation::forAnyOrigin);
  }

  public CompletableFuture<Reply> post(Request request) {
    return uploads
        .receiveSmall(request.http(), MOST_BYTES)
        .thenApply(form -> Target.parse("", new String(form, ISO_8859_1)).parameters())
        .thenCompose(form -> answer(form.getOrDefault("queries", request.parameter("queries"))))
        .thenApply(Reconciliation::forAnyOrigin);
  }

  /** The specification demands it. A page of another origin still needs a token. */
  private static Reply forAnyOrigin(Reply reply) {
    return reply.withHeader("Access-Control-Allow-Origin", "*");
  }

  private static Reply manifest(Request request) {
    String origin = request.http().scheme() + "://" + request.http().getHeader("Host");
    Map<String, Object> manifest = new LinkedHashMap<>();
    manifest.put("versions", List.of("0.2"));
    manifest.put("name", "coref");
    manifest.put("identifierSpace", origin + "/v1/entities/");
    manifest.put("schemaSpace", origin + "/openapi.json");
    manifest.put("defaultTypes", Stream.of(Mention.Type.values()).map(Type::of).toList());
    manifest.put("view", Map.of("url", origin + "/#/entity?id={{id}}"));
    manifest.put("authentication", Map.of("type", "apiKey", "in", "query", "name", TOKEN));
    manifest.put("batchSize", ReconciliationQueries.MOST_QUERIES);
    return Reply.of(Reply.JSON, Json.bytes(manifest));
  }

  /** One row after another, so that a batch takes no more memory than an explanation. */
  private CompletableFuture<Reply> answer(String batch) {
    Map<String, Row> rows = ReconciliationQueries.parse(batch);
    return epochs.readLatest(
        snapshot -> {
          Map<String, Object> results = new LinkedHashMap<>();
          CompletableFuture<Void> done = completedFuture(null);
          for (String key : rows.keySet()) {
            done =
                done.thenCompose(before -> candidates(rows.get(key), snapshot))
                    .thenApply(found -> found.stream().map(Reconciliation::result).toList())
                    .thenAccept(found -> results.put(key, Map.of("result", found)));
          }
          return done.thenApply(all -> Reply.of(Reply.JSON, Json.bytes(results)));
        });
  }

  private CompletableFuture<List<Candidate>> candidates(Row row, Manifest snapshot) {
    return snapshot.resolution().mentions() == 0
        ? completedFuture(List.of())
        : scorers.with(
            snapshot, scorer -> new Reconciler(queries.reader(snapshot), scorer).candidates(row));
  }

  private static Result result(Candidate candidate) {
    Entity entity = candidate.fit().entity();
    String mentions = entity.size() + (entity.size() == 1 ? " mention" : " mentions");
    if (candidate.fit().estimated()) {
      mentions += ", scored by a sample";
    }
    return new Result(
        entity.id(),
        entity.name(),
        Stream.concat(entity.attrs().values().stream(), Stream.of(mentions)).collect(joining("; ")),
        List.of(Type.of(entity.type())),
        Math.round(10_000 * candidate.chance()) / 100.0,
        candidate.chance() >= CERTAIN && !candidate.fit().estimated(),
        candidate.fit().terms().entrySet().stream()
            .filter(term -> term.getValue() != 0)
            .map(term -> new Feature(term.getKey(), (double) term.getValue() / FixedPoint.NAT))
            .toList());
  }
}
