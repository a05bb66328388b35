package coref.server.gateway.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.backup.BackupBranch;
import coref.store.backup.BackupState;
import coref.store.backup.BackupTarget;
import coref.store.backup.TargetState;
import coref.store.backup.TargetState.BackupContents;
import coref.store.backup.TargetState.BackupProgress;
import coref.store.backup.TargetState.BackupRequest;
import coref.store.snapshot.OperatorRequests;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Names, lists and forgets the targets of backups. */
public record BackupEndpoints(
    Deployment deployment,
    RequestBodyReceiver uploads,
    AuditTrail audit,
    BoundedThreadPool blocking) {
  private static final int TIMEOUT_SECONDS = 15;

  /** Each gets a whole new backup after every purge. */
  private static final int MAX_TARGETS = 16;

  private record NewestJson(
      long request, String takenAt, long epoch, long mentions, long bytes, long copiedBytes) {}

  private record TargetJson(
      String target,
      long everySeconds,
      long keepSeconds,
      long requested,
      long answered,
      String error,
      boolean refused,
      String branch,
      NewestJson newest,
      BackupProgress progress) {}

  public CompletableFuture<ApiResponse> request(ApiRequest request) {
    return uploads
        .receiveSmall(request, BodyFields.MAX_BYTES)
        .thenCompose(
            bytes ->
                request(
                    request,
                    BodyFields.parse(bytes, "to", "every_seconds", "keep_seconds", "check")));
  }

  private CompletableFuture<ApiResponse> request(ApiRequest request, BodyFields body) {
    String address = body.target("to");
    OptionalLong every = body.number("every_seconds");
    OptionalLong keep = body.number("keep_seconds");
    boolean check = body.flag("check");
    Map<String, Object> details = new TreeMap<>(Map.of("target", address));
    every.ifPresent(seconds -> details.put("every_seconds", seconds));
    keep.ifPresent(seconds -> details.put("keep_seconds", seconds));
    UnaryOperator<BackupState> change =
        stored -> {
          BackupState state = withRoomFor(address, stored).withNextNumber();
          TargetState target =
              state
                  .target(address)
                  .filter(TargetState::isInUse)
                  .orElse(TargetState.unused(address));
          BackupRequest last = target.request();
          return state.with(
              target.with(
                  new BackupRequest(
                      state.counter(),
                      every.orElse(last.everySeconds()),
                      keep.orElse(last.keepSeconds()),
                      check ? state.counter() : last.lastCheck(),
                      keep.isEmpty() && last.inheritsKeep())));
        };
    return update(request, "backup", details, change)
        .thenApply(
            state ->
                ApiResponse.object(
                        json -> {
                          json.writeStringField("status", "requested");
                          json.writeStringField("target", address);
                          json.writeNumberField("request", state.counter());
                        })
                    .withStatus(202));
  }

  private static BackupState withRoomFor(String address, BackupState state) {
    if (state.target(address).isPresent() || state.targets().size() < MAX_TARGETS) {
      return state;
    }
    BackupState inUse = state.without(target -> !target.isInUse());
    if (inUse.targets().size() >= MAX_TARGETS) {
      throw new ProblemException(
          409,
          "The service has %d targets, which is the limit. Use one of them again, since each keeps its older backups too, or give one up with `coref backup --forget`."
              .formatted(MAX_TARGETS));
    }
    return inUse;
  }

  public CompletableFuture<ApiResponse> forget(ApiRequest request) {
    String address =
        BackupTarget.normalize(Objects.requireNonNullElse(request.parameter("to"), ""));
    return update(
            request,
            "forget_backup",
            Map.of("target", address),
            state -> state.without(it -> it.address().equals(address)))
        .thenApply(BackupEndpoints::listing);
  }

  private CompletableFuture<BackupState> update(
      ApiRequest request,
      String action,
      Map<String, ?> details,
      UnaryOperator<BackupState> change) {
    return audit
        .record(request, action, details)
        .thenCompose(recorded -> blocking.call(() -> BackupState.update(requests(), change)))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    return blocking
        .call(() -> listing(BackupState.read(requests())))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  private static ApiResponse listing(BackupState state) {
    return ApiResponse.object(
        json -> {
          json.writeNumberField("requests", state.counter());
          json.writeObjectField(
              "targets", state.targets().stream().map(it -> describe(it, state)).toList());
        });
  }

  private static TargetJson describe(TargetState target, BackupState state) {
    BackupContents held = target.contents();
    NewestJson newest =
        target.hasBackup()
            ? new NewestJson(
                held.request(),
                Instant.ofEpochMilli(held.takenAt()).toString(),
                held.epoch(),
                held.mentions(),
                held.bytes(),
                held.copiedBytes())
            : null;
    BackupRequest asked = target.request();
    return new TargetJson(
        target.address(),
        asked.everySeconds(),
        asked.keepSeconds(),
        asked.number(),
        target.outcome().request(),
        target.error(),
        target.outcome().refused(),
        state
            .target(BackupBranch.addressIn(target.address()))
            .filter(it -> target.outcome().refused() && it.request().number() >= asked.number())
            .map(TargetState::address)
            .orElse(null),
        newest,
        target.progress());
  }

  private OperatorRequests requests() {
    return deployment.storage().pointer().requests();
  }
}
