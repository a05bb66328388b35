package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.BackupHealth;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.EpochHealth;
import coref.server.gateway.backend.GatewayMetrics;
import coref.server.gateway.backend.HealthMetrics;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.PurgeTracker;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What operators and their tools ask. */
public final class OperationsEndpoints {
  private static final int TIMEOUT_SECONDS = 5;
  private static final int SHARDS_PER_STATUS_SECOND = 32;

  /** A client that gives up and asks again finds the connections made. */
  private static final int MAX_STATUS_SECONDS = 28;

  private static final int METRICS_TIMEOUT_SECONDS = 1;
  private static final int OUTAGE_TIMEOUT_SECONDS = 2;

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final IngestEndpoint ingest;
  private final GatewayMetrics metrics;
  private final BoundedThreadPool blocking;
  private final HealthMetrics healthMetrics;
  private final ApiResponse openApi;
  private volatile boolean ready;

  public OperationsEndpoints(
      Deployment deployment,
      SnapshotSelector epochs,
      IngestEndpoint ingest,
      GatewayMetrics metrics,
      HealthMetrics healthMetrics,
      BoundedThreadPool blocking)
      throws IOException {
    this.deployment = deployment;
    this.epochs = epochs;
    this.ingest = ingest;
    this.metrics = metrics;
    this.healthMetrics = healthMetrics;
    this.blocking = blocking;
    metrics.gauge("ready", "1 if /readyz says so", () -> ready ? 1 : 0);
    metrics.gauge(
        "oldest_waiting_seconds",
        "How long the oldest of the waiting mentions has waited",
        () -> ingest.oldestWaiting().toMillis() / 1e3);
    try (InputStream file = OperationsEndpoints.class.getResourceAsStream("/openapi.json")) {
      openApi = ApiResponse.of(ApiResponse.JSON, file.readAllBytes());
    }
  }

  public CompletableFuture<ApiResponse> health(ApiRequest request) {
    return completedFuture(saying("alive"));
  }

  public CompletableFuture<ApiResponse> readiness(ApiRequest request) {
    return completedFuture(request)
        .thenCompose(this::requireReady)
        .exceptionallyCompose(this::explainOutage);
  }

  private CompletableFuture<ApiResponse> requireReady(ApiRequest request) {
    deployment
        .notReadyReason()
        .ifPresent(
            obstacle -> {
              throw ProblemException.unavailable(obstacle);
            });
    return epochs.readLatest(
        snapshot -> {
          epochs.requireSearchable(snapshot);
          return completedFuture(saying("ready"));
        });
  }

  public CompletableFuture<ApiResponse> openApi(ApiRequest request) {
    return completedFuture(openApi);
  }

  public CompletableFuture<ApiResponse> status(ApiRequest request) {
    return epochs
        .readLatest(
            request,
            snapshot ->
                blocking
                    .call(() -> status(snapshot, deployment.describe()))
                    .orTimeout(statusSeconds(snapshot.sharding().shards()), SECONDS))
        .exceptionallyCompose(this::explainOutage);
  }

  /** The status asks every node, and the first one of a gateway has to connect to each. */
  private static long statusSeconds(int shards) {
    return Math.min(MAX_STATUS_SECONDS, TIMEOUT_SECONDS + shards / SHARDS_PER_STATUS_SECOND);
  }

  private CompletableFuture<ApiResponse> explainOutage(Throwable failure) {
    return blocking
        .call(deployment::outageReason)
        .completeOnTimeout(Optional.empty(), OUTAGE_TIMEOUT_SECONDS, SECONDS)
        .exceptionally(unknown -> Optional.empty())
        .thenCompose(
            cause ->
                failedFuture(
                    cause.isPresent() ? ProblemException.unavailable(cause.get()) : failure));
  }

  /** The part of the status that is cheap enough for every feed to poll. */
  public CompletableFuture<ApiResponse> epochStatus(ApiRequest request) {
    return epochs.readLatest(
        request,
        snapshot ->
            blocking
                .call(() -> epochHealth(snapshot))
                .orTimeout(TIMEOUT_SECONDS, SECONDS)
                .thenApply(
                    health -> ApiResponse.object(json -> json.writeObjectField("epochs", health))));
  }

