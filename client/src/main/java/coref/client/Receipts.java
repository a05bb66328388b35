package coref.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.FileBackedOutputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;

/** The receipts of a client's requests, by which the service finds its mentions' conflicts. */
public final class Receipts implements Closeable {
  /** About 25,000 mentions. */
  private static final int REQUEST_BYTES = 256 << 10;

  private final FileBackedOutputStream lines = new FileBackedOutputStream(8 << 20);

  /** That of no mention, from before the first try of any request. */
  private String start;

  /**
   * Call it before each request. The receipt of a retry may be from after the first try's
   * conflicts.
   */
  synchronized void begin(CorefClient client) throws IOException, InterruptedException {
    if (start == null) {
      start = client.get("/v1/barrier", "receipt").path("receipt").asText();
    }
  }

  synchronized void add(String receipt) throws IOException {
    lines.write((receipt + "\n").getBytes(US_ASCII));
  }

  /** Throws if a mention is lost or in a conflict. Call it once a snapshot holds them all. */
  public synchronized void requireAllResolved(CorefClient client)
      throws IOException, InterruptedException {
    long conflicts = 0;
    String example = null;
    try (BufferedReader in = lines.asByteSource().asCharSource(US_ASCII).openBufferedStream()) {
      for (String body; !(body = nextRequest(in)).isEmpty(); ) {
        JsonNode answer =
            unlessLost(client.post("/v1/receipts?conflicts=true", start + "\n" + body));
        conflicts += CorefClient.confirm(answer, "conflicts").asLong();
        example = example == null ? answer.path("example").textValue() : example;
      }
    }
    if (conflicts > 0) {
      throw new IOException(
          ("%d mentions are left out, since a different one has the same id, such as \"%s\";"
                  + " /v1/conflicts lists them. Send other people with a --source of their own, and"
                  + " corrections with a higher \"revision\" or, for a table, with --shared-ids.")
              .formatted(conflicts, example));
    }
  }

  private static String nextRequest(BufferedReader in) throws IOException {
    StringBuilder body = new StringBuilder();
    for (String line; body.length() < REQUEST_BYTES && (line = in.readLine()) != null; ) {
      body.append(line).append('\n');
    }
    return body.toString();
  }

  /** Throws if the service has been restored or salvaged since it gave this receipt. */
  static void requireNotLost(String receipt, CorefClient client)
      throws IOException, InterruptedException {
    var unused = unlessLost(client.post("/v1/receipts", receipt));
  }

  private static JsonNode unlessLost(JsonNode answer) throws IOException {
    if (CorefClient.confirm(answer, "lost").asBoolean()) {
      throw Barrier.lost();
    }
    return answer;
  }

  @Override
  public void close() throws IOException {
    lines.reset();
  }
}
