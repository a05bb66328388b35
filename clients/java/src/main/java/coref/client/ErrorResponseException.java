package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.util.List;

/** A server answered with an error. */
public final class ErrorResponseException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final transient JsonNode problem;

  ErrorResponseException(URI gateway, int status, JsonNode problem) {
    super(message(gateway, status, problem));
    this.status = status;
    this.problem = problem;
  }

  static String message(URI gateway, int status, JsonNode problem) {
    if (status == 300 && problem.has("candidates")) {
      return "The entity has been split. Choose one of its parts: "
          + String.join(", ", candidatesIn(problem));
    }
    String detail = problem.path("detail").asText("that is no answer of coref; check the URL.");
    if (status == 401) {
      return gateway + " refused the token in COREF_TOKEN: " + detail;
    }
    return gateway + " answered " + status + ": " + detail;
  }

  /** The ids of the entities that an ambiguous id may stand for. Other errors have none. */
  public List<String> candidates() {
    return candidatesIn(problem);
  }

  private static List<String> candidatesIn(JsonNode problem) {
    return problem.path("candidates").valueStream().map(it -> it.path("id").asText()).toList();
  }

  public int status() {
    return status;
  }

  /** Whether the service itself has given this status, and not a proxy. */
  public boolean is(int given) {
    return status == given && problem.has("detail") && problem.path("status").asInt() == given;
  }

  /** The problem document, or a missing node if the answer was none. */
  public JsonNode problem() {
    return problem;
  }
}
