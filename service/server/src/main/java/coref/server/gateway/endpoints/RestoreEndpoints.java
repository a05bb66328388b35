package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.backup.BackupRestoreRequest;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.http.TokenRole;
import coref.store.export.ConfirmedOrders;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.RestoredAccess.Restrictions;
import coref.store.restore.RestoredAccess.StagedRestrictions;
import coref.store.restore.StagedChunk;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Takes an export into {@link RestoreStaging} while the service is empty, and tells how far it has
 * come.
 */
public final class RestoreEndpoints implements AutoCloseable {
  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final IngestEndpoint ingest;
  private final AuditTrail audit;
  private final RestoreStaging staging;
  private final BoundedThreadPool pool = BoundedThreadPool.lowPriority("restore", 4);

  private interface BodyReader {
    ApiResponse read(InputStream body) throws IOException;
  }

  public RestoreEndpoints(
      Deployment deployment,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      IngestEndpoint ingest,
      AuditTrail audit) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
    this.ingest = ingest;
    this.audit = audit;
    this.staging = new RestoreStaging(deployment.storage().blobs());
  }

  public CompletableFuture<ApiResponse> upload(ApiRequest request) {
    return withBody(
        request,
        body -> {
          StagedChunk chunk = staging.upload(request.argument(), toStage(request, body));
          return ApiResponse.object(
              json -> {
                json.writeStringField("kind", chunk.kind());
                json.writeStringField("blob", chunk.blob());
                json.writeStringField("checksum", chunk.checksum());
              });
        });
  }

  private static InputStream toStage(ApiRequest request, InputStream body) throws IOException {
    requireOfExport(request.argument());
    return switch (request.argument()) {
      case StagedChunk.TRAIL ->
          new ByteArrayInputStream(AuditEndpoints.forRestore(request, body.readAllBytes()));
      case StagedChunk.RESTRICTIONS ->
          new ByteArrayInputStream(
              restrictionsIn(request, ApiJson.parseObject(body.readAllBytes())).toBytes());
      case StagedChunk.ORDERS -> {
        byte[] lines = body.readAllBytes();
        new ConfirmedOrders().add(lines); // So the distributor meets no bad line.
        yield new ByteArrayInputStream(lines);
      }
      default -> body;
    };
  }

  private static StagedRestrictions restrictionsIn(ApiRequest request, JsonNode body) {
    Set<String> revoked = new TreeSet<>();
    body.path("revoked_shared_tokens").forEach(role -> revoked.add(role.asText()));
    if (!body.path("revoked_shared_tokens").isArray()
        || !Set.of(TokenRole.READ.label(), TokenRole.WRITE.label()).containsAll(revoked)
        || !body.path("log_searches").isBoolean()) {
      throw new BadInputException("the body is not as GET /v1/restrictions gives it");
    }
    boolean logSearches = body.path("log_searches").booleanValue();
    ByteArrayOutputStream entries = new ByteArrayOutputStream();
    for (String role : revoked) {
      entries.writeBytes(AuditTrail.entry(request, "revoke_token", Map.of("token", role)));
    }
    if (logSearches) {
      entries.writeBytes(AuditTrail.entry(request, "log_searches", Map.of("on", true)));
    }
    return new StagedRestrictions(new Restrictions(revoked, logSearches), entries.toString(UTF_8));
  }

  /**
   * Tells which restore was published, if any, of those whose records were read before this call.
   * They may yet be published while their upload is complete, and after that while a claim stands.
   * So long it fails, since a cursor must not pass records that are shown later.
   */
  Provenance outcome() throws IOException {
    Provenance known = epochs.lastSeen().provenance();
    if (known.restore() != null) {
      return known;
    }
    boolean open = staging.state().isComplete() || !staging.claims().isEmpty();
    Manifest newest = deployment.storage().pointer().latest();
    if (open && newest.isEmpty()) {
      throw ProblemException.unavailable(
          "A restore is just being published, with its audit trail. Try again.");
    }
    return newest.provenance();
  }

  public CompletableFuture<ApiResponse> submit(ApiRequest request) {
    return withBody(
        request,
        body -> {
          RestoreSubmission slice = RestoreStaging.parse(body.readAllBytes());
          slice.chunks().forEach(chunk -> requireOfExport(chunk.kind()));
          submit(request, slice, Map.of("slice", slice.part()));
          return describe(epochs.lastSeen(), Map.of()).withStatus(202);
        });
  }

  private void submit(ApiRequest request, RestoreSubmission given, Map<String, Object> details)
      throws IOException {
    RestoreSubmission slice = given.skippingUsedEpochs(Instant.now());
    RestoreStaging.StagingState before = staging.state();
    if (before.isComplete() && !before.slices().get(0).export().equals(slice.export())) {
      throw new ProblemException(
          409, "Another export is being restored: " + before.slices().get(0).export() + ".");
    }
    if (before.isComplete() && !before.slices().get(0).hasSameOtherErasures(slice)) {
      throw new ProblemException(
          409,
          "This backup is being restored already, and --other-erasures gave other mentions then. Give that restore up with `coref restore --abort`, and begin again.");
    }
    Map<String, Object> entry = new TreeMap<>(details);
    entry.put("export", slice.export());
    audit.record(request, "restore", entry).join();
    staging.submit(slice);
    deployment.wake();
  }

  public CompletableFuture<ApiResponse> submitBackup(ApiRequest request) {
    return withBody(
        request,
        body -> {
          var staged =
              BackupRestoreRequest.stage(
                  request, body, AuditEndpoints.importerOf(request), staging);
          submit(request, staged.submission(), staged.details());
          return describe(
                  epochs.lastSeen(),
                  Map.of(
                      "target",
                      staged.details().get("target"),
                      "mentions_until",
                      staged.mentionsUntil(),
                      "erasures_until",
                      staged.erasuresUntil()))
              .withStatus(202);
        });
  }

  private static void requireOfExport(String kind) {
    if (StagedChunk.OF_BACKUPS.contains(kind)) {
      throw new BadInputException(
          "an export has no \"%s\"; POST /v1/backups/restore restores a backup".formatted(kind));
    }
  }

  /** Also while mentions wait, since a restore that keeps failing holds them back. */
  public CompletableFuture<ApiResponse> abort(ApiRequest request) {
    return whileEmpty(
        Manifest::isEmpty,
        () -> {
          if (hasSlices()) {
            audit.record(request, "abort_restore", Map.of()).join();
          } else {
            request.standing().stillWanted().join();
          }
          if (!staging.clear()) {
            throw ProblemException.unavailable(
                "The restore is just being published. Try again, to hear whether it was.");
          }
          // The end is read first, since another restore may begin at any time.
          long end = deployment.access().auditEnd();
          if (outcome().restore() != null) {
            return notEmpty();
          }
          deployment.access().dropPiecesBefore(end);
          return describe(deployment.storage().pointer().latest(), Map.of());
        });
  }

  private boolean hasSlices() {
    try {
      return !staging.state().slices().isEmpty();
    } catch (IOException unreadable) {
      return true; // An abort is the way out of that.
    }
  }

  public CompletableFuture<ApiResponse> state(ApiRequest request) {
    return epochs.readLatest(snapshot -> pool.call(() -> describe(snapshot, Map.of())));
  }

  private CompletableFuture<ApiResponse> withBody(ApiRequest request, BodyReader reader) {
    Context loop = Vertx.currentContext();
    return uploads
        .receive(request)
        .toCompletionStage()
        .toCompletableFuture()
        .thenCompose(
            upload ->
                whileEmpty(this::isEmpty, () -> reader.read(upload.read()))
                    .whenComplete((reply, e) -> loop.runOnContext(v -> upload.release())));
  }

  private CompletableFuture<ApiResponse> whileEmpty(
      Predicate<Manifest> empty, Callable<ApiResponse> work) {
    return epochs
        .latest()
        .thenCompose(
            snapshot -> empty.test(snapshot) ? pool.call(work) : completedFuture(notEmpty()));
  }

  private static ApiResponse notEmpty() {
    return new ProblemException(
            409, "The service is not empty; restore into a new one. Nothing was changed.")
        .toReply();
  }

  private boolean isEmpty(Manifest snapshot) {
    return snapshot.isEmpty() && ingest.waiting(snapshot) == 0;
  }

  private ApiResponse describe(Manifest snapshot, Map<String, ?> fields) throws IOException {
    RestoreStaging.StagingState staged = snapshot.isEmpty() ? staging.state() : null;
    return ApiResponse.object(
        json -> {
          Provenance.RestoreInfo restore = snapshot.provenance().restore();
          if (restore != null) {
            json.writeStringField("state", "restored");
            json.writeStringField("export", restore.export());
            json.writeNumberField("epoch", restore.epoch());
          } else if (staged == null || (!staged.isComplete() && !isEmpty(snapshot))) {
            json.writeStringField("state", "not_empty");
          } else {
            write(staged, json);
          }
          for (var field : new TreeMap<>(fields).entrySet()) {
            json.writeStringField(field.getKey(), field.getValue().toString());
          }
        });
  }

  private static void write(RestoreStaging.StagingState staged, JsonGenerator json)
      throws IOException {
    if (staged.refusal() != null) {
      json.writeStringField("state", "refused");
      json.writeStringField("detail", staged.refusal());
    } else if (staged.slices().isEmpty()) {
      json.writeStringField("state", "empty");
    } else {
      json.writeStringField("state", staged.isComplete() ? "restoring" : "receiving");
      json.writeStringField("export", staged.slices().get(0).export());
      json.writeNumberField(
          "above",
          staged.slices().stream().mapToLong(RestoreSubmission::floor).max().orElseThrow());
      json.writeObjectField(
          "slices", staged.slices().stream().map(RestoreSubmission::part).toList());
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
