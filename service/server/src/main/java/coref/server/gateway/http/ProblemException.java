package coref.server.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Map;

/** A request that ends in an RFC 9457 problem document. The message says what to do about it. */
public final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final transient Map<String, String> headers = new LinkedHashMap<>();
  private final transient Map<String, Object> members = new LinkedHashMap<>();

  public ProblemException(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
  }

  public static ProblemException unauthorized(String detail) {
    return new ProblemException(401, detail).header("WWW-Authenticate", "Bearer");
  }

  public static ProblemException overloaded(String detail) {
    return new ProblemException(429, detail).header("Retry-After", "1");
  }

  public static ProblemException unavailable(String detail) {
    return new ProblemException(503, detail).header("Retry-After", "1");
  }

  public boolean isNotThere() {
    return status == 404 || status == 410;
  }

  public boolean isUnavailable() {
    return status == 503;
  }

  public ProblemException header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  /** Adds a member to the document, beside the standard ones. */
  public ProblemException member(String name, Object value) {
    members.put(name, value);
    return this;
  }

  public ApiResponse toReply() {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("type", "about:blank");
    document.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
    document.put("status", status);
    document.put("detail", getMessage());
    document.putAll(members);
    return new ApiResponse(
        status, "application/problem+json", headers, ApiJson.bytes(document), null);
  }
}
