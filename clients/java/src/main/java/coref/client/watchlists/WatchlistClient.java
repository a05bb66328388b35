package coref.client.watchlists;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The caller's stored watchlists. No try of a change can undo a later one, however late it is. */
public record WatchlistClient(CorefClient client) {
  private static final String PATH = "/v1/watchlists";
  private static final int MAX_TRIES = 20;

  /** {@code seen} is the epoch from which its changes are reported. */
  public record Summary(String name, int size, long seen) {
    private static Summary of(JsonNode json) {
      return new Summary(
          json.path("name").asText(), json.path("size").asInt(), json.path("seen").asLong());
    }
  }

  /**
   * The two epochs that a report compares.
   *
   * @param truncated the ids that have more changes than it lists
   */
  public record Report(long from, long epoch, List<String> truncated) {}

  public List<Summary> list() throws IOException, InterruptedException {
    return client.get(PATH, "watchlists").get("watchlists").valueStream().map(Summary::of).toList();
  }

  public List<String> entities(String name) throws IOException, InterruptedException {
    JsonNode list = client.get(pathOf(name), "entities");
    return list.get("entities").valueStream().map(JsonNode::asText).toList();
  }

  /** Creates the list, or replaces its entities. */
  public Summary set(String name, Collection<String> entities)
      throws IOException, InterruptedException {
    return Summary.of(change("PUT", name, Map.of("entities", entities)));
  }

  /** Creates the list if there is none. */
  public Summary add(String name, Collection<String> entities)
      throws IOException, InterruptedException {
    return Summary.of(change("PATCH", name, Map.of("add", entities)));
  }

  public Summary remove(String name, Collection<String> entities)
      throws IOException, InterruptedException {
    return Summary.of(change("PATCH", name, Map.of("remove", entities)));
  }

  /** Later reports begin at this epoch. */
  public Summary markSeen(String name, long epoch) throws IOException, InterruptedException {
    return Summary.of(change("PATCH", name, Map.of("seen", epoch)));
  }

  public void delete(String name) throws IOException, InterruptedException {
    CorefClient.confirm(change("DELETE", name, Map.of()), "status", "deleted");
  }

  /**
   * Gives each page of a report.
   *
   * @param from an epoch or a time, or null for the epoch that was last marked as seen
   */
  public Report changes(String name, String from, Consumer<JsonNode> pages)
      throws IOException, InterruptedException {
    String query = from == null ? "" : "&from=" + CorefClient.encode(from);
    List<String> truncated = new ArrayList<>();
    while (true) {
      JsonNode page = client.get(pathOf(name) + "/changes?limit=1000" + query, "unknown");
      pages.accept(page);
      for (JsonNode change : page.path("entities")) {
        if (change.path("truncated").asBoolean() || change.at("/successor/truncated").asBoolean()) {
          truncated.add(change.path("id").asText());
        }
      }
      if (!page.hasNonNull("next")) {
        return new Report(page.path("from").asLong(), page.path("epoch").asLong(), truncated);
      }
      query = "&cursor=" + page.get("next").asText();
    }
  }

  private JsonNode change(String method, String name, Map<String, ?> body)
      throws IOException, InterruptedException {
    JsonNode version = client.get(PATH, "version").get("version");
    for (int tries = 1; ; tries++) {
      try {
        JsonNode answer = client.send(method, pathOf(name) + "?version=" + version.asLong(), body);
        CorefClient.confirm(answer, "version");
        return answer;
      } catch (ErrorResponseException e) {
        if (!e.is(409) || !e.problem().has("version") || tries == MAX_TRIES) {
          throw e;
        }
        version = e.problem().get("version");
      }
    }
  }

  private static String pathOf(String name) {
    return PATH + "/" + CorefClient.encode(name);
  }
}
