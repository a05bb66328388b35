package coref.server.gateway.http;

import com.google.common.base.Strings;
import coref.client.ApiConstants;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * A request as an endpoint sees it.
 *
 * @param argument the segment of the path that stands where the route has braces
 * @param parameters those of the query, with the empty ones
 * @param finished completes once the reply is sent, or given up
 * @param caller null if the route needs no token
 * @param memory to be charged with whatever the answer holds that grows with the data
 */
public record ApiRequest(
    HttpServerRequest http,
    String argument,
    Map<String, String> parameters,
    Future<?> finished,
    Caller caller,
    Standing standing,
    GatewayMemory.Share memory) {
  /** A request can be old by the time that it takes effect. Each check fails with the refusal. */
  public interface Standing {
    /** The first check of the token. It is pending only if the route reads early. */
    CompletableFuture<?> admitted();

    /** Whether the caller has the right now. */
    CompletableFuture<?> stillAllowed();

    /**
     * The same, and whether the client has not hung up. One that has may have sent the request
     * again, and then its opposite.
     */
    CompletableFuture<?> stillWanted();
  }

  /** The parameter, or null if it is missing or empty. */
  public String parameter(String name) {
    return Strings.emptyToNull(parameters.get(name));
  }

  public int integer(String name, int otherwise) {
    String text = parameter(name);
    try {
      return text == null ? otherwise : Integer.parseInt(text);
    } catch (NumberFormatException e) {
      throw new BadInputException(
          "\"%s\" is \"%s\"; expected a whole number".formatted(name, text));
    }
  }

  /**
   * A hash that all tries of this request share, or 0 if its client has not said which they are.
   */
  public long idempotencyKey() {
    String key = http().getHeader(ApiConstants.IDEMPOTENCY_KEY_HEADER);
    return key == null ? 0 : Hashes.of(Hashes.of(caller().account()), Hashes.of(key));
  }

  public boolean flag(String name) {
    String text = Objects.requireNonNullElse(parameter(name), "false");
    if (!text.equals("true") && !text.equals("false")) {
      throw new BadInputException("\"%s\" is \"%s\"; expected true or false".formatted(name, text));
    }
    return text.equals("true");
  }

  /** How many items to give. Asking for more than the most is no error. */
  public int limit(int otherwise, int most) {
    int limit = integer("limit", otherwise);
    if (limit < 1) {
      throw new BadInputException("\"limit\" is " + limit + "; expected 1 to " + most);
    }
    return Math.min(limit, most);
  }
}
