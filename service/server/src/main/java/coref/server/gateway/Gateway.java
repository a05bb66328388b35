package coref.server.gateway;

import static coref.server.gateway.http.Right.ADMIN;
import static coref.server.gateway.http.Right.ANY;
import static coref.server.gateway.http.Right.DECIDE;
import static coref.server.gateway.http.Right.ERASE;
import static coref.server.gateway.http.Right.INGEST;
import static coref.server.gateway.http.Right.READ;

import coref.query.SnapshotReader;
import coref.rpc.EventLoop;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.access.Authenticator;
import coref.server.gateway.access.GrantPause;
import coref.server.gateway.access.UserCache;
import coref.server.gateway.analysis.HolderEndpoint;
import coref.server.gateway.analysis.LinkEndpoints;
import coref.server.gateway.analysis.MatchEndpoint;
import coref.server.gateway.analysis.ProfileEndpoints;
import coref.server.gateway.analysis.SourceEndpoint;
import coref.server.gateway.analysis.SuggestionEndpoint;
import coref.server.gateway.analysis.TuningEndpoints;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.GatewayMetrics;
import coref.server.gateway.backend.HealthMetrics;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.backup.BackupEndpoints;
import coref.server.gateway.backup.OrdersEndpoint;
import coref.server.gateway.base.BaseEndpoints;
import coref.server.gateway.changes.ChangeFeedEndpoint;
import coref.server.gateway.changes.MentionChangesEndpoint;
import coref.server.gateway.changes.StoredWatchlists;
import coref.server.gateway.changes.WatchEndpoint;
import coref.server.gateway.changes.WatchlistChangesEndpoint;
import coref.server.gateway.changes.WatchlistEndpoints;
import coref.server.gateway.decisions.DecisionAdmission;
import coref.server.gateway.endpoints.AdmissionSnapshots;
import coref.server.gateway.endpoints.AuditEndpoints;
import coref.server.gateway.endpoints.DecisionEndpoints;
import coref.server.gateway.endpoints.ErasureEndpoints;
import coref.server.gateway.endpoints.ExplanationEndpoint;
import coref.server.gateway.endpoints.IngestEndpoint;
import coref.server.gateway.endpoints.OperationsEndpoints;
import coref.server.gateway.endpoints.QuarantineEndpoint;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.endpoints.ReconciliationEndpoint;
import coref.server.gateway.endpoints.RestoreEndpoints;
import coref.server.gateway.endpoints.SalvageEndpoints;
import coref.server.gateway.endpoints.ScoringExecutor;
import coref.server.gateway.endpoints.SnapshotEndpoints;
import coref.server.gateway.endpoints.Tickets;
import coref.server.gateway.endpoints.UserEndpoints;
import coref.server.gateway.growth.SplitEndpoint;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.ConnectionLimiter;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.GatewayMemory;
import coref.server.gateway.http.ListenAddress;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.http.Route;
import coref.store.AccessStore;
import coref.store.export.ExportFile;
import coref.store.snapshot.Manifest;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The HTTP API of one node, or of {@code coref serve}. */
public final class Gateway implements AutoCloseable {
  private static final String IDS = "/v1/snapshots/{epoch}/ids";
  private static final int MAX_URL_BYTES = 8192;
  private static final long SWEEP_MILLIS = 1000;

  private final BoundedThreadPool blocking = new BoundedThreadPool("gateway", 4);
  private final GatewayMetrics metrics = new GatewayMetrics();
  private final RequestBodyReceiver uploads;
  private final ConnectionLimiter connections;
  private final GatewayMemory memory;
  private final SnapshotSelector epochs;
  private final UserCache users;
  private final AuditTrail audit;
  private final StoredWatchlists storedWatchlists;
  private final HealthMetrics healthMetrics;
  private final IngestEndpoint ingest;
  private final QueryEndpoints queries;
  private final DecisionEndpoints decisions;
  private final ErasureEndpoints erasures;
  private final ScoringExecutor scoringExecutor;
  private final RestoreEndpoints restores;
  private final BaseEndpoints base;
  private final List<Route> routes;
  private final GatewayLimits limits;

