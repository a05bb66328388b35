package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.inference.stages.decisions.DecisionState;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.AccessStore;
import coref.store.Orders;
import coref.store.export.DecisionJson;
import coref.store.export.ExportFolder;
import coref.store.log.LogEntry;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** What is lost, the operator's consent to go on without it, and what that cost. */
public final class SalvageEndpoints {
  private static final int TIMEOUT_SECONDS = 30;
  private static final int MAX_BODY_BYTES = 1 << 20;

  private static final String NEEDS_BACKUP =
      "A segment of the record is lost, and the audit trail may have lost its copies of old erasures and revocations. A salvage could undo those."
          + " Run `coref salvage --backup EXPORT` with your newest export, which has them. If there is none, give --without-backup: the salvage still takes those that the targets of `coref backup` have. Nothing was changed.";

  /** The ids are text, since not every reader of JSON keeps 64 bits. */
  record LedgerJson(String id, String kind, Integer shard, Long mentions, List<String> downNodes) {}

  record LastSalvage(long epoch, long unpublishedMentions, long mentions, long decisions) {}

  /**
   * The part of the status that is about lost data.
   *
   * @param advice null if no ledger is listed
   * @param lastSalvage null if there never was one
   */
  record LostData(
      List<LedgerJson> ledgers, boolean needsSalvage, String advice, LastSalvage lastSalvage) {}

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final BoundedThreadPool blocking;

  public SalvageEndpoints(
      Deployment deployment,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      BoundedThreadPool blocking) {
    this.uploads = uploads;
    this.deployment = deployment;
    this.epochs = epochs;
    this.blocking = blocking;
  }

  static LostData describe(EpochPointer pointer, Manifest newest) throws IOException {
    DataLoss dataLoss = pointer.progress().dataLoss().ifCurrentAt(newest);
    Provenance.SalvageInfo last = newest.provenance().salvage();
    return new LostData(
        dataLoss.ledgers().stream()
            .map(
                it ->
                    new LedgerJson(
                        Long.toString(it.id()),
                        it.kind().label(),
                        it.shard(),
                        it.mentions(),
                        it.downNodes()))
            .toList(),
        dataLoss.needsSalvage(),
        dataLoss.ledgers().isEmpty() ? null : dataLoss.advice(),
        last == null
            ? null
            : new LastSalvage(
                last.epoch(), last.unpublishedMentions(), last.mentions(), last.decisions()));
  }

  public CompletableFuture<ApiResponse> status(ApiRequest request) {
    return epochs.readLatest(
        snapshot ->
            call(
                () -> {
                  LostData lost = describe(deployment.storage().pointer(), snapshot);
                  return ApiResponse.object(json -> json.writeObjectField("lost", lost));
                }));
  }

  public CompletableFuture<ApiResponse> salvage(ApiRequest request) {
    // Lets the epochs go on without nodes that are down. Off, since it gives up for good what they
    // may bring back. Turn it on only if their disks are destroyed. No gain was measured. See
    // journal/lost-ledgers.md.
    boolean nodesAreGone = request.flag("nodes_are_gone");
    return uploads
        .receiveSmall(request, MAX_BODY_BYTES)
        .thenApply(body -> namedNodes(request, body))
        .thenCompose(
            named ->
                epochs.readLatest(
                    snapshot -> call(() -> consent(request, snapshot, nodesAreGone, named))));
  }

  /** The names of hundreds of nodes do not fit in a URL. An empty list names nobody. */
  private static Optional<Set<String>> namedNodes(ApiRequest request, byte[] body) {
    JsonNode listed =
        new String(body, UTF_8).isBlank() ? null : ApiJson.parseObject(body).get("gone");
    if (listed == null) {
      return Optional.ofNullable(request.parameters().get("gone"))
          .map(names -> Set.copyOf(List.of(names.split(",", -1))));
    }
    if (!listed.isArray() || !listed.valueStream().allMatch(JsonNode::isTextual)) {
      throw new BadInputException("\"gone\" is not a list of nodes' addresses.");
    }
    return Optional.of(listed.valueStream().map(JsonNode::textValue).collect(toSet()));
  }

