package coref.server.gateway.growth;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.dataflow.Sharding;
import coref.model.mentions.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Takes the request to double the shards. It names their new number, so it is safe to repeat. */
public record SplitEndpoint(
    Deployment deployment, SnapshotSelector epochs, BoundedThreadPool blocking) {
  private static final int TIMEOUT_SECONDS = 5;

  public CompletableFuture<ApiResponse> split(ApiRequest request) {
    int wanted = request.integer("shards", 0);
    if (wanted < 1 || wanted > Sharding.BUCKETS) {
      throw new BadInputException(
          "\"shards\" is missing or out of range; give twice the present number, and at most "
              + Sharding.BUCKETS);
    }
    return epochs.readLatest(
        snapshot ->
            blocking.call(() -> store(wanted, snapshot)).orTimeout(TIMEOUT_SECONDS, SECONDS));
  }

  private ApiResponse store(int wanted, Manifest newest) throws IOException {
    int shards = newest.sharding().shards();
    if (wanted == 2 * shards) {
      deployment.storage().pointer().requests().requestShards(wanted);
      deployment.wake();
    } else if (!newest.hasOrHadShards(wanted)) {
      throw new ProblemException(
          409,
          "\"shards\" is %d, but the service has %d, and a split makes %d of them. Nothing was changed."
              .formatted(wanted, shards, 2 * shards));
    }
    return ApiResponse.object(json -> json.writeStringField("status", "requested")).withStatus(202);
  }
}