  public Gateway(Deployment deployment, GatewayLimits limits) throws IOException {
    this.limits = limits;
    SnapshotReader.warmUp();
    memory = new GatewayMemory(limits.memoryBytes());
    uploads = new RequestBodyReceiver(limits, memory);
    connections = new ConnectionLimiter(limits);
    epochs = new SnapshotSelector(deployment.storage(), metrics);
    healthMetrics = new HealthMetrics(deployment, metrics);
    AccessStore access = deployment.access();
    users = new UserCache(access);
    audit = new AuditTrail(access, deployment::forwardLoggedRead);
    Tickets tickets = new Tickets(deployment, blocking);
    UserEndpoints userEndpoints =
        new UserEndpoints(
            users,
            uploads,
            tickets,
            new GrantPause(),
            () -> Instant.ofEpochMilli(epochs.lastSeen().publishedAt()));
    queries = new QueryEndpoints(deployment, epochs, metrics);
    ingest = new IngestEndpoint(deployment, epochs, uploads, limits, metrics, audit, queries);
    metrics.watch(epochs::lastSeen, () -> ingest.waiting(epochs.lastSeen()));
    erasures = new ErasureEndpoints(deployment, epochs, uploads, ingest, queries, audit);
    scoringExecutor = new ScoringExecutor(deployment.storage().blobs(), queries);
    ExplanationEndpoint explanations = new ExplanationEndpoint(epochs, queries, scoringExecutor);
    ReconciliationEndpoint reconciliation =
        new ReconciliationEndpoint(epochs, uploads, queries, scoringExecutor);
    SnapshotEndpoints snapshots = new SnapshotEndpoints(deployment, epochs, blocking);
    OperationsEndpoints operations =
        new OperationsEndpoints(deployment, epochs, ingest, metrics, healthMetrics, blocking);
    restores = new RestoreEndpoints(deployment, epochs, uploads, ingest, audit);
    AuditEndpoints auditEndpoints =
        new AuditEndpoints(access, epochs, queries, restores, audit, uploads, blocking);
    SalvageEndpoints salvage = new SalvageEndpoints(deployment, epochs, uploads, blocking);
    BackupEndpoints backups = new BackupEndpoints(deployment, uploads, audit, blocking);
    base = new BaseEndpoints(deployment, limits, epochs, uploads, audit);
    LinkEndpoints links = new LinkEndpoints(queries, scoringExecutor.executor());
    ProfileEndpoints profiles = new ProfileEndpoints(queries, scoringExecutor.executor());
    MatchEndpoint matches = new MatchEndpoint(epochs, uploads, queries, scoringExecutor);
    MentionChangesEndpoint changes =
        new MentionChangesEndpoint(deployment, epochs, snapshots, queries);
    SuggestionEndpoint suggestions = new SuggestionEndpoint(epochs, queries, scoringExecutor);
    DecisionAdmission admission =
        new DecisionAdmission(
            deployment.admissionLog(),
            new AdmissionSnapshots(
                epochs, queries, suggestions::isMadeBy, deployment.storage().log()),
            deployment::chainBytes,
            System::nanoTime);
    decisions =
        new DecisionEndpoints(deployment, epochs, uploads, ingest, queries, audit, admission);
    TuningEndpoints tuning =
        new TuningEndpoints(
            deployment, epochs, uploads, audit, blocking, scoringExecutor.executor());
    storedWatchlists = new StoredWatchlists(access);
    WatchlistEndpoints watchlists =
        new WatchlistEndpoints(storedWatchlists, users, epochs, queries, uploads);
    StaticPages pages = new StaticPages();
    routes =
        List.of(
            Route.query("/v1/mentions/{id}", queries::mention),
            Route.query("/v1/entities/{id}", profiles::entity),
            Route.query("/v1/entities/{id}/profile", profiles::profile),
            Route.query("/v1/entities/{id}/links", links::links),
            Route.query("/v1/entities/{id}/network", links::network),
            Route.query("/v1/entities/{id}/owners", links::owners),
            Route.query("/v1/paths", links::paths),
            Route.query("/v1/documents/{id}", links::document),
            Route.post(
                "/v1/relations/holders", READ, new HolderEndpoint(epochs, uploads, queries)::post),
            Route.query("/v1/search", queries::search),
            Route.post("/v1/matches", READ, matches::post),
            Route.get("/v1/sources", READ, new SourceEndpoint(queries)::list),
            Route.get("/v1/conflicts", READ, queries::conflicts),
            Route.get("/v1/mentions/{id}/explanation", READ, explanations::explain),
            Route.get("/v1/suggestions", READ, suggestions::list),
            Route.get("/v1/questions", READ, suggestions::questions),
            Route.get("/v1/tuning", ANY, tuning::get),
            Route.post("/v1/tuning", ADMIN, tuning::change),
            Route.get("/v1/changes", READ, new ChangeFeedEndpoint(epochs, queries)::list),
            Route.post("/v1/changes", READ, new WatchEndpoint(epochs, uploads, queries)::post),
            Route.get("/v1/watchlists", READ, watchlists::list),
            Route.get("/v1/watchlists/{name}", READ, watchlists::get),
            Route.ofReader("PUT", "/v1/watchlists/{name}", watchlists::put),
            Route.ofReader("PATCH", "/v1/watchlists/{name}", watchlists::patch),
            Route.ofReader("DELETE", "/v1/watchlists/{name}", watchlists::delete),
            Route.get(
                "/v1/watchlists/{name}/changes",
                READ,
                new WatchlistChangesEndpoint(storedWatchlists, epochs, queries)::list),
            Route.export("/v1/changes/mentions", changes::list),
            Route.get("/v1/mentions/{id}/history", READ, changes::history),
            Route.get(ReconciliationEndpoint.PATH, READ, reconciliation::get),
            Route.post(ReconciliationEndpoint.PATH, READ, reconciliation::post),
            new Route("OPTIONS", ReconciliationEndpoint.PATH, null, reconciliation::preflight),
            Route.post("/v1/mentions", INGEST, ingest::mentions),
            Route.post("/v1/withdrawals", INGEST, ingest::withdrawals),
            Route.post("/v1/loads", INGEST, ingest::beginLoad),
            Route.delete("/v1/mentions/{id}", ERASE, erasures::erase),
            Route.post("/v1/erasures", ERASE, erasures::eraseAll),
            Route.post("/v1/purge", ERASE, erasures::purge),
            Route.post("/v1/decisions", DECIDE, decisions::create),
            Route.get("/v1/decisions", READ, decisions::list),
            Route.get("/v1/decisions/{id}", READ, decisions::get),
            Route.delete("/v1/decisions/{id}", DECIDE, decisions::revoke),
            Route.get("/v1/barrier", ANY, ingest::barrier),
            Route.post("/v1/receipts", INGEST, ingest::checkReceipts),
            Route.post("/v1/notes/{kind}", INGEST, ingest::keepNote),
            Route.get("/v1/backlog", ANY, ingest::backlog),
            Route.get("/v1/snapshots/{epoch}", ANY, snapshots::describe),
            Route.export(
                "/v1/snapshots/{epoch}/assignments", snapshots.lines(ExportFile.ASSIGNMENTS)),
            Route.export("/v1/snapshots/{epoch}/mentions", snapshots.lines(ExportFile.MENTIONS)),
            Route.export("/v1/snapshots/{epoch}/redirects", snapshots.lines(ExportFile.REDIRECTS)),
            Route.export("/v1/snapshots/{epoch}/conflicts", snapshots.lines(ExportFile.CONFLICTS)),
            Route.get(
                    "/v1/snapshots/{epoch}/superseded",
                    ADMIN,
                    snapshots.lines(ExportFile.SUPERSEDED))
                .alsoNeedingRead(),
            Route.export(
                "/v1/snapshots/{epoch}/quarantine", snapshots.lines(ExportFile.QUARANTINE)),
            Route.export("/v1/snapshots/{epoch}/bindings", snapshots.lines(ExportFile.BINDINGS)),
            Route.export(
                "/v1/snapshots/{epoch}/former_ids", snapshots.lines(ExportFile.FORMER_IDS)),
            Route.export(
                "/v1/snapshots/{epoch}/id_histories", snapshots.lines(ExportFile.ID_HISTORIES)),
            Route.export(
                "/v1/snapshots/{epoch}/withdrawals", snapshots.lines(ExportFile.WITHDRAWALS)),
            Route.export("/v1/snapshots/{epoch}/loaded", snapshots.lines(ExportFile.LOADED)),
            Route.export("/v1/snapshots/{epoch}/erasures", snapshots.lines(ExportFile.ERASURES)),
            Route.export("/v1/snapshots/{epoch}/decisions", snapshots::decisions),
            Route.get(IDS, INGEST, loggedUnlessOwnSource(snapshots::ids)),
            Route.get("/v1/snapshots/{epoch}/unserved", ERASE, snapshots::unserved)
                .alsoNeedingRead(),
            Route.get("/v1/snapshots/{epoch}/model", READ, snapshots::model),
            Route.get("/v1/status", ANY, operations::status),
            Route.get("/v1/status/epochs", ANY, operations::epochStatus),
            Route.get("/v1/quarantine", READ, new QuarantineEndpoint(queries)::list),
            Route.post(
                "/v1/quarantine/retry",
                ADMIN,
                audited("retry_quarantine", operations::retryQuarantine)),
            Route.post("/v1/refit", ADMIN, audited("refit", operations::refit)),
            Route.post(
                "/v1/split", ADMIN, new SplitEndpoint(deployment, epochs, audit, blocking)::split),
            Route.get("/v1/base", ADMIN, base::state),
            Route.post("/v1/base/chunks", ADMIN, base::addChunk),
            Route.post("/v1/base/surveys", ADMIN, base::addSurvey),
            Route.get("/v1/restore", ADMIN, restores::state),
            Route.post("/v1/restore", ADMIN, restores::submit),
            Route.delete("/v1/restore", ADMIN, restores::abort),
            Route.post("/v1/restore/{kind}", ADMIN, restores::upload),
            Route.get("/v1/backups", ADMIN, backups::list),
            Route.post("/v1/backups", ADMIN, backups::request).alsoNeedingRead(),
            Route.delete("/v1/backups", ADMIN, backups::forget),
            Route.post("/v1/backups/restore", ADMIN, restores::submitBackup),
            Route.get("/v1/salvage", ANY, salvage::status),
            Route.post("/v1/salvage", ADMIN, salvage::salvage),
            Route.post("/v1/salvage/orders", ADMIN, salvage::addOrders),
            Route.get("/v1/orders", ADMIN, new OrdersEndpoint(deployment, epochs, blocking)::list),
            Route.get("/v1/salvage/list", ADMIN, salvage::list),
            Route.get("/v1/me", ANY, userEndpoints::me),
            Route.get("/v1/restrictions", ANY, userEndpoints::restrictions),
            Route.post("/v1/tickets/decisions", DECIDE, decisions::drawTicket),
            Route.post("/v1/tickets/users", ADMIN, tickets::drawForUsers),
            Route.get("/v1/users", ADMIN, userEndpoints::list),
            Route.put(
                "/v1/users/{name}",
                ADMIN,
                request -> userEndpoints.setRights(request, watchlists::deleteOrphans)),
            Route.delete(
                "/v1/users/{name}", ADMIN, watchlists.deletingAfter(userEndpoints::remove)),
            Route.post(
                "/v1/tokens",
                ADMIN,
                request -> userEndpoints.createToken(request, watchlists::deleteOrphans)),
            Route.post("/v1/token-confirmations", ADMIN, userEndpoints::confirmTokens),
            Route.delete(
                "/v1/tokens/{id}",
                ADMIN,
                watchlists.deletingSharedAfter(userEndpoints::revokeToken)),
            Route.get("/v1/audit", ADMIN, auditEndpoints::list),
            Route.post("/v1/audit", ADMIN, auditEndpoints::importEntries),
            Route.put("/v1/audit/settings", ADMIN, userEndpoints::setAuditSettings),
            Route.get("/healthz", null, operations::health),
            Route.get("/readyz", null, operations::readiness),
            Route.get("/metrics", null, operations::metrics),
            Route.get("/openapi.json", null, operations::openApi),
            Route.get("/", null, pages::start),
            Route.get("/pages/{file}", null, pages::file));
  }

