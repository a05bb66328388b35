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
public record ApiResponse(
    int status,
    String contentType,
    Map<String, String> headers,
    byte[] body,
    Supplier<CompletableFuture<ApiResponse>> rest) {

  public static final String JSON = "application/json";

  public static ApiResponse of(String contentType, byte[] body) {
    return new ApiResponse(200, contentType, Map.of(), body, null);
  }

  /** A JSON object with the fields that are written. */
  public static ApiResponse object(ApiJson.FieldWriter fields) {
    return of(JSON, ApiJson.object(fields));
  }

  public ApiResponse withStatus(int other) {
    return new ApiResponse(other, contentType, headers, body, rest);
  }

  public ApiResponse withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new ApiResponse(status, contentType, more, body, rest);
  }

  public ApiResponse followedBy(Supplier<CompletableFuture<ApiResponse>> next) {
    return new ApiResponse(status, contentType, headers, body, next);
  }
}
