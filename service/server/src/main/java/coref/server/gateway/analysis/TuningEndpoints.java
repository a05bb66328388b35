package coref.server.gateway.analysis;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import coref.model.tuning.Calibration;
import coref.model.tuning.Evidence;
import coref.model.tuning.LearningEffect;
import coref.model.tuning.Tuning;
import coref.model.tuning.TuningChange;
import coref.model.tuning.TuningRequest;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import coref.store.worker.BlobModelStore;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Shows and changes the model's strictness, and what it has learned from answers. A change is only
 * stored here. The distributor then applies it by a refit.
 *
 * @param fitter does the work on the answers
 */
public record TuningEndpoints(
    Deployment deployment,
    SnapshotSelector epochs,
    RequestBodyReceiver uploads,
    AuditTrail audit,
    BoundedThreadPool blocking,
    Executor fitter) {
  private static final int MAX_BYTES = 2 << 20;
  private static final int TIMEOUT_SECONDS = 10;

  private record Tunings(Tuning inForce, Tuning wanted) {}

  /** The effect is null if no answers were given. */
  private record Outcome(Tuning tuning, LearningEffect effect) {}

  public CompletableFuture<ApiResponse> get(ApiRequest request) {
    return epochs.readLatest(
        request,
        snapshot ->
            read(snapshot)
                .thenApply(tunings -> ApiResponse.object(json -> write(snapshot, tunings, json))));
  }

  public CompletableFuture<ApiResponse> change(ApiRequest request) {
    boolean preview = request.flag("preview");
    return uploads
        .receiveSmall(request, MAX_BYTES)
        .thenApplyAsync(body -> TuningChangeParser.parse(ApiJson.parseObject(body)), fitter)
        .thenCompose(
            change ->
                epochs.readLatest(
                    snapshot ->
                        read(snapshot)
                            .thenApplyAsync(tunings -> apply(change, tunings.wanted), fitter)
                            .thenCompose(
                                outcome ->
                                    preview
                                        ? completedFuture(reply(outcome))
                                        : store(request, change, outcome))));
  }

  private static Outcome apply(TuningChange change, Tuning old) {
    return new Outcome(
        change.applyTo(old), change.answers() == null ? null : LearningEffect.of(change.answers()));
  }

  private CompletableFuture<Tunings> read(Manifest snapshot) {
    epochs.requireCurrentModel(snapshot);
    ModelRef model = snapshot.resolution().model();
    return blocking
        .call(
            () -> {
              Tuning inForce =
                  model == null
                      ? Tuning.NONE
                      : BlobModelStore.load(deployment.storage().blobs(), model.address()).tuning();
              return new Tunings(inForce, requests().tuningFor(snapshot).orElse(inForce));
            })
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  private CompletableFuture<ApiResponse> store(
      ApiRequest request, TuningChange change, Outcome outcome) {
    Tuning tuning = outcome.tuning;
    return audit
        .record(
            request,
            "tune",
            Map.of("strictness", nats(tuning.strictness()), "learned", tuning.hasLearned()))
        .thenCompose(recorded -> request.standing().stillWanted())
        .thenCompose(
            wanted ->
                blocking
                    .call(
                        () -> {
                          requests()
                              .requestTuning(
                                  new TuningRequest(
                                      tuning,
                                      change.strictness() != null,
                                      change.answers() != null));
                          deployment.wake();
                          return reply(outcome).withStatus(202);
                        })
                    .orTimeout(TIMEOUT_SECONDS, SECONDS));
  }

  private OperatorRequests requests() {
    return deployment.storage().pointer().requests();
  }

  private static ApiResponse reply(Outcome outcome) {
    return ApiResponse.object(
        json -> {
          write("wanted", outcome.tuning, json);
          json.writeObjectField("effect", outcome.effect);
        });
  }

  private static void write(Manifest snapshot, Tunings tunings, JsonGenerator json)
      throws IOException {
    json.writeNumberField("epoch", snapshot.epoch());
    write("in_force", tunings.inForce, json);
    write("wanted", tunings.wanted, json);
  }

  private static void write(String field, Tuning tuning, JsonGenerator json) throws IOException {
    json.writeObjectFieldStart(field);
    json.writeNumberField("strictness", nats(tuning.strictness()));
    json.writeBooleanField("learned", tuning.hasLearned());
    for (Mention.Type type : Mention.Type.values()) {
      Calibration calibration = tuning.of(type);
      json.writeObjectFieldStart(type.label());
      json.writeNumberField("offset", nats(calibration.offset()));
      json.writeNumberField("temperature", nats(calibration.temperature()));
      json.writeObjectFieldStart("weights");
      for (Evidence kind : Evidence.ALL) {
        json.writeNumberField(kind.label(), rounded(calibration.weight(kind)));
      }
      json.writeEndObject();
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private static double nats(long score) {
    return rounded((double) score / FixedPoint.NAT);
  }

  private static double rounded(double value) {
    return Math.round(1000 * value) / 1000.0;
  }
}
