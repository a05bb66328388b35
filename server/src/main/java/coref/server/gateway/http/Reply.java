package coref.server.gateway.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What an endpoint answers.
 *
 * @param body all of the body, or its start
 * @param rest gives the next part of the body once this one is sent, or is null at the end
 */
public record Reply(
    int status,
    String contentType,
    Map<String, String> headers,
    byte[] body,
    Supplier<CompletableFuture<Reply>> rest) {

  public static final String JSON = "application/json";

  public static Reply of(String contentType, byte[] body) {
    return new Reply(200, contentType, Map.of(), body, null);
  }

  /** A JSON object with the fields that are written. */
  public static Reply object(Json.Fields fields) {
    return of(JSON, Json.object(fields));
  }

  public Reply withStatus(int other) {
    return new Reply(other, contentType, headers, body, rest);
  }

  public Reply withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Reply(status, contentType, more, body, rest);
  }

  public Reply followedBy(Supplier<CompletableFuture<Reply>> next) {
    return new Reply(status, contentType, headers, body, next);
  }
}
