package coref.server.gateway.base;

import coref.client.ApiConstants;
import coref.inference.schema.ResolutionState;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.base.StagedSurvey;
import coref.store.base.StagedSurveys;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the surveys of a base's parts while the service is empty. The first model is fitted to
 * them, and nothing shows that they are true, so all of this needs the admin right.
 */
public final class BaseEndpoints implements AutoCloseable {

  /** The backlog holds the epoch under way and the next, whose sizes vary a little. */
  private static final double EPOCH_SHARE = 0.48;

  private final Deployment deployment;
  private final GatewayLimits limits;
  private final Storage storage;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final AuditTrail audit;
  private final BoundedThreadPool pool = BoundedThreadPool.lowPriority("base", 4);

  public BaseEndpoints(
      Deployment deployment,
      GatewayLimits limits,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      AuditTrail audit) {
    this.deployment = deployment;
    this.limits = limits;
    this.storage = deployment.storage();
    this.epochs = epochs;
    this.uploads = uploads;
    this.audit = audit;
  }

  public CompletableFuture<ApiResponse> state(ApiRequest request) {
    return epochs.readLatest(snapshot -> pool.call(() -> describe(snapshot)));
  }

  private ApiResponse describe(Manifest snapshot) throws IOException {
    long resolving = deployment.mentionsResolving();
    int surveys = snapshot.isEmpty() ? StagedSurveys.countStored(storage.blobs()) : 0;
    long backlog =
        deployment.backlogThatFits(limits.backlogPerShard() * snapshot.sharding().shards());
    ResolutionState held = snapshot.resolution();
    return ApiResponse.object(
        json -> {
          json.writeNumberField("epoch", snapshot.epoch());
          json.writeBooleanField("empty", snapshot.isEmpty());
          json.writeNumberField("surveys", surveys);
          json.writeNumberField("mentions", held.mentions());
          json.writeNumberField("fitted_to", held.model() == null ? 0 : held.model().corpusSize());
          json.writeNumberField("resolving", resolving);
          json.writeNumberField("epoch_size", (long) (EPOCH_SHARE * backlog));
        });
  }

  public CompletableFuture<ApiResponse> addChunk(ApiRequest request) {
    return bodyWhileEmpty(request)
        .thenCompose(body -> pool.call(() -> storage.blobs().write(body, BlobStore.STAGED)))
        .thenApply(
            blob -> ApiResponse.object(json -> json.writeStringField("blob", blob.toString())));
  }

  public CompletableFuture<ApiResponse> addSurvey(ApiRequest request) {
    return bodyWhileEmpty(request)
        .thenApply(StagedSurvey::parse)
        .thenCompose(survey -> pool.call(() -> store(request, survey)));
  }

  private ApiResponse store(ApiRequest request, StagedSurvey survey) throws IOException {
    audit
        .record(request, "survey_base", Map.of("part", survey.part(), "parts", survey.parts()))
        .join();
    survey.store(storage.blobs(), storage.pointer().tickets().nextConfirmedTicket());
    return ApiResponse.object(json -> json.writeStringField("status", "stored"));
  }

  private CompletableFuture<byte[]> bodyWhileEmpty(ApiRequest request) {
    return uploads
        .receiveSmall(request, ApiConstants.MAX_BASE_CHUNK_BYTES)
        .thenCombine(
            epochs.latest(),
            (body, snapshot) -> {
              if (!snapshot.isEmpty()) {
                throw new ProblemException(
                    409, "The service is not empty, so it has its model. Just send the mentions.");
              }
              return body;
            });
  }

  @Override
  public void close() {
    pool.close();
  }
}
