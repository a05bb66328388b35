package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/** Waits until the service says that it holds all that it has acknowledged so far, to anybody. */
public final class Barrier {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private Barrier() {}

  /** For a client that has sent nothing yet, and so can have lost nothing. */
  public static void awaitHeld(CorefClient client, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    while (isLost(await(client, failures, Set.of("held", "settled")))) {
      failures.check();
    }
  }

  /** Returns the figures of a settled snapshot that holds it all. */
  static JsonNode awaitSettled(CorefClient client, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    JsonNode answer = await(client, failures, Set.of("settled"));
    if (isLost(answer)) {
      throw lost();
    }
    return answer.path("snapshot");
  }

  static IOException lost() {
    return new IOException(
        "A restore or a salvage of the service may have given up mentions that were acknowledged."
            + " Send them all again; for Kafka, move the group's offsets back first.");
  }

  private static JsonNode await(
      CorefClient client, EpochFailureMonitor failures, Set<String> wanted)
      throws IOException, InterruptedException {
    JsonNode answer = client.get("/v1/barrier", "state");
    while (!isLost(answer) && !wanted.contains(answer.path("state").asText())) {
      failures.check();
      Thread.sleep(POLL_INTERVAL.toMillis());
      answer = client.get("/v1/barrier?barrier=" + answer.path("barrier").asText(), "state");
    }
    return answer;
  }

  private static boolean isLost(JsonNode answer) {
    return answer.path("state").asText().equals("lost");
  }
}
