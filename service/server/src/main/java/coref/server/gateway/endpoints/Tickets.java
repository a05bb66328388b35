package coref.server.gateway.endpoints;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.store.snapshot.EpochPointer;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Puts changes in the order in which their clients began them. A client draws a ticket before its
 * first try, and sends it with every try. So a try that was held up on its way cannot undo what
 * came after it. A request without a ticket is given one by the gateway.
 */
public record Tickets(Deployment deployment, BoundedThreadPool blocking) {
  private static final int TIMEOUT_SECONDS = 10;

  /** A request's own place in the order, and the place of this moment. */
  record Places(long begun, long now) {}

  public CompletableFuture<ApiResponse> drawForUsers(ApiRequest request) {
    return draw(() -> pointer().tickets().nextProvisionalTicket());
  }

  CompletableFuture<ApiResponse> drawForDecision() {
    return draw(() -> pointer().tickets().nextConfirmedTicket());
  }

  private CompletableFuture<ApiResponse> draw(Callable<Long> next) {
    return blocking
        .call(next)
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .thenApply(ticket -> ApiResponse.object(json -> json.writeNumberField("ticket", ticket)));
  }

  static boolean isIn(ApiRequest request) {
    return request.parameter("ticket") != null;
  }

  /** Of a change of users. It blocks. */
  Places of(ApiRequest request) throws IOException {
    long now = pointer().tickets().nextTicket();
    return new Places(
        isIn(request) ? before(now, request, pointer().tickets().placeOf(given(request))) : now,
        now);
  }

  /** It blocks. */
  long placeOfDecision(ApiRequest request) throws IOException {
    long now = pointer().tickets().nextConfirmedTicket();
    return isIn(request) ? before(now, request, given(request)) : now;
  }

  private static long given(ApiRequest request) {
    if (!request.parameter("ticket").matches("[1-9][0-9]{0,17}")) {
      throw neverGiven(request);
    }
    return Long.parseLong(request.parameter("ticket"));
  }

  private static long before(long now, ApiRequest request, long place) {
    if (place >= now) {
      throw neverGiven(request);
    }
    return place;
  }

  private static BadInputException neverGiven(ApiRequest request) {
    return new BadInputException(
        "\"ticket\" is \"%s\"; expected one that this service has given for such a change. Nothing was changed."
            .formatted(request.parameter("ticket")));
  }

  private EpochPointer pointer() {
    return deployment.storage().pointer();
  }
}
