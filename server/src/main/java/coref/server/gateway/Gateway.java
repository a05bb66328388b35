package coref.server.gateway;

import static coref.server.gateway.http.Role.ADMIN;
import static coref.server.gateway.http.Role.READ;
import static coref.server.gateway.http.Role.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.query.SnapshotReader;
import coref.server.EventLoop;
import coref.server.Pool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.backend.Metrics;
import coref.server.gateway.endpoints.Changes;
import coref.server.gateway.endpoints.DecisionEndpoints;
import coref.server.gateway.endpoints.Explanations;
import coref.server.gateway.endpoints.Ingest;
import coref.server.gateway.endpoints.Operations;
import coref.server.gateway.endpoints.Pages;
import coref.server.gateway.endpoints.QuarantineListing;
import coref.server.gateway.endpoints.Queries;
import coref.server.gateway.endpoints.Reconciliation;
import coref.server.gateway.endpoints.RestoreEndpoints;
import coref.server.gateway.endpoints.SalvageEndpoints;
import coref.server.gateway.endpoints.Scorers;
import coref.server.gateway.endpoints.Snapshots;
import coref.server.gateway.http.Connections;
import coref.server.gateway.http.Limits;
import coref.server.gateway.http.Listener;
import coref.server.gateway.http.Route;
import coref.server.gateway.http.Tokens;
import coref.server.gateway.http.Uploads;
import coref.store.export.ExportFile;
import coref.store.snapshot.Manifest;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** The HTTP API of one node, or of {@code coref serve}. */
public final class Gateway implements AutoCloseable {
  private static final int MAX_URL_BYTES = 8192;
  private static final long SWEEP_MILLIS = 1000;

  private final Pool blocking = new Pool("gateway", 4);
  private final Metrics metrics = new Metrics();
  private final Uploads uploads;
  private final Connections connections;
  private final Epochs epochs;
  private final Ingest ingest;
  private final Queries queries;
  private final DecisionEndpoints decisions;
  private final Scorers scorers;
  private final RestoreEndpoints restores;
  private final List<Route> routes;
  private final Limits limits;

