package coref.client.links;

import static coref.client.CorefClient.encode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.CorefClient;
import java.io.IOException;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Asks for links, paths, networks and owners. Each answer is the API's, from one epoch. {@code
 * parameters} are those of its route, such as "kind" or "on"; one whose value is null is left out.
 */
public record LinkClient(CorefClient client) {
  private static final int PAGE = 1000;

  /** The first page, with up to {@code limit} links of all pages. */
  public JsonNode links(String entity, Map<String, ?> parameters, int limit)
      throws IOException, InterruptedException {
    String path = pathOf(entity, "links") + query(parameters) + "&limit=";
    ObjectNode all = (ObjectNode) client.get(path + Math.min(PAGE, limit), "links");
    while (all.hasNonNull("next") && all.get("links").size() < limit) {
      int left = Math.min(PAGE, limit - all.get("links").size());
      JsonNode page = client.get(path + left + "&cursor=" + all.get("next").asText(), "links");
      page.get("links").forEach(all.withArrayProperty("links")::add);
      all.set("next", page.get("next"));
    }
    return all;
  }

  public JsonNode paths(String from, String to, Map<String, ?> parameters)
      throws IOException, InterruptedException {
    return client.get(
        "/v1/paths" + query(parameters) + "&from=" + encode(from) + "&to=" + encode(to), "paths");
  }

  public JsonNode network(String entity, Map<String, ?> parameters)
      throws IOException, InterruptedException {
    return client.get(pathOf(entity, "network") + query(parameters), "links");
  }

  public JsonNode owners(String entity, Map<String, ?> parameters)
      throws IOException, InterruptedException {
    return client.get(pathOf(entity, "owners") + query(parameters), "links");
  }

  private static String pathOf(String entity, String question) {
    return "/v1/entities/" + encode(entity) + "/" + question;
  }

  private static String query(Map<String, ?> parameters) {
    StringJoiner query = new StringJoiner("&", "?", "");
    parameters.forEach(
        (name, value) -> {
          if (value != null) {
            query.add(encode(name) + "=" + encode(value.toString()));
          }
        });
    return query.toString();
  }
}
