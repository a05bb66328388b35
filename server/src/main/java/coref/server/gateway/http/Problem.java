package coref.server.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Map;

/** A request that ends in an RFC 9457 problem document. The message says what to do about it. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final transient Map<String, String> headers = new LinkedHashMap<>();
  private final transient Map<String, Object> members = new LinkedHashMap<>();

  public Problem(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
  }

  static Problem unauthorized(String detail) {
    return new Problem(401, detail).header("WWW-Authenticate", "Bearer");
  }

  public static Problem overloaded(String detail) {
    return new Problem(429, detail).header("Retry-After", "1");
  }

  public static Problem unavailable(String detail) {
    return new Problem(503, detail).header("Retry-After", "1");
  }

  public Problem header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  /** Adds a member to the document, beside the standard ones. */
  public Problem member(String name, Object value) {
    members.put(name, value);
    return this;
  }

  public Reply toReply() {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("type", "about:blank");
    document.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
    document.put("status", status);
    document.put("detail", getMessage());
    document.putAll(members);
    return new Reply(status, "application/problem+json", headers, Json.bytes(document), null);
  }
}
