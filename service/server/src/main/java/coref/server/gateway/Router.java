package coref.server.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.access.Authenticator;
import coref.server.gateway.backend.GatewayMetrics;
import coref.server.gateway.endpoints.IngestEndpoint;
import coref.server.gateway.endpoints.ReconciliationEndpoint;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.Caller;
import coref.server.gateway.http.ConnectionLimiter;
import coref.server.gateway.http.GatewayMemory;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestTarget;
import coref.server.gateway.http.ResponseSender;
import coref.server.gateway.http.Right;
import coref.server.gateway.http.Route;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Takes a request to its endpoint, if its caller has the right, and sends what comes back. */
final class Router {
  private static final String NO_ROUTE = "none";

  /** Enough for an election, and less than the silence after which our client asks elsewhere. */
  private static final Duration DOWNLOAD_WAIT = Duration.ofSeconds(15);

  private static final long CHECK_PAUSE_MILLIS = 200;

  private final List<Route> routes;
  private final Map<Route, KnownParameters> parameters;
  private final Authenticator authenticator;
  private final BooleanSupplier knowsOfRestore;
  private final AuditTrail audit;
  private final ConnectionLimiter connections;
  private final GatewayMemory memory;
  private final GatewayMetrics metrics;

  Router(
      List<Route> routes,
      Authenticator authenticator,
      BooleanSupplier knowsOfRestore,
      AuditTrail audit,
      ConnectionLimiter connections,
      GatewayMemory memory,
      GatewayMetrics metrics)
      throws IOException {
    this.routes = routes;
    this.parameters = KnownParameters.of(routes);
    this.authenticator = authenticator;
    this.knowsOfRestore = knowsOfRestore;
    this.audit = audit;
    this.connections = connections;
    this.memory = memory;
    this.metrics = metrics;
  }

  void handle(HttpServerRequest http) {
    long began = System.nanoTime();
    connections.begin(http);
    ResponseSender response = new ResponseSender(http, connections, memory);
    String path = NO_ROUTE;
    CompletableFuture<ApiResponse> reply;
    try {
      RequestTarget target =
          RequestTarget.parse(http.path() == null ? "" : http.path(), http.query());
      Route found = find(http, target.segments());
      boolean reconciles = ReconciliationEndpoint.PATH.equals(http.path());
      Route described =
          reconciles ? ReconciliationEndpoint.open(found, http, target.parameters()) : found;
      Route route =
          IngestEndpoint.showsEntities(found, target.parameters())
              ? described.alsoNeedingRead()
              : described;
      path = route.path();
      String inUrl =
          path.equals(ReconciliationEndpoint.PATH)
              ? Strings.emptyToNull(target.parameters().get(ReconciliationEndpoint.TOKEN))
              : null;
      reply =
          admitAndAnswer(
              new Standing(http, inUrl, route), parameters.get(described), target, response);
    } catch (RuntimeException e) {
      reply = failedFuture(e);
    }
    String label = path;
    response
        .send(reply)
        .onSuccess(
            status -> {
              connections.end(http);
              metrics.answered(label, status, System.nanoTime() - began);
            });
  }

  private CompletableFuture<ApiResponse> admitAndAnswer(
      Standing standing, KnownParameters known, RequestTarget target, ResponseSender response) {
    HttpServerRequest http = standing.http;
    Route route = standing.route;
    BiFunction<Caller, GatewayMemory.Share, ApiRequest> requestOf =
        (caller, share) ->
            new ApiRequest(
                http,
                route.argument(target.segments()),
                target.parameters(),
                response.finished(),
                caller,
                standing,
                share);
    Optional<ApiRequest> presumed =
        route.readsEarly() && !standing.admitted.isDone()
            ? authenticator
                .presume(http, route.right())
                .map(caller -> requestOf.apply(caller, response.chargeTo(caller, route)))
            : Optional.empty();
    Optional<CompletableFuture<ApiResponse>> early =
        presumed.map(it -> completedFuture(it).thenCompose(request -> ask(route, known, request)));
    return whenAuthorized(
        http,
        standing.admitted,
        caller -> {
          ApiRequest request =
              requestOf.apply(
                  caller,
                  presumed
                      .map(ApiRequest::memory)
                      .orElseGet(() -> response.chargeTo(caller, route)));
          boolean asPresumed = presumed.isPresent() && presumed.get().caller().equals(caller);
          return audited(
              route, request, standing, asPresumed ? early.get() : ask(route, known, request));
        });
  }

  private CompletableFuture<Caller> authorize(HttpServerRequest http, String inUrl, Route route) {
    if (route.right() == null) {
      return completedFuture(null);
    }
    CompletableFuture<Caller> caller = authenticator.authorize(http, inUrl, route.right());
    return route.reads() && route.right() != Right.READ
        ? caller.thenCombine(
            authenticator.authorize(http, inUrl, Right.READ), (first, both) -> both)
        : caller;
  }

  /** Goes on on the event loop. Only then is the body read, so that none of it is missed. */
  private CompletableFuture<ApiResponse> whenAuthorized(
      HttpServerRequest http,
      CompletableFuture<Caller> caller,
      Function<Caller, CompletableFuture<ApiResponse>> next) {
    Context loop = Vertx.currentContext();
    Executor onLoop = caller.isDone() ? Runnable::run : work -> loop.runOnContext(v -> work.run());
    return caller.thenComposeAsync(
        known -> {
          requireOpen(http);
          connections.admit(http, known);
          return next.apply(known);
        },
        onLoop);
  }

