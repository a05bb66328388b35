package coref.server.gateway.analysis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.primitives.Bytes;
import coref.client.ApiConstants;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;
import coref.query.CompletableFutures;
import coref.query.SnapshotReader;
import coref.query.names.NameSpelling;
import coref.query.screening.RowCandidate;
import coref.query.screening.Screener;
import coref.query.screening.Shortlist;
import coref.query.screening.Shortlist.Limit;
import coref.query.transport.BatchingTransport;
import coref.query.transport.ShardTransport;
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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Screens a list of mentions against one snapshot, and stores none of them. */
public record MatchEndpoint(
    SnapshotSelector epochs,
    RequestBodyReceiver uploads,
    QueryEndpoints queries,
    ScoringExecutor scoring) {
  public static final int MAX_ROWS = 1000;

  /** So many groups of rows are screened at once. Each waits its turn behind other requests. */
  private static final int CONCURRENT_GROUPS = 4;

  /**
   * In a group of a very long list. Its memory grows with the names, of which a row may have many.
   */
  private static final int NAMES_PER_GROUP = 16;

  /** About what one match takes in the reply. */
  private static final long MATCH_BYTES = 300;

  public CompletableFuture<ApiResponse> post(ApiRequest request) {
    Limit limit =
        request.parameter("limit") == null
            ? Screener.DEFAULT_LIMIT
            : Limit.of(request.limit(Screener.DEFAULT_LIMIT.usual(), Screener.MAX_MATCHES));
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
      ApiRequest request, Manifest snapshot, List<Mention> rows, Limit limit, Set<String> sources) {
    request.memory().prepay(MATCH_BYTES * limit.usual() * rows.size());
    ShardTransport shards = queries.reader(snapshot).shards().transport();
    boolean isLong = ScoringExecutor.runsAlone(rows.size());
    SnapshotReader reader =
        new SnapshotReader(snapshot, isLong ? new BatchingTransport(shards) : shards);
    List<CompletableFuture<byte[]>> parts = new ArrayList<>();
    for (List<Mention> group : groupsOf(rows, isLong ? NAMES_PER_GROUP : 1)) {
      CompletableFuture<byte[]> turn =
          parts.size() < CONCURRENT_GROUPS
              ? completedFuture(null)
              : parts.get(parts.size() - CONCURRENT_GROUPS);
      parts.add(
          turn.thenCompose(earlier -> matches(request, snapshot, reader, group, limit, sources))
              .thenApply(matches -> lines(group, matches, request.memory())));
    }
    return CompletableFutures.all(parts)
        .thenApply(
            all ->
                ApiResponse.of("application/x-ndjson", Bytes.concat(all.toArray(byte[][]::new))));
  }

  private static List<List<Mention>> groupsOf(List<Mention> rows, int names) {
    List<List<Mention>> groups = new ArrayList<>();
    int room = 0;
    for (Mention row : rows) {
      if (room <= 0) {
        groups.add(new ArrayList<>());
        room = names;
      }
      groups.get(groups.size() - 1).add(row);
      room -= NameSpelling.allOf(row).size();
    }
    return groups;
  }

  private static byte[] lines(
      List<Mention> rows, List<Shortlist> matches, GatewayMemory.Share memory) {
    return Bytes.concat(
        IntStream.range(0, rows.size())
            .mapToObj(i -> line(rows.get(i), matches.get(i), memory))
            .toArray(byte[][]::new));
  }

  private static byte[] line(Mention row, Shortlist matches, GatewayMemory.Share memory) {
    byte[] line = ApiJson.object(json -> write(row, matches, json));
    memory.charge(line.length);
    return line;
  }

  private CompletableFuture<List<Shortlist>> matches(
      ApiRequest request,
      Manifest snapshot,
      SnapshotReader reader,
      List<Mention> rows,
      Limit limit,
      Set<String> sources) {
    if (request.http().response().closed()) {
      throw ProblemException.unavailable("The client has hung up.");
    }
    if (snapshot.resolution().mentions() == 0) {
      return completedFuture(Collections.nCopies(rows.size(), Shortlist.EMPTY));
    }
    return scoring.withRows(
        snapshot,
        reader,
        scorer -> {
          Screener screener = new Screener(reader, scorer, scoring.executor());
          return CompletableFutures.all(
              rows.stream().map(row -> screener.matches(row, limit, sources)).toList());
        });
  }

  private static void write(Mention row, Shortlist matches, JsonGenerator json) throws IOException {
    json.writeStringField("id", row.id());
    json.writeArrayFieldStart("matches");
    for (RowCandidate match : matches.candidates()) {
      json.writeStartObject();
      json.writeObjectFieldStart("entity");
      QueryEndpoints.writeEntity(match.fit().entity(), json);
      json.writeEndObject();
      json.writeNumberField("confidence", match.confidence());
      json.writeNumberField("name_score", match.nameScore());
      QueryEndpoints.writeMatched(match.matched(), json);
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
    if (matches.gap() != null) {
      json.writeStringField("incomplete", matches.gap().label());
    }
  }
}
