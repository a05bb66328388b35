package coref.server.gateway.http;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the API.
 *
 * @param path as the OpenAPI file has it, with at most one segment in braces
 * @param right what a caller needs, or null if it needs no token
 */
public record Route(
    String method, String path, List<String> segments, Right right, Endpoint endpoint) {
  /** Called on the event loop. It refuses a request by throwing, or by failing the future. */
  public interface Endpoint {
    CompletableFuture<ApiResponse> answer(ApiRequest request);
  }

  public static Route get(String path, Right right, Endpoint endpoint) {
    return new Route("GET", path, List.of(path.split("/", -1)), right, endpoint);
  }

  public static Route post(String path, Right right, Endpoint endpoint) {
    return new Route("POST", path, List.of(path.split("/", -1)), right, endpoint);
  }

  public static Route put(String path, Right right, Endpoint endpoint) {
    return new Route("PUT", path, List.of(path.split("/", -1)), right, endpoint);
  }

  public static Route delete(String path, Right right, Endpoint endpoint) {
    return new Route("DELETE", path, List.of(path.split("/", -1)), right, endpoint);
  }

  public boolean matches(List<String> asked) {
    if (asked.size() != segments.size()) {
      return false;
    }
    for (int i = 0; i < asked.size(); i++) {
      if (!isArgument(i) && !segments.get(i).equals(asked.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** What a matching path has in place of the braces, or null if there are none. */
  public String argument(List<String> asked) {
    for (int i = 0; i < segments.size(); i++) {
      if (isArgument(i)) {
        return asked.get(i);
      }
    }
    return null;
  }

  private boolean isArgument(int segment) {
    return segments.get(segment).startsWith("{");
  }
}