  /** The other metrics are served even if the storage is out of reach. */
  public CompletableFuture<ApiResponse> metrics(ApiRequest request) {
    CompletableFuture<?> recorded =
        blocking
            .call(
                () -> {
                  EpochPointer pointer = deployment.storage().pointer();
                  metrics.recordSnapshot(
                      pointer.progress().attempts(),
                      pointer.progress().dataLoss(),
                      pointer.progress().idleProgress());
                  metrics.recordStalled(deployment.isStalled(ingest.oldestWaiting()));
                  return null;
                })
            .orTimeout(METRICS_TIMEOUT_SECONDS, SECONDS);
    CompletableFuture<?> probed =
        completedFuture(request)
            .thenCompose(this::requireReady)
            .orTimeout(METRICS_TIMEOUT_SECONDS, SECONDS)
            .whenComplete((answer, failure) -> ready = failure == null);
    return CompletableFuture.allOf(
            recorded, probed, healthMetrics.refresh().orTimeout(METRICS_TIMEOUT_SECONDS, SECONDS))
        .handle((done, failure) -> metrics.scrape());
  }

  private PurgeTracker.Pending pendingErasures(Manifest snapshot) throws IOException {
    return deployment.storage().pointer().purges().pending(snapshot.erasures());
  }

  private EpochHealth epochHealth(Manifest snapshot) throws IOException {
    return EpochHealth.of(
        deployment.storage().pointer().progress().attempts(),
        snapshot,
        deployment.isStalled(ingest.oldestWaiting()));
  }

  private ApiResponse status(Manifest snapshot, Map<String, Object> description)
      throws IOException {
    EpochHealth health = epochHealth(snapshot);
    var lost = SalvageEndpoints.describe(deployment.storage().pointer(), snapshot);
    IdleSearchProgress idle = deployment.storage().pointer().progress().idleProgress();
    PurgeTracker.Pending pending = pendingErasures(snapshot);
    BackupHealth backup = BackupHealth.read(deployment.storage().pointer());
    long purgeRequests = deployment.storage().pointer().purges().purgeRequests();
    return ApiResponse.object(
        json -> {
          json.writeObjectFieldStart("snapshot");
          ApiJson.writeFigures(snapshot, json);
          json.writeEndObject();
          json.writeObjectField("epochs", health);
          json.writeObjectField("lost", lost);
          json.writeObjectField("backup", backup);
          json.writeObjectFieldStart("idle_search");
          json.writeBooleanField("converged", !idle.hasWork(snapshot.resolution()));
          json.writeNumberField("pass", idle.pass());
          json.writeNumberField("slices_done", idle.slice());
          json.writeNumberField("slices", idle.slices());
          json.writeNumberField("gain", idle.gain());
          json.writeNumberField("epochs", idle.epochs());
          json.writeEndObject();
          json.writeNumberField("waiting", ingest.waiting(snapshot));
          json.writeNumberField("erasures_pending", pending.erasures());
          json.writeObjectField("purge_waiting_for", pending.waitingFor());
          json.writeObjectFieldStart("purge");
          json.writeNumberField("requests", purgeRequests);
          json.writeNumberField("requests_taken", snapshot.erasures().purgeRequests());
          json.writeNumberField("erasures_wanted", snapshot.erasures().wanted());
          json.writeNumberField("erasures_purged", pending.purged());
          json.writeNumberField("failures", pending.failures());
          json.writeEndObject();
          json.writeStringField("format", snapshot.provenance().format().label());
          json.writeBooleanField("upgrading", snapshot.needsUpgrade());
          ApiJson.writeAll(description, json);
        });
  }

  public CompletableFuture<ApiResponse> refit(ApiRequest request) {
    return storeRequest(OperatorRequests::requestRefit);
  }

  public CompletableFuture<ApiResponse> retryQuarantine(ApiRequest request) {
    return storeRequest(OperatorRequests::requestRetry);
  }

  /** A durable request for the next epoch. */
  private interface DurableRequest {
    void store(OperatorRequests requests) throws IOException;
  }

  private CompletableFuture<ApiResponse> storeRequest(DurableRequest request) {
    return blocking
        .call(
            () -> {
              request.store(deployment.storage().pointer().requests());
              deployment.wake();
              return saying("requested").withStatus(202);
            })
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  private static ApiResponse saying(String status) {
    return ApiResponse.object(json -> json.writeStringField("status", status));
  }
}
