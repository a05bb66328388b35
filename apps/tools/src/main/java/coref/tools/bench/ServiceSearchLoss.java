package coref.tools.bench;

import static coref.client.CorefClient.encode;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.client.ParallelTasks;
import coref.model.Model;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.tools.evaluation.SearchLoss;
import coref.tools.evaluation.SearchLossMeter;
import coref.tools.evaluation.SearchLossMeter.Fragment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Measures a service's {@link SearchLoss} through the public API, under its own model. */
public final class ServiceSearchLoss {
  /** How many mentions to draw. Recall is then known to about .003. */
  public static final int SAMPLE = 40_000;

  private static final int REQUESTS = 16;
  private static final int LISTED = 200;

  private ServiceSearchLoss() {}

  /** Takes the ids of each true entity. Those that the service lacks are passed over. */
  public static SearchLoss measure(CorefClient client, List<List<String>> truth)
      throws IOException, InterruptedException {
    SearchLossMeter meter = new SearchLossMeter(model(client));
    try (ParallelTasks requests = new ParallelTasks(REQUESTS)) {
      for (List<String> ids : truth) {
        requests.start(() -> meter.add(fragments(client, ids)));
      }
      requests.awaitAll();
    }
    return meter.result();
  }

  private static Model model(CorefClient client) throws IOException, InterruptedException {
    Path file = Files.createTempFile("coref-model", null);
    try {
      client.download("/v1/snapshots/" + client.latest().required("epoch") + "/model", file);
      return Model.fromBytes(Files.readAllBytes(file));
    } finally {
      Files.delete(file);
    }
  }

  /** An entity's first page usually holds all of a piece, which saves looking each mention up. */
  private static List<Fragment> fragments(CorefClient client, List<String> ids)
      throws IOException, InterruptedException {
    Set<String> all = new HashSet<>(ids);
    Set<String> placed = new HashSet<>();
    Map<String, Fragment> pieces = new LinkedHashMap<>();
    for (String id : ids) {
      Optional<JsonNode> found =
          placed.add(id) ? client.find("/v1/mentions/" + encode(id), "mention") : Optional.empty();
      if (found.isEmpty()) {
        continue;
      }
      String entity = found.get().required("entity").asText();
      if (!pieces.containsKey(entity)) {
        JsonNode page = client.get("/v1/entities/" + entity + "?limit=" + LISTED);
        Fragment fragment =
            new Fragment(new ArrayList<>(), new ArrayList<>(), page.required("size").asLong());
        for (JsonNode listed : page.required("mentions")) {
          Mention mention = mention(listed);
          if (!all.contains(mention.id())) {
            fragment.others().add(mention);
          } else if (placed.add(mention.id())) {
            fragment.own().add(mention);
          }
        }
        pieces.put(entity, fragment);
      }
      pieces.get(entity).own().add(mention(found.get().required("mention")));
    }
    return List.copyOf(pieces.values());
  }

  private static Mention mention(JsonNode json) {
    byte[] line = json.toString().getBytes(UTF_8);
    return MentionJson.parse(line, 0, line.length);
  }
}
