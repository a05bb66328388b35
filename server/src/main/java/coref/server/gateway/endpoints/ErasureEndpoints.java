package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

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
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Takes requests to erase a mention, and to purge the disks of those erased. See docs/erasure.md.
 */
public final class ErasureEndpoints implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 10;

  /**
   * How long a request waits for its mention to be published, before the client has to ask again.
   */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(200, MILLISECONDS);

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

  public CompletableFuture<ApiResponse> erase(ApiRequest request) {
    MentionJson.checkId(request.argument());
    long giveUpAt = System.nanoTime() + MAX_WAIT.toNanos();
    // By promise 5, that epoch holds every mention that was acknowledged before this request.
    return epochs
        .latest()
        .thenCompose(newest -> eraseOncePublished(request, newest.epoch() + 2, giveUpAt))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /**
   * A mistyped id has to be refused, or the mention that was meant would stay. So an id that the
   * newest snapshot lacks is looked for again, until a snapshot holds all that was acknowledged.
   */
  private CompletableFuture<ApiResponse> eraseOncePublished(
      ApiRequest request, long completeEpoch, long giveUpAt) {
    String id = request.argument();
    return epochs
        .latest()
        .thenCompose(
            snapshot ->
                queries
                    .reader(snapshot)
                    .mention(id)
                    .thenCompose(
                        found -> {
                          if (found.isPresent()) {
                            return audit
                                .record(request, "erase", Map.of("mention", id))
                                .thenCompose(recorded -> store(id));
                          }
                          return snapshot.epoch() >= completeEpoch
                              ? completedFuture(unknown(id, snapshot.epoch()))
                              : lookAgain(request, snapshot, completeEpoch, giveUpAt);
                        })
                    .exceptionallyCompose(
                        failure ->
                            failure.getCause() instanceof MentionErasedException
                                ? audit
                                    .record(request, "erase", Map.of("mention", id))
                                    .thenApply(recorded -> reply(id, "erased"))
                                : failedFuture(failure)));
  }

  private CompletableFuture<ApiResponse> lookAgain(
      ApiRequest request, Manifest snapshot, long completeEpoch, long giveUpAt) {
    if (System.nanoTime() - giveUpAt > 0) {
      throw ProblemException.unavailable(
          "No snapshot has the mention \"%s\" yet, but it may be among those that wait for one. Send this again shortly. Nothing was changed."
              .formatted(request.argument()));
    }
    // The log may have been trimmed since, so even with nothing waiting the newest is read again.
    return blocking
        .call(() -> deployment.storage().log().cut(snapshot.cut()).mentionsSince(snapshot.cut()))
        .thenComposeAsync(
            waiting -> eraseOncePublished(request, waiting == 0 ? 0 : completeEpoch, giveUpAt),
            AFTER_A_PAUSE);
  }

  private CompletableFuture<ApiResponse> store(String id) {
    return ingest
        .storeOne(LogEntry.of(List.of(Mention.tombstone(id))).get(0), reply(id, "pending"))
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
        .withHeader(SnapshotSelector.HEADER, Long.toString(epoch));
  }

  @Override
  public void close() {
    blocking.close();
  }
}
