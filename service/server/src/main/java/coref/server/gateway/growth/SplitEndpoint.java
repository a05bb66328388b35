package coref.server.gateway.growth;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.BadInputException;
import coref.dataflow.Sharding;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Takes the request to double the shards. It names their new number, so it is safe to repeat. */
public record SplitEndpoint(
    Deployment deployment, SnapshotSelector epochs, AuditTrail audit, BoundedThreadPool blocking) {
  private static final int TIMEOUT_SECONDS = 5;

  public CompletableFuture<ApiResponse> split(ApiRequest request) {
    int wanted = request.integer("shards", 0);
    if (wanted < 1 || wanted > Sharding.BUCKETS) {
      throw new BadInputException(
          "\"shards\" is missing or out of range; give twice the present number, and at most "
              + Sharding.BUCKETS);
    }
    return epochs.readLatest(
        snapshot -> {
          boolean isNew = isNew(wanted, snapshot);
          return audit
              .record(request, "split", Map.of())
              .thenCompose(
                  recorded ->
                      blocking
                          .call(() -> store(wanted, isNew))
                          .orTimeout(TIMEOUT_SECONDS, SECONDS));
        });
  }

  private static boolean isNew(int wanted, Manifest newest) {
    int shards = newest.sharding().shards();
    if (wanted != 2 * shards && !newest.hasOrHadShards(wanted)) {
      throw new ProblemException(
          409,
          "\"shards\" is %d, but the service has %d, and a split makes %d of them. Nothing was changed."
              .formatted(wanted, shards, 2 * shards));
    }
    return wanted == 2 * shards;
  }

  private ApiResponse store(int wanted, boolean isNew) throws IOException {
    if (isNew) {
      deployment.storage().pointer().requests().requestShards(wanted);
      deployment.wake();
    }
    return ApiResponse.object(json -> json.writeStringField("status", "requested")).withStatus(202);
  }
}
