package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.client.ApiConstants;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.query.results.MentionErasedException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.ingest.WaitingMentions;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Takes requests to erase a mention, and to purge the disks of those erased. See docs/erasure.md.
 */
public final class ErasureEndpoints implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 10;

  /** How long a request searches the log, before the client has to ask again. */
  private static final Duration MAX_SEARCH = Duration.ofSeconds(5);

  private final WaitingMentions waiting = new WaitingMentions();
  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final IngestEndpoint ingest;
  private final QueryEndpoints queries;
  private final AuditTrail audit;
  private final BoundedThreadPool blocking = new BoundedThreadPool("erasures", 4);

  public ErasureEndpoints(
      Deployment deployment,
      SnapshotSelector epochs,
      IngestEndpoint ingest,
      QueryEndpoints queries,
      AuditTrail audit) {
    this.audit = audit;
    this.deployment = deployment;
    this.epochs = epochs;
    this.ingest = ingest;
    this.queries = queries;
  }

  /**
   * A mistyped id has to be refused, or the mention that was meant would stay. So an id that the
   * newest snapshot lacks is looked for in the log. That needs no epoch, since the mention may be
   * what holds them up.
   */
  public CompletableFuture<ApiResponse> erase(ApiRequest request) {
    MentionJson.checkId(request.argument());
    long giveUpAt = System.nanoTime() + MAX_SEARCH.toNanos();
    return eraseOr(request, snapshot -> eraseWaiting(request, snapshot, giveUpAt))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /** Erases a mention that the newest snapshot has, or had. */
  private CompletableFuture<ApiResponse> eraseOr(
      ApiRequest request, Function<Manifest, CompletableFuture<ApiResponse>> otherwise) {
    String id = request.argument();
    return epochs
        .latest()
        .thenCompose(
            snapshot ->
                queries
                    .reader(snapshot, request)
                    .isStoredOrWithdrawn(id)
                    .thenCompose(
                        found ->
                            found
                                ? record(request).thenCompose(recorded -> store(id))
                                : otherwise.apply(snapshot))
                    .exceptionallyCompose(
                        failure ->
                            failure.getCause() instanceof MentionErasedException
                                ? record(request)
                                    .thenCompose(recorded -> ingest.keepAsOrder(tombstoneOf(id)))
                                    .thenApply(kept -> reply(id, "erased"))
                                : failedFuture(failure)));
  }

  private CompletableFuture<ApiResponse> eraseWaiting(
      ApiRequest request, Manifest snapshot, long giveUpAt) {
    String id = request.argument();
    return blocking
        .call(() -> waiting.search(id, deployment.storage().log(), snapshot.cut(), giveUpAt))
        .handle(
            (outcome, failure) -> {
              if (outcome == WaitingMentions.Outcome.FOUND) {
                return record(request).thenCompose(recorded -> store(id));
              }
              // What was trimmed from the log meanwhile is in a newer snapshot.
              return eraseOr(
                  request,
                  newest -> {
                    if (outcome == WaitingMentions.Outcome.ABSENT) {
                      return completedFuture(unknown(id, newest.epoch()));
                    }
                    return newest.epoch() > snapshot.epoch() && System.nanoTime() - giveUpAt < 0
                        ? eraseWaiting(request, newest, giveUpAt)
                        : failedFuture(failure == null ? stillSearching(id) : failure);
                  });
            })
        .thenCompose(reply -> reply);
  }

  private static ProblemException stillSearching(String id) {
    return ProblemException.unavailable(
        "No snapshot has the mention \"%s\" yet, and many wait for one. Send this again, to go on searching those. Nothing was changed."
            .formatted(id));
  }

  private CompletableFuture<Void> record(ApiRequest request) {
    return audit.record(request, "erase", Map.of("mention", request.argument()));
  }

  private static LogEntry tombstoneOf(String id) {
    return LogEntry.of(List.of(Mention.tombstone(id))).get(0);
  }

  private CompletableFuture<ApiResponse> store(String id) {
    return ingest
        .storeOne(tombstoneOf(id), reply(id, "pending"))
        .thenCompose(
            reply ->
                blocking.call(
                    () -> {
                      // So that every node's status has it, before any snapshot does.
                      tracker().countErasureRequest();
                      deployment.wake();
                      return reply;
                    }));
  }

  public CompletableFuture<ApiResponse> purge(ApiRequest request) {
    String gone = request.parameter("gone");
    return blocking
        .call(() -> requireKnownNode(gone))
        .thenCompose(details -> audit.record(request, "purge", details))
        .thenCompose(recorded -> blocking.call(() -> requestPurge(gone)))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /** The node may be null. Returns what the audit trail says of the request. */
  private Map<String, String> requireKnownNode(String gone) throws IOException {
    if (gone != null && !tracker().purgedByNode().containsKey(gone)) {
      throw new ProblemException(
          404,
          "No purge waits for a node \"%s\"; /v1/status lists those that one waits for. Nothing was changed."
              .formatted(gone));
    }
    return gone == null ? Map.of() : Map.of("gone", gone);
  }

  private ApiResponse requestPurge(String gone) throws IOException {
    if (gone != null) {
      tracker().forgetNode(gone);
    }
    tracker().requestPurge();
    deployment.wake();
    return ApiResponse.object(json -> json.writeStringField("status", "requested")).withStatus(202);
  }

  private PurgeTracker tracker() {
    return deployment.storage().pointer().purges();
  }

  private static ApiResponse reply(String id, String status) {
    return ApiResponse.object(
        json -> {
          json.writeStringField("id", id);
          json.writeStringField("status", status);
        });
  }

  private static ApiResponse unknown(String id, long epoch) {
    String detail = "There is no mention \"%s\"; check the id. Nothing was changed.";
    return new ProblemException(404, detail.formatted(id))
        .member("epoch", epoch)
        .toReply()
        .withHeader(ApiConstants.EPOCH_HEADER, Long.toString(epoch));
  }

  @Override
  public void close() {
    blocking.close();
  }
}
