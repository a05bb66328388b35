package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.server.Pool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.EpochHealth;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.backend.Metrics;
import coref.server.gateway.http.Json;
import coref.server.gateway.http.Problem;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.IdleProgress;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What operators and their tools ask. */
public final class Operations {
  private static final int PATIENCE_SECONDS = 5;
  private static final int METRICS_TIMEOUT_SECONDS = 1;
  private static final int OUTAGE_TIMEOUT_SECONDS = 2;

  private final Deployment deployment;
  private final Epochs epochs;
  private final Ingest ingest;
  private final Metrics metrics;
  private final Pool blocking;
  private final Reply openApi;

  public Operations(
      Deployment deployment, Epochs epochs, Ingest ingest, Metrics metrics, Pool blocking)
      throws IOException {
    this.deployment = deployment;
    this.epochs = epochs;
    this.ingest = ingest;
    this.metrics = metrics;
    this.blocking = blocking;
    try (InputStream file = Operations.class.getResourceAsStream("/openapi.json")) {
      openApi = Reply.of(Reply.JSON, file.readAllBytes());
    }
  }

  public CompletableFuture<Reply> health(Request request) {
    return completedFuture(saying("alive"));
  }

  public CompletableFuture<Reply> readiness(Request request) {
    deployment
        .obstacle()
        .ifPresent(
            obstacle -> {
              throw Problem.unavailable(obstacle);
            });
    return epochs.readLatest(
        snapshot -> {
          epochs.requireUpgraded(snapshot);
          return completedFuture(saying("ready"));
        });
  }

  public CompletableFuture<Reply> openApi(Request request) {
    return completedFuture(openApi);
  }

  public CompletableFuture<Reply> status(Request request) {
    return epochs
        .readLatest(
            snapshot ->
                blocking
                    .call(() -> status(snapshot, deployment.describe()))
                    .orTimeout(PATIENCE_SECONDS, SECONDS))
        .exceptionallyCompose(this::explainOutage);
  }

  private CompletableFuture<Reply> explainOutage(Throwable failure) {
    return blocking
        .call(deployment::outage)
        .completeOnTimeout(Optional.empty(), OUTAGE_TIMEOUT_SECONDS, SECONDS)
        .exceptionally(unknown -> Optional.empty())
        .thenCompose(
            cause -> failedFuture(cause.isPresent() ? Problem.unavailable(cause.get()) : failure));
  }

  /** The part of the status that is cheap enough for every feed to poll. */
  public CompletableFuture<Reply> epochStatus(Request request) {
    return epochs.readLatest(
        snapshot ->
            blocking
                .call(() -> epochHealth(snapshot))
                .orTimeout(PATIENCE_SECONDS, SECONDS)
                .thenApply(
                    health -> Reply.object(json -> json.writeObjectField("epochs", health))));
  }

  /** The other metrics are served even if the storage is out of reach. */
  public CompletableFuture<Reply> metrics(Request request) {
    return blocking
        .call(
            () -> {
              EpochPointer pointer = deployment.storage().pointer();
              metrics.saw(pointer.attempts(), pointer.damage(), pointer.idleProgress());
              return null;
            })
        .orTimeout(METRICS_TIMEOUT_SECONDS, SECONDS)
        .handle((done, failure) -> metrics.scrape());
  }

  private EpochHealth epochHealth(Manifest snapshot) throws IOException {
    return EpochHealth.of(deployment.storage().pointer().attempts(), snapshot);
  }

  private Reply status(Manifest snapshot, Map<String, Object> description) throws IOException {
    EpochHealth health = epochHealth(snapshot);
    var lost = SalvageEndpoints.describe(deployment.storage().pointer(), snapshot);
    IdleProgress idle = deployment.storage().pointer().idleProgress();
    return Reply.object(
        json -> {
          json.writeObjectFieldStart("snapshot");
          Snapshots.writeFigures(snapshot, json);
          json.writeEndObject();
          json.writeObjectField("epochs", health);
          json.writeObjectField("lost", lost);
          json.writeObjectFieldStart("idle_search");
          json.writeBooleanField("converged", !idle.hasWork(snapshot.resolution()));
          json.writeNumberField("pass", idle.pass());
          json.writeNumberField("slices_done", idle.slice());
          json.writeNumberField("slices", idle.slices());
          json.writeNumberField("gain", idle.gain());
          json.writeNumberField("epochs", idle.epochs());
          json.writeEndObject();
          json.writeNumberField("waiting", ingest.waiting(snapshot));
          json.writeStringField("format", snapshot.provenance().format().label());
          json.writeBooleanField("upgrading", snapshot.needsUpgrade());
          Json.writeAll(description, json);
        });
  }

  public CompletableFuture<Reply> refit(Request request) {
    return askDistributor(EpochPointer::requestRefit);
  }

  public CompletableFuture<Reply> retryQuarantine(Request request) {
    return askDistributor(EpochPointer::requestRetry);
  }

  /** A durable request for the next epoch. */
  private interface DurableRequest {
    void store(EpochPointer pointer) throws IOException;
  }

  private CompletableFuture<Reply> askDistributor(DurableRequest request) {
    return blocking
        .call(
            () -> {
              request.store(deployment.storage().pointer());
              deployment.wake();
              return saying("requested").withStatus(202);
            })
        .orTimeout(PATIENCE_SECONDS, SECONDS);
  }

  private static Reply saying(String status) {
    return Reply.object(json -> json.writeStringField("status", status));
  }
}