  private void requireOpen(HttpServerRequest http) {
    if (!connections.isOpen(http)) {
      throw ProblemException.unavailable("The client has hung up.");
    }
  }

  /** Checks a request, and again later. */
  private final class Standing implements ApiRequest.Standing {
    private final Context loop = Vertx.currentContext();
    private final boolean knewOfRestore = knowsOfRestore.getAsBoolean();
    private final HttpServerRequest http;
    private final String tokenInUrl;
    private final Route route;
    private final CompletableFuture<Caller> admitted;

    Standing(HttpServerRequest http, String tokenInUrl, Route route) {
      this.http = http;
      this.tokenInUrl = tokenInUrl;
      this.route = route;
      this.admitted = authorize(http, tokenInUrl, route);
    }

    @Override
    public CompletableFuture<?> admitted() {
      return admitted;
    }

    @Override
    public CompletableFuture<?> stillAllowed() {
      return completedFuture(null).thenCompose(now -> authorize(http, tokenInUrl, route));
    }

    /** A restore's restrictions come just before its epoch, so a request can fall between them. */
    CompletableFuture<Caller> afterReading(Caller caller) {
      return knewOfRestore || !knowsOfRestore.getAsBoolean()
          ? completedFuture(caller)
          : authorize(http, tokenInUrl, route);
    }

    /** The loop polls its sockets between two timers, and so sees a close that has arrived. */
    @Override
    public CompletableFuture<?> stillWanted() {
      CompletableFuture<Void> polled = new CompletableFuture<>();
      Vertx vertx = loop.owner();
      loop.runOnContext(
          now -> vertx.setTimer(1, first -> vertx.setTimer(1, second -> polled.complete(null))));
      return polled.thenRun(() -> requireOpen(http)).thenCompose(open -> stillAllowed());
    }
  }

  private CompletableFuture<ApiResponse> ask(
      Route route, KnownParameters known, ApiRequest request) {
    if (known != null) {
      known.check(request.parameters().keySet());
    }
    return route.endpoint().answer(request).thenApply(first -> whileAllowed(first, request));
  }

  private CompletableFuture<ApiResponse> audited(
      Route route, ApiRequest request, Standing standing, CompletableFuture<ApiResponse> reply) {
    if (!route.reads()) {
      return reply;
    }
    return reply.thenCompose(
        answer ->
            standing
                .afterReading(request.caller())
                .thenCompose(
                    caller ->
                        caller.logSearches()
                            ? audit.recordRead(request, route.path(), answer)
                            : completedFuture(null))
                .thenApply(logged -> answer));
  }

  /** A download ends with the right to it. */
  private static ApiResponse whileAllowed(ApiResponse part, ApiRequest request) {
    if (part.rest() == null) {
      return part;
    }
    return part.followedBy(
        () ->
            awaitAllowed(request, System.nanoTime() + DOWNLOAD_WAIT.toNanos())
                .thenCompose(allowed -> part.rest().get())
                .thenApply(next -> whileAllowed(next, request)));
  }

  /** A download cannot be resumed, so it pauses while the node cannot check the token. */
  private static CompletableFuture<Void> awaitAllowed(ApiRequest request, long deadline) {
    Executor later = CompletableFuture.delayedExecutor(CHECK_PAUSE_MILLIS, MILLISECONDS);
    return CompletableFuture.allOf(request.standing().stillAllowed())
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ProblemException problem
                        && problem.isUnavailable()
                        && System.nanoTime() - deadline < 0
                    ? completedFuture(null)
                        .thenComposeAsync(paused -> awaitAllowed(request, deadline), later)
                    : failedFuture(failure));
  }

  /** Under /v1, only a caller with a token learns that a path or a method is wrong. */
  private Route find(HttpServerRequest http, List<String> segments) {
    String method = http.method().equals(HttpMethod.HEAD) ? "GET" : http.method().name();
    for (Route route : routes) {
      if (route.method().equals(method) && route.matches(segments)) {
        return route;
      }
    }
    Right right = segments.size() > 1 && segments.get(1).equals("v1") ? Right.ANY : null;
    return new Route(method, NO_ROUTE, right, request -> failedFuture(notServed(method, segments)));
  }

  private ProblemException notServed(String method, List<String> segments) {
    String allowed =
        routes.stream().filter(r -> r.matches(segments)).map(Route::method).collect(joining(", "));
    if (allowed.isEmpty()) {
      return new ProblemException(
          404, "There is no such path; /openapi.json lists them. A slash in an id is written %2F.");
    }
    return new ProblemException(
            405, "The method is %s; this path takes %s.".formatted(method, allowed))
        .header("Allow", allowed);
  }

  /** Answers what could not be read as HTTP. Nothing after it on the connection can be trusted. */
  void handleMalformed(HttpServerRequest http) {
    Throwable cause = http.decoderResult().cause();
    ProblemException problem;
    if (cause instanceof TooLongHttpLineException) {
      problem = new ProblemException(414, "The URL is too long; shorten it.");
    } else if (cause instanceof TooLongHttpHeaderException) {
      problem = new ProblemException(431, "The headers are too long; send fewer.");
    } else {
      problem =
          new ProblemException(400, "This is not an HTTP/1.1 request; percent-encode the URL.");
    }
    new ResponseSender(http, connections, memory)
        .send(failedFuture(problem))
        .onComplete(sent -> http.connection().close());
  }
}
