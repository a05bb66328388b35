package coref.server.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.server.Pool;
import coref.store.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What operators and their tools ask. */
final class Operations {
  private static final int PATIENCE_SECONDS = 5;

  private final Deployment deployment;
  private final Epochs epochs;
  private final Ingest ingest;
  private final Pool blocking;
  private final Reply openApi;

  Operations(Deployment deployment, Epochs epochs, Ingest ingest, Pool blocking)
      throws IOException {
    this.deployment = deployment;
    this.epochs = epochs;
    this.ingest = ingest;
    this.blocking = blocking;
    try (InputStream file = Operations.class.getResourceAsStream("/openapi.json")) {
      openApi = Reply.of(Reply.JSON, file.readAllBytes());
    }
  }

  CompletableFuture<Reply> health(Request request) {
    return completedFuture(saying("alive"));
  }

  CompletableFuture<Reply> readiness(Request request) {
    deployment
        .obstacle()
        .ifPresent(
            obstacle -> {
              throw Problem.unavailable(obstacle);
            });
    return epochs.readLatest(snapshot -> completedFuture(saying("ready")));
  }

  CompletableFuture<Reply> openApi(Request request) {
    return completedFuture(openApi);
  }

  CompletableFuture<Reply> status(Request request) {
    return epochs.readLatest(
        snapshot ->
            blocking
                .call(deployment::describe)
                .orTimeout(PATIENCE_SECONDS, SECONDS)
                .thenApply(description -> status(snapshot, description)));
  }

  private Reply status(Manifest snapshot, Map<String, Object> description) {
    return Reply.object(
        json -> {
          json.writeObjectFieldStart("snapshot");
          Snapshots.writeFigures(snapshot, json);
          json.writeEndObject();
          json.writeNumberField("waiting", ingest.waiting(snapshot));
          Json.writeAll(description, json);
        });
  }

  CompletableFuture<Reply> refit(Request request) {
    return blocking
        .call(
            () -> {
              deployment.storage().pointer().requestRefit();
              deployment.wake();
              return saying("requested").withStatus(202);
            })
        .orTimeout(PATIENCE_SECONDS, SECONDS);
  }

  private static Reply saying(String status) {
    return Reply.object(json -> json.writeStringField("status", status));
  }
}