  /** Listing the ids of another source than the token's is a read. */
  private Route.Endpoint loggedUnlessOwnSource(Route.Endpoint listing) {
    return request ->
        listing
            .answer(request)
            .thenCompose(
                reply ->
                    request.caller().logSearches()
                            && !request.parameter("source").equals(request.caller().source())
                        ? audit.recordRead(request, IDS, reply).thenApply(logged -> reply)
                        : CompletableFuture.completedFuture(reply));
  }

  /** For a request that has no body, and is never refused as wrong. */
  private Route.Endpoint audited(String action, Route.Endpoint endpoint) {
    return request ->
        audit.record(request, action, Map.of()).thenCompose(stored -> endpoint.answer(request));
  }

  /** Serves until the loop is closed, and returns the URL. */
  public URI listen(EventLoop loop, ListenAddress listener, AccessTokens tokens)
      throws IOException {
    users.useSecret(tokens);
    Router router =
        new Router(
            routes,
            new Authenticator(tokens, users),
            () -> epochs.lastSeen().provenance().restore() != null,
            audit,
            connections,
            memory,
            metrics);
    HttpServerOptions options = options(listener);
    HttpServer server =
        loop.listen(
            listener.host() + ":" + listener.port(),
            vertx -> {
              vertx.setPeriodic(SWEEP_MILLIS, timer -> sweep());
              return vertx
                  .createHttpServer(options)
                  .connectionHandler(connection -> connections.opened(connection, options))
                  .requestHandler(router::handle)
                  .invalidRequestHandler(router::handleMalformed)
                  .listen(listener.port(), listener.host());
            });
    String host = listener.host().contains(":") ? "[" + listener.host() + "]" : listener.host();
    return URI.create(listener.scheme() + "://" + host + ":" + server.actualPort());
  }