  private ApiResponse consent(
      ApiRequest request, Manifest newest, boolean nodesAreGone, Optional<Set<String>> named)
      throws IOException {
    EpochPointer pointer = deployment.storage().pointer();
    DataLoss dataLoss = pointer.progress().dataLoss().ifCurrentAt(newest);
    List<String> gone = new ArrayList<>(nodesAreGone ? dataLoss.awaitedNodes() : List.of());
    named.ifPresent(gone::retainAll);
    DataLoss.SalvageConsent consent = new DataLoss.SalvageConsent(dataLoss.fingerprint(), gone);
    if (!dataLoss.needsSalvage()) {
      return nothingIsLost();
    }
    Provenance.SalvageInfo last = newest.provenance().salvage();
    int lastEpoch = last == null ? 0 : Math.toIntExact(last.epoch());
    if (request.integer("after", lastEpoch) != lastEpoch) {
      return new ProblemException(
              409,
              "\"after\" is not the epoch of the last salvage. Read its list, which the next replaces.")
          .toReply();
    }
    if (!consent.covers(dataLoss)) {
      return new ProblemException(409, dataLoss.advice()).toReply();
    }
    // Goes on although erasures may be undone. Off, so that the operator is asked for a backup
    // first. Turn it on once that is uploaded, or if there is none. See
    // journal/bugs/salvage/salvage-revives-erased.md.
    boolean acceptsLostOrders = request.flag("accept_lost_orders");
    if (!acceptsLostOrders
        && LostOrdersCheck.mayUndoOrders(dataLoss, newest, deployment.access())) {
      return new ProblemException(409, NEEDS_BACKUP).member("needs_backup", true).toReply();
    }
    Map<String, Object> details =
        acceptsLostOrders
            ? Map.of("nodes_are_gone", nodesAreGone, "accept_lost_orders", true)
            : Map.of("nodes_are_gone", nodesAreGone);
    deployment.access().appendAudit(AuditTrail.entry(request, "salvage", details));
    // First, since the distributor reads the trail.
    for (DataLoss.LostLedger archive : dataLoss.only(DataLoss.Kind.AUDIT::equals).ledgers()) {
      deployment.access().salvageArchive(archive.id(), gone);
    }
    pointer.requests().consent(consent);
    deployment.wake();
    return ApiResponse.object(json -> json.writeStringField("status", "requested")).withStatus(202);
  }

  /** Adds a backup's erasures and revocations to the orders that the salvage will carry out. */
  public CompletableFuture<ApiResponse> addOrders(ApiRequest request) {
    return uploads
        .receiveSmall(request, MAX_BODY_BYTES)
        .thenCompose(
            body -> epochs.readLatest(snapshot -> call(() -> addOrders(request, snapshot, body))));
  }

  private ApiResponse addOrders(ApiRequest request, Manifest newest, byte[] body)
      throws IOException {
    if (!deployment.storage().pointer().progress().dataLoss().ifCurrentAt(newest).needsSalvage()) {
      return nothingIsLost();
    }
    List<JsonNode> lines = new ArrayList<>();
    for (var reader = ExportFolder.lines(new ByteArrayInputStream(body)); reader.next(); ) {
      lines.add(DecisionJson.parse(reader.bytes()));
    }
    List<LogEntry> orders = lines.stream().flatMap(line -> ordersIn(line).stream()).toList();
    AccessStore access = deployment.access();
    access.appendAudit(AuditTrail.entry(request, "salvage_orders", Map.of("orders", lines.size())));
    for (byte[] auditRecord : Orders.recordsOf(Orders.partsOf(orders), Orders.OWN)) {
      access.appendAudit(auditRecord);
    }
    return ApiResponse.object(json -> json.writeNumberField("stored", lines.size()));
  }

  private static List<LogEntry> ordersIn(JsonNode line) {
    if (!line.has("kind")) {
      Mention tombstone = Mention.tombstone(MentionJson.checkId(line.path("id").textValue()));
      return LogEntry.of(List.of(tombstone));
    }
    DecisionState state = DecisionJson.parseState(line);
    if (state.isActive()) {
      throw new BadInputException("A decision is not revoked; send only those that are.");
    }
    return state.events().stream().map(LogEntry::of).toList();
  }

  private static ApiResponse nothingIsLost() {
    return new ProblemException(409, "Nothing is known to be lost that needs a salvage.").toReply();
  }

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    return epochs.readLatest(snapshot -> call(() -> list(snapshot.provenance().salvage())));
  }

  private ApiResponse list(Provenance.SalvageInfo salvage) throws IOException {
    if (salvage == null) {
      return new ProblemException(404, "This service has never been salvaged.").toReply();
    }
    Path folder = Files.createTempDirectory("coref-salvage");
    Path file = folder.resolve("list");
    try {
      deployment.storage().blobs().fetch(salvage.listBlob(), file);
      return ApiResponse.of("application/gzip", Files.readAllBytes(file));
    } finally {
      Files.deleteIfExists(file);
      Files.delete(folder);
    }
  }

  private CompletableFuture<ApiResponse> call(Callable<ApiResponse> work) {
    return blocking.call(work).orTimeout(TIMEOUT_SECONDS, SECONDS);
  }
}
