package coref.server.gateway;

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
record Reply(
    int status,
    String contentType,
    Map<String, String> headers,
    byte[] body,
    Supplier<CompletableFuture<Reply>> rest) {

  static final String JSON = "application/json";

  static Reply of(String contentType, byte[] body) {
    return new Reply(200, contentType, Map.of(), body, null);
  }

  /** A JSON object with the fields that are written. */
  static Reply object(Json.Fields fields) {
    return of(JSON, Json.object(fields));
  }

  Reply withStatus(int other) {
    return new Reply(other, contentType, headers, body, rest);
  }

  Reply withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Reply(status, contentType, more, body, rest);
  }

  Reply followedBy(Supplier<CompletableFuture<Reply>> next) {
    return new Reply(status, contentType, headers, body, next);
  }
}