  private HttpServerOptions options(ListenAddress listener) {
    HttpServerOptions options =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false)
            .setMaxInitialLineLength(MAX_URL_BYTES)
            .setMaxChunkSize(64 << 10);
    if (listener.tls()) {
      options
          .setSsl(true)
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(listener.certificate().toString())
                  .setKeyPath(listener.key().toString()));
    }
    return options;
  }

  private void sweep() {
    uploads.refuseOverdue();
    connections.closeIdle();
    connections.closeStalled();
  }

  List<Route> routes() {
    return routes;
  }

  /** The newest snapshot known here, if any. It may be stale. */
  public Optional<Manifest> lastSeen() {
    return epochs.known();
  }

  /** Says that an epoch is about to be published. */
  public void expectEpoch() {
    epochs.expectEpoch();
  }

  /** How many queries this gateway has put to shards. */
  public long queries() {
    return queries.asked();
  }

  /** Completes once the entry that another gateway has forwarded is in the audit trail. */
  public CompletableFuture<Void> storeLoggedRead(byte[] entry) {
    return audit.storeRead(entry);
  }

  /** How much this gateway has taken in that no snapshot holds, in ordinary mentions. */
  public long backlog() {
    return ingest.weight();
  }

  @Override
  public void close() {
    decisions.close();
    erasures.close();
    scoringExecutor.close();
    restores.close();
    base.close();
    ingest.close();
    epochs.close();
    users.close();
    storedWatchlists.close();
    audit.close();
    healthMetrics.close();
    blocking.close();
  }
}
