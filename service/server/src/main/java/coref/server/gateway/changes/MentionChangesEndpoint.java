package coref.server.gateway.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.client.ApiConstants;
import coref.dataflow.KeyRange;
import coref.inference.schema.EntityIds;
import coref.query.changelog.EpochSummary;
import coref.query.changes.ChangeLogReader;
import coref.query.results.HandleRange;
import coref.query.shard.ChangeLogQueries.Stay;
import coref.query.shard.ShardClient;
import coref.query.transport.ShardTransport;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.endpoints.SnapshotEndpoints;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.changelog.ChangeLogState;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The net changes of mentions between two snapshots, and the past of one mention. */
public record MentionChangesEndpoint(
    Deployment deployment,
    SnapshotSelector epochs,
    SnapshotEndpoints snapshots,
    QueryEndpoints queries) {
  public static final String FROM_HEADER = "Coref-From";
  public static final String HISTORY_HEADER = "Coref-History";

  private record Selection(HandleRange mentions, KeyRange entities) {}

  private record Past(List<Stay> stays, Map<Long, EpochSummary> summaries, long since) {}

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    HandleRange entities = SnapshotEndpoints.slice(request, "entity_part");
    Selection selection =
        new Selection(
            SnapshotEndpoints.slice(request, "part"),
            new KeyRange(entities.first(), entities.last()));
    EpochOrTime from = EpochOrTime.parse("from", request.parameter("from"));
    snapshots.admitStream(request);
    return epochs.readLatest(
        request,
        EpochRange.answeringRefusals(
            newest ->
                EpochRange.of(
                        from,
                        EpochOrTime.end(request, newest),
                        request.parameter("history"),
                        logOf(newest),
                        epochs)
                    .thenCompose(range -> chooseSnapshot(request, selection, range, newest))));
  }

  /** The newest snapshot stands in for the range's last for as long as it has all of its bodies. */
  private CompletableFuture<ApiResponse> chooseSnapshot(
      ApiRequest request, Selection selection, EpochRange range, Manifest newest) {
    ChangeLogState log = newest.changeLog();
    boolean standsIn =
        range.from() >= Math.max(1, log.since()) && range.to() >= log.lastReplacement();
    if (standsIn || range.to() == newest.epoch()) {
      return stream(request, selection, range, newest);
    }
    return epochs
        .retained(range.to())
        .thenCompose(
            last -> {
              if (last.isPresent()) {
                return stream(request, selection, range, last.get());
              }
              range.requireLoggedIn(newest);
              throw new ProblemException(
                  410,
                  "Epoch %d is no longer retained, and the newest cannot stand in for it. Leave \"to\" out, to get the changes up to the newest."
                      .formatted(range.to()));
            });
  }

  private CompletableFuture<ApiResponse> stream(
      ApiRequest request, Selection selection, EpochRange range, Manifest snapshot) {
    range.requireLoggedIn(snapshot);
    ChangeLogReader log = logOf(snapshot);
    return snapshots.stream(
            request,
            snapshot,
            SnapshotEndpoints.NDJSON,
            selection.mentions,
            rest -> log.lines(range.from(), range.to(), rest, selection.entities))
        .thenApply(
            first ->
                first
                    .withHeader(ApiConstants.EPOCH_HEADER, Long.toString(range.to()))
                    .withHeader(FROM_HEADER, Long.toString(range.from()))
                    .withHeader(HISTORY_HEADER, snapshot.provenance().historyId()));
  }

  private ChangeLogReader logOf(Manifest snapshot) {
    ShardTransport shards = deployment.shards(snapshot, /* bulk= */ true);
    return new ChangeLogReader(
        snapshot, new ShardClient(snapshot.epoch(), snapshot.sharding(), shards));
  }

  public CompletableFuture<ApiResponse> history(ApiRequest request) {
    return epochs.readLatest(
        request,
        snapshot ->
            queries
                .reading(
                    request,
                    1,
                    reader ->
                        past(new ChangeLogReader(snapshot, reader.shards()), request.argument()),
                    MentionChangesEndpoint::write)
                .apply(snapshot));
  }

  private static CompletableFuture<Optional<Past>> past(ChangeLogReader log, String id) {
    return log.history(id)
        .thenCompose(
            stays ->
                stays.isEmpty()
                    ? completedFuture(Optional.empty())
                    : log.summaries(stays.stream().mapToLong(Stay::epoch))
                        .thenApply(known -> Optional.of(new Past(stays, known, log.since()))));
  }

  private static void write(Past past, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("history");
    for (Stay stay : past.stays) {
      EpochSummary summary = past.summaries.get(stay.epoch());
      json.writeStartObject();
      json.writeNumberField("epoch", stay.epoch());
      json.writeStringField("time", summary == null ? null : summary.time().toString());
      json.writeStringField("entity", EntityIds.format(stay.entity()));
      json.writeEndObject();
    }
    json.writeEndArray();
    // Nothing is older than epoch 1.
    json.writeBooleanField("complete", past.since <= 1 || past.stays.get(0).epoch() > past.since);
  }
}
