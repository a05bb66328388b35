package coref.server.gateway.endpoints;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.model.mentions.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Puts changes in the order in which their clients began them. A client draws a ticket before its
 * first try, and sends it with every try. So a try that was held up on its way cannot undo what
 * came after it. A request without a ticket is given one when it is carried out.
 */
public record Tickets(Deployment deployment, BoundedThreadPool blocking) {
  private static final int TIMEOUT_SECONDS = 10;

  /** A request's own place in the order, and the place of this moment. */
  record Places(long begun, long now) {
    boolean wasDrawnAhead() {
      return begun != now;
    }
  }

  public CompletableFuture<ApiResponse> draw(ApiRequest request) {
    return blocking
        .call(this::next)
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .thenApply(ticket -> ApiResponse.object(json -> json.writeNumberField("ticket", ticket)));
  }

  static boolean isIn(ApiRequest request) {
    return request.parameter("ticket") != null;
  }

  /** It blocks. */
  Places of(ApiRequest request) throws IOException {
    String given = request.parameter("ticket");
    long now = next();
    if (given == null) {
      return new Places(now, now);
    }
    if (!given.matches("[1-9][0-9]{0,17}") || Long.parseLong(given) >= now) {
      throw new BadInputException(
          "\"ticket\" is \"%s\"; expected one that this service has given. Nothing was changed."
              .formatted(given));
    }
    return new Places(Long.parseLong(given), now);
  }

  private long next() throws IOException {
    return deployment.storage().pointer().nextTicket();
  }
}
