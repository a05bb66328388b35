package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Set;

/** Waits until the service says that it holds all that it has acknowledged so far, to anybody. */
public final class Barrier {
  private Barrier() {}

  /** The service's whole answer, with a new barrier. */
  private static JsonNode take(CorefClient client) throws IOException, InterruptedException {
    return client.get("/v1/barrier", "state");
  }

  /** The same with one that is lost for good on any older copy of the service's disks. */
  public static JsonNode takeStamped(CorefClient client) throws IOException, InterruptedException {
    return client.get("/v1/barrier?stamped=true", "state");
  }

  /** Returns a new barrier, or throws if the earlier one is lost. */
  public static String renew(String earlier, CorefClient client)
      throws IOException, InterruptedException {
    // In this order, no restore can fall unseen between the two.
    String newer = takeStamped(client).path("barrier").asText();
    requireNotLost(earlier, client);
    return newer;
  }

  public static void requireNotLost(String barrier, CorefClient client)
      throws IOException, InterruptedException {
    if (isLost(barrier, client)) {
      throw lost();
    }
  }

  /** Whether the service has been restored or salvaged since, or is not the one that gave it. */
  public static boolean isLost(String barrier, CorefClient client)
      throws IOException, InterruptedException {
    return isLost(state(barrier, client));
  }

  private static boolean isLost(JsonNode answer) {
    return answer.path("state").asText().equals("lost");
  }

  private static JsonNode state(String barrier, CorefClient client)
      throws IOException, InterruptedException {
    return client.get("/v1/barrier?barrier=" + barrier, "state");
  }

  /** The service answers once it has a later epoch than this answer's, or after a while. */
  private static JsonNode stateAfter(JsonNode answer, CorefClient client)
      throws IOException, InterruptedException {
    String query = "barrier=%s&after=%s";
    return client.get(
        "/v1/barrier?"
            + query.formatted(
                answer.path("barrier").asText(), answer.at("/snapshot/epoch").asLong()),
        "state");
  }

  /** For a client that has sent nothing yet, and so can have lost nothing. */
  public static void awaitHeld(CorefClient client, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    while (isLost(await(client, failures, Set.of("held", "settled")))) {
      failures.check();
    }
  }

  /** Returns the figures of a settled snapshot that holds it all. */
  public static JsonNode awaitSettled(CorefClient client, EpochFailureMonitor failures)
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
    JsonNode answer = take(client);
    while (!isLost(answer) && !wanted.contains(answer.path("state").asText())) {
      failures.check();
      answer = stateAfter(answer, client);
    }
    return answer;
  }
}