  public Gateway(Deployment deployment, Limits limits) throws IOException {
    this.limits = limits;
    SnapshotReader.warmUp();
    uploads = new Uploads(limits);
    connections = new Connections(limits);
    epochs = new Epochs(deployment.storage(), metrics);
    ingest = new Ingest(deployment, epochs, uploads, limits, metrics);
    metrics.watch(epochs::lastSeen, () -> ingest.waiting(epochs.lastSeen()));
    queries = new Queries(deployment, epochs, metrics);
    decisions = new DecisionEndpoints(deployment, epochs, uploads, ingest, queries);
    scorers = new Scorers(deployment.storage().blobs(), queries);
    Explanations explanations = new Explanations(epochs, queries, scorers);
    Reconciliation reconciliation = new Reconciliation(epochs, uploads, queries, scorers);
    Snapshots snapshots = new Snapshots(deployment, epochs, blocking);
    Operations operations = new Operations(deployment, epochs, ingest, metrics, blocking);
    restores = new RestoreEndpoints(deployment, epochs, uploads, ingest);
    SalvageEndpoints salvage = new SalvageEndpoints(deployment, epochs, blocking);
    Pages pages = new Pages();
    routes =
        List.of(
            Route.get("/v1/mentions/{id}", READ, queries::mention),
            Route.get("/v1/entities/{id}", READ, queries::entity),
            Route.get("/v1/search", READ, queries::search),
            Route.get("/v1/conflicts", READ, queries::conflicts),
            Route.get("/v1/mentions/{id}/explanation", READ, explanations::explain),
            Route.get("/v1/changes", READ, new Changes(epochs, queries)::list),
            Route.get(Reconciliation.PATH, READ, reconciliation::get),
            Route.post(Reconciliation.PATH, READ, reconciliation::post),
            Route.post("/v1/mentions", WRITE, ingest::mentions),
            Route.post("/v1/decisions", WRITE, decisions::make),
            Route.get("/v1/decisions", READ, decisions::list),
            Route.get("/v1/decisions/{id}", READ, decisions::get),
            Route.delete("/v1/decisions/{id}", WRITE, decisions::revoke),
            Route.get("/v1/backlog", READ, ingest::backlog),
            Route.get("/v1/snapshots/{epoch}", READ, snapshots::describe),
            Route.get(
                "/v1/snapshots/{epoch}/assignments", READ, snapshots.lines(ExportFile.ASSIGNMENTS)),
            Route.get("/v1/snapshots/{epoch}/mentions", READ, snapshots.lines(ExportFile.MENTIONS)),
            Route.get(
                "/v1/snapshots/{epoch}/redirects", READ, snapshots.lines(ExportFile.REDIRECTS)),
            Route.get(
                "/v1/snapshots/{epoch}/conflicts", READ, snapshots.lines(ExportFile.CONFLICTS)),
            Route.get(
                "/v1/snapshots/{epoch}/superseded", ADMIN, snapshots.lines(ExportFile.SUPERSEDED)),
            Route.get(
                "/v1/snapshots/{epoch}/quarantine", READ, snapshots.lines(ExportFile.QUARANTINE)),
            Route.get("/v1/snapshots/{epoch}/decisions", READ, snapshots::decisions),
            Route.get("/v1/snapshots/{epoch}/model", READ, snapshots::model),
            Route.get("/v1/status", READ, operations::status),
            Route.get("/v1/status/epochs", READ, operations::epochStatus),
            Route.get("/v1/quarantine", READ, new QuarantineListing(queries)::list),
            Route.post("/v1/quarantine/retry", ADMIN, operations::retryQuarantine),
            Route.post("/v1/refit", ADMIN, operations::refit),
            Route.get("/v1/restore", ADMIN, restores::state),
            Route.post("/v1/restore", ADMIN, restores::submit),
            Route.delete("/v1/restore", ADMIN, restores::abort),
            Route.post("/v1/restore/{kind}", ADMIN, restores::upload),
            Route.get("/v1/salvage", READ, salvage::status),
            Route.post("/v1/salvage", ADMIN, salvage::salvage),
            Route.get("/v1/salvage/list", ADMIN, salvage::list),
            Route.get("/healthz", null, operations::health),
            Route.get("/readyz", null, operations::readiness),
            Route.get("/metrics", null, operations::metrics),
            Route.get("/openapi.json", null, operations::openApi),
            Route.get("/", null, pages::start),
            Route.get("/pages/{file}", null, pages::file));
  }

  /** Serves until the loop is closed, and returns the URL. */
  public URI listen(EventLoop loop, Listener listener, Tokens tokens) throws IOException {
    Router router = new Router(routes, tokens, connections, metrics);
    HttpServer server =
        loop.listen(
            listener.host() + ":" + listener.port(),
            vertx -> {
              vertx.setPeriodic(SWEEP_MILLIS, timer -> sweep());
              return vertx
                  .createHttpServer(options(listener))
                  .connectionHandler(connections::opened)
                  .requestHandler(router::handle)
                  .invalidRequestHandler(router::handleMalformed)
                  .listen(listener.port(), listener.host());
            });
    String host = listener.host().contains(":") ? "[" + listener.host() + "]" : listener.host();
    return URI.create(listener.scheme() + "://" + host + ":" + server.actualPort());
  }

  private HttpServerOptions options(Listener listener) {
    HttpServerOptions options =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false)
            .setMaxInitialLineLength(MAX_URL_BYTES)
            .setMaxChunkSize(64 << 10)
            .setIdleTimeoutUnit(MILLISECONDS)
            .setIdleTimeout((int) (limits.patience().toMillis() + 2 * SWEEP_MILLIS));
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
  }

  List<Route> routes() {
    return routes;
  }

  /** The newest snapshot known here, if any. It may be stale. */
  public Optional<Manifest> lastSeen() {
    return epochs.known();
  }

  /** How many queries this gateway has put to shards. */
  public long queries() {
    return queries.asked();
  }

  /** How much this gateway has taken in that no snapshot holds, in ordinary mentions. */
  public long backlog() {
    return ingest.weight();
  }

  @Override
  public void close() {
    decisions.close();
    scorers.close();
    restores.close();
    ingest.close();
    epochs.close();
    blocking.close();
  }
}
