package coref.cli.client;

import static coref.cli.client.SearchResultPrinter.escapeControls;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import coref.client.CorefClient;
import coref.client.HeldSnapshot;
import coref.model.mentions.MentionJson;
import coref.model.mentions.PartyId;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Finds what erasing a person's mentions leaves of her: the bodies that no entity lists, and the
 * relations that others state about her.
 */
record ErasureTraces(CorefClient client) {
  /** More are not one person's, and would not fit one request. */
  static final int MAX_IDS = 1000;

  private static final ObjectMapper JSON = new ObjectMapper(MentionJson.factoryForAnswers());
  private static final List<String> KINDS = List.of("withdrawn", "conflict", "superseded");

  /** Of a URL, for the texts of one search. */
  private static final int MAX_ENCODED_LENGTH = 3000;

  /** Those of the served ones among these mentions. */
  Set<String> namesOf(Collection<String> ids) throws IOException, InterruptedException {
    Set<String> names = new TreeSet<>();
    for (JsonNode found : holders(ids, "")) {
      if (ids.contains(found.path("id").asText())) {
        names.add(PartyId.plainName(found.path("name").asText()));
      }
    }
    names.remove("");
    return names;
  }

  /** The ids of the served mentions that state a relation to one of these. */
  List<String> relatedTo(Collection<String> ids) throws IOException, InterruptedException {
    return holders(ids, "?related=true").stream()
        .map(found -> found.path("id").asText())
        .filter(id -> !ids.contains(id))
        .toList();
  }

  private List<JsonNode> holders(Collection<String> ids, String query)
      throws IOException, InterruptedException {
    byte[] body = JSON.writeValueAsBytes(Map.of("ids", ids));
    return CorefClient.confirm(client.post("/v1/relations/holders" + query, body), "mentions")
        .valueStream()
        .map(found -> found.path("mention"))
        .toList();
  }

  /** A line for each unserved body with one of these texts: its id, its kind, and what is shown. */
  Set<String> unservedWith(Collection<String> texts) throws IOException, InterruptedException {
    Queue<String> lines = new ConcurrentLinkedQueue<>();
    int longest = texts.stream().mapToInt(it -> CorefClient.encode(it).length()).max().orElse(0);
    try (HeldSnapshot snapshot = new HeldSnapshot(client, "latest")) {
      for (List<String> some :
          Iterables.partition(texts, Math.max(1, MAX_ENCODED_LENGTH / (longest + 3)))) {
        String text = CorefClient.encode(String.join("\n", some));
        for (String kind : KINDS) {
          snapshot.forEachLine("unserved?kind=" + kind + "&text=" + text + "&", lines::add);
        }
      }
    }
    Set<String> found = new TreeSet<>();
    for (String line : lines) {
      JsonNode body = JSON.readTree(line);
      String shown =
          body.has("mention") ? body.get("mention") + "" : "revision " + body.get("revision");
      found.add(
          String.join(
              "\t", body.path("id").asText(), body.path("kind").asText(), escapeControls(shown)));
    }
    return found;
  }
}
