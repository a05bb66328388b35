package coref.server.gateway;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.joining;

import coref.server.gateway.backend.GatewayMetrics;
import coref.server.gateway.endpoints.ReconciliationEndpoint;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ConnectionLimiter;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestTarget;
import coref.server.gateway.http.ResponseSender;
import coref.server.gateway.http.Route;
import coref.server.gateway.http.TokenRole;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes a request to its endpoint, if its token allows, and sends what comes back. */
final class Router {
  private static final String NO_ROUTE = "none";

  private final List<Route> routes;
  private final AccessTokens tokens;
  private final ConnectionLimiter connections;
  private final GatewayMetrics metrics;

  Router(
      List<Route> routes,
      AccessTokens tokens,
      ConnectionLimiter connections,
      GatewayMetrics metrics) {
    this.routes = routes;
    this.tokens = tokens;
    this.connections = connections;
    this.metrics = metrics;
  }

  void handle(HttpServerRequest http) {
    long began = System.nanoTime();
    connections.begin(http);
    ResponseSender response = new ResponseSender(http, connections);
    String path = NO_ROUTE;
    CompletableFuture<ApiResponse> reply;
    try {
      RequestTarget target =
          RequestTarget.parse(http.path() == null ? "" : http.path(), http.query());
      Route route = find(http, target.segments());
      path = route.path();
      String inUrl = target.parameters().get(ReconciliationEndpoint.TOKEN);
      if (inUrl != null && path.equals(ReconciliationEndpoint.PATH)) {
        tokens.checkInUrl(inUrl);
      } else {
        authorize(http, route.role());
      }
      String argument = route.argument(target.segments());
      reply =
          route
              .endpoint()
              .answer(new ApiRequest(http, argument, target.parameters(), response.finished()));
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

  private Route find(HttpServerRequest http, List<String> segments) {
    String method = http.method().equals(HttpMethod.HEAD) ? "GET" : http.method().name();
    for (Route route : routes) {
      if (route.method().equals(method) && route.matches(segments)) {
        return route;
      }
    }
    if (segments.size() > 1 && segments.get(1).equals("v1")) {
      authorize(http, TokenRole.READ);
    }
    String allowed =
        routes.stream().filter(r -> r.matches(segments)).map(Route::method).collect(joining(", "));
    if (allowed.isEmpty()) {
      throw new ProblemException(
          404, "There is no such path; /openapi.json lists them. A slash in an id is written %2F.");
    }
    throw new ProblemException(
            405, "The method is %s; this path takes %s.".formatted(method, allowed))
        .header("Allow", allowed);
  }

  private void authorize(HttpServerRequest http, TokenRole role) {
    if (role != null) {
      tokens.check(http.getHeader("Authorization"), role);
    }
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
    new ResponseSender(http, connections)
        .send(failedFuture(problem))
        .onComplete(sent -> http.connection().close());
  }
}
