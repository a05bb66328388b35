package coref.client.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.common.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Has a backup made, and waits for it. The service does the work, and goes on if the client ends.
 */
public record BackupClient(CorefClient client, Consumer<String> progress) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String PATH = "/v1/backups";
  private static final long POLL_MILLIS = 250;

  /** The service gives up a backup that has stalled sooner than this. */
  private static final Duration SILENCE_LIMIT = Duration.ofMinutes(45);

  /**
   * Returns the target as {@code GET /v1/backups} describes it, once it holds all that was
   * acknowledged before this call.
   *
   * @param request the body of {@code POST /v1/backups}
   */
  public JsonNode backUp(Map<String, ?> request) throws IOException, InterruptedException {
    JsonNode answer = client.post(PATH, JSON.writeValueAsString(request));
    long number = CorefClient.confirm(answer, "request").asLong();
    String address = answer.path("target").asText();
    JsonNode seen = JSON.nullNode();
    for (long changedAt = System.nanoTime();
        System.nanoTime() - changedAt < SILENCE_LIMIT.toNanos();
        Thread.sleep(POLL_MILLIS)) {
      JsonNode listing = client.get(PATH, "targets");
      if (listing.path("requests").asLong() < number) {
        continue; // Another node may not have heard of the request yet.
      }
      JsonNode target =
          find(address, listing)
              .orElseThrow(
                  () ->
                      new IOException("The target was forgotten before its backup was complete."));
      if (target.path("answered").asLong() >= number) {
        if (!target.hasNonNull("branch")) {
          return requireSuccess(target, number);
        }
        progress.accept("Warning: " + target.path("error").asText());
        address = target.path("branch").asText();
      }
      if (target.hasNonNull("progress") && !target.path("progress").equals(seen)) {
        JsonNode before = seen;
        seen = target.path("progress");
        changedAt = System.nanoTime();
        progress.accept(
            seen.path("bytes_done").equals(before.path("bytes_done"))
                ? "%s files of the target are listed, read or deleted."
                    .formatted(seen.path("files_visited"))
                : "%s of %s bytes are done."
                    .formatted(seen.path("bytes_done"), seen.path("bytes")));
      }
    }
    throw new IOException("The backup makes no progress. The request stands; see `coref status`.");
  }

  private static JsonNode requireSuccess(JsonNode target, long request) throws IOException {
    JsonNode newest = target.path("newest");
    String error = target.path("error").asText();
    if (newest.path("request").asLong() >= request) {
      if (target.hasNonNull("error")) {
        throw new IOException("The backup is whole, but the target needs attention: " + error);
      }
      return target;
    }
    if (target.path("refused").asBoolean()) {
      throw new BadInputException(error);
    }
    throw new IOException(
        "The backup failed: %s%n%s"
            .formatted(
                error,
                newest.isNull()
                    ? "No backup was made."
                    : "The one of epoch %s, taken at %s, is as it was."
                        .formatted(newest.path("epoch"), newest.path("taken_at").asText())));
  }

  public List<JsonNode> targets() throws IOException, InterruptedException {
    return client.get(PATH, "targets").path("targets").valueStream().toList();
  }

  /** Has the service leave a target alone from now on. Its files stay. */
  public void forget(String address) throws IOException, InterruptedException {
    if (find(address, client.get(PATH, "targets")).isEmpty()) {
      throw new BadInputException(
          "The service has no target %s; `coref backup --list` shows them.".formatted(address));
    }
    CorefClient.confirm(client.delete(PATH + "?to=" + CorefClient.encode(address)), "targets");
  }

  private static Optional<JsonNode> find(String address, JsonNode listing) {
    return listing
        .path("targets")
        .valueStream()
        .filter(it -> it.path("target").asText().equals(address))
        .findFirst();
  }
}
