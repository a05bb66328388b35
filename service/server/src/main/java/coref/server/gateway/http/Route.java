package coref.server.gateway.http;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the API.
 *
 * @param path as the OpenAPI file has it, with at most one segment in braces
 * @param right what a caller needs, or null if it needs no token
 * @param reads whether it needs the right to read, alone or as well, and so is logged as searches
 *     are
 * @param readsEarly whether its endpoint only reads, and so may begin while the token is being
 *     confirmed. Nothing is sent before that
 */
public record Route(
    String method,
    String path,
    List<String> segments,
    Right right,
    boolean reads,
    boolean readsEarly,
    Endpoint endpoint) {
  /** Called on the event loop. It refuses a request by throwing, or by failing the future. */
  public interface Endpoint {
    CompletableFuture<ApiResponse> answer(ApiRequest request);
  }

  public Route(String method, String path, Right right, Endpoint endpoint) {
    this(method, path, List.of(path.split("/", -1)), right, right == Right.READ, false, endpoint);
  }

  public static Route get(String path, Right right, Endpoint endpoint) {
    return new Route("GET", path, right, endpoint);
  }

  public static Route post(String path, Right right, Endpoint endpoint) {
    return new Route("POST", path, right, endpoint);
  }

  public static Route put(String path, Right right, Endpoint endpoint) {
    return new Route("PUT", path, right, endpoint);
  }

  public static Route delete(String path, Right right, Endpoint endpoint) {
    return new Route("DELETE", path, right, endpoint);
  }

  /** A change of what is the caller's own. It needs the right to read, but is no logged read. */
  public static Route ofReader(String method, String path, Endpoint endpoint) {
    return new Route(
        method, path, List.of(path.split("/", -1)), Right.READ, false, false, endpoint);
  }

  /** The same route for callers who have the right to read as well. */
  public Route alsoNeedingRead() {
    return new Route(method, path, segments, right, true, readsEarly, endpoint);
  }

  /** A download of a part of the corpus, which needs the rights to read and to export. */
  public static Route export(String path, Endpoint endpoint) {
    return get(path, Right.EXPORT, endpoint).alsoNeedingRead();
  }

  /** An analyst's question, which {@link #readsEarly}. */
  public static Route query(String path, Endpoint endpoint) {
    return new Route("GET", path, List.of(path.split("/", -1)), Right.READ, true, true, endpoint);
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
        // Browsers drop "." and ".." from a path, so the pages add a tab, which no id can have.
        String argument = asked.get(i);
        return argument.equals(".\t") || argument.equals("..\t") ? argument.strip() : argument;
      }
    }
    return null;
  }

  private boolean isArgument(int segment) {
    return segments.get(segment).startsWith("{");
  }
}
