package coref.client;

/** The names and limits of the HTTP API that the gateway and the client must agree on. */
public final class ApiConstants {
  /** Names the epoch of the snapshot that an answer comes from. */
  public static final String EPOCH_HEADER = "Coref-Epoch";

  /** Any text that all tries of one request share, and that no other request has. */
  public static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

  /**
   * Lets a stream send a blank line for each stretch that has no line to send, so that its reader
   * can tell a sparse stream from a silent gateway. Such a stream's answer has the header too.
   */
  public static final String BLANK_LINES_HEADER = "Coref-Blank-Lines";

  /** The largest body of a request for matches. */
  public static final int MAX_MATCH_BYTES = 2 << 20;

  /** The largest chunk that a first load stages in one request. */
  public static final int MAX_BASE_CHUNK_BYTES = 1 << 20;

  private ApiConstants() {}
}
