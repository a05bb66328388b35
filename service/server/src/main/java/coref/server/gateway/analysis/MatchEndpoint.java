package coref.server.gateway.analysis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.primitives.Bytes;
import coref.client.ApiConstants;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;
import coref.query.CompletableFutures;
import coref.query.screening.Screener;
import coref.query.screening.Screener.Match;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.endpoints.ScoringExecutor;
import coref.server.gateway.endpoints.ValidatedMentions;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.GatewayMemory;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.snapshot.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Screens a list of mentions against one snapshot, and stores none of them. */
public record MatchEndpoint(
    SnapshotSelector epochs,
    RequestBodyReceiver uploads,
    QueryEndpoints queries,
    ScoringExecutor scoring) {
  public static final int MAX_ROWS = 1000;

  /** So many rows of a request are screened at once. Each waits its turn behind other requests. */
  private static final int CONCURRENT_ROWS = 4;

  /** About what one match takes in the reply. */
  private static final long MATCH_BYTES = 300;

  public CompletableFuture<ApiResponse> post(ApiRequest request) {
    int limit = request.limit(Screener.DEFAULT_MATCHES, Screener.MAX_MATCHES);
    Set<String> sources = QueryEndpoints.sources(request);
    return uploads
        .receiveSmall(request, ApiConstants.MAX_MATCH_BYTES)
        .thenApplyAsync(body -> parse(body, request.memory()), scoring.executor())
        .thenCompose(
            rows ->
                epochs.readLatest(
                    request,
                    snapshot ->
                        scoring.admitList(
                            rows.size(),
                            () ->
                                requireKnown(sources, snapshot)
                                    .thenCompose(
                                        known ->
                                            answer(request, snapshot, rows, limit, sources)))));
  }

  private CompletableFuture<Void> requireKnown(Set<String> sources, Manifest snapshot) {
    return sources.isEmpty()
        ? completedFuture(null)
        : queries.reader(snapshot).sources().requireKnown(sources);
  }

  private static List<Mention> parse(byte[] body, GatewayMemory.Share memory) {
    List<Mention> rows = new ArrayList<>();
    try {
      ValidatedMentions.read(
          new ByteArrayInputStream(body),
          Long.MAX_VALUE,
          row -> {
            if (rows.size() == MAX_ROWS) {
              throw new ProblemException(
                  413,
                  "There are over %d rows; send them in several requests, as `coref match` does."
                      .formatted(MAX_ROWS));
            }
            ByteWriter packed = new ByteWriter();
            row.writeTo(packed);
            memory.chargeExpansion(packed.size());
            rows.add(row);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows;
  }

  private CompletableFuture<ApiResponse> answer(
      ApiRequest request, Manifest snapshot, List<Mention> rows, int limit, Set<String> sources) {
    request.memory().prepay(MATCH_BYTES * limit * rows.size());
    List<CompletableFuture<byte[]>> lines = new ArrayList<>();
    for (Mention row : rows) {
      CompletableFuture<byte[]> turn =
          lines.size() < CONCURRENT_ROWS
              ? completedFuture(null)
              : lines.get(lines.size() - CONCURRENT_ROWS);
      lines.add(
          turn.thenCompose(earlier -> matches(request, snapshot, row, limit, sources))
              .thenApply(matches -> line(row, matches, request.memory())));
    }
    return CompletableFutures.all(lines)
        .thenApply(
            all ->
                ApiResponse.of("application/x-ndjson", Bytes.concat(all.toArray(byte[][]::new))));
  }

  private static byte[] line(Mention row, List<Match> matches, GatewayMemory.Share memory) {
    byte[] line = ApiJson.object(json -> write(row, matches, json));
    memory.charge(line.length);
    return line;
  }

  private CompletableFuture<List<Match>> matches(
      ApiRequest request, Manifest snapshot, Mention row, int limit, Set<String> sources) {
    if (request.http().response().closed()) {
      throw ProblemException.unavailable("The client has hung up.");
    }
    return snapshot.resolution().mentions() == 0
        ? completedFuture(List.of())
        : scoring.withRow(
            snapshot,
            scorer ->
                new Screener(queries.reader(snapshot), scorer, scoring.executor())
                    .matches(row, limit, sources));
  }

  private static void write(Mention row, List<Match> matches, JsonGenerator json)
      throws IOException {
    json.writeStringField("id", row.id());
    json.writeArrayFieldStart("matches");
    for (Match match : matches) {
      json.writeStartObject();
      json.writeObjectFieldStart("entity");
      QueryEndpoints.writeEntity(match.fit().entity(), json);
      json.writeEndObject();
      json.writeNumberField("confidence", match.confidence());
      json.writeNumberField("name_score", match.nameScore());
      json.writeBooleanField("estimated", match.fit().estimated());
      json.writeArrayFieldStart("terms");
      for (Map.Entry<String, Long> term : match.fit().terms().entrySet()) {
        if (term.getValue() != 0) {
          json.writeStartObject();
          json.writeStringField("name", term.getKey());
          json.writeNumberField("score", term.getValue());
          json.writeEndObject();
        }
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
