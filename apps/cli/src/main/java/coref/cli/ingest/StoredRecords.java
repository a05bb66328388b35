package coref.cli.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.ParallelTasks;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** What a service has of some records of a register: of parties, and of relations. */
final class StoredRecords {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** So many of the longest ids fit a request, even if each byte needs an escape. */
  private static final int IDS_PER_REQUEST = 250;

  private static final int PARALLEL_REQUESTS = 4;

  private final CorefClient client;
  private final Map<String, Mention> mentions = new ConcurrentHashMap<>();
  private final Set<String> erased = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> withdrawn = new ConcurrentHashMap<>();

  StoredRecords(CorefClient client) {
    this.client = client;
  }

  /** Adds those of the wanted mentions that have one of the ids, or state a relation with one. */
  void fetch(Collection<String> ids, Predicate<Mention> isWanted)
      throws IOException, InterruptedException {
    try (ParallelTasks requests = new ParallelTasks(PARALLEL_REQUESTS)) {
      for (List<String> some : Iterables.partition(ids, IDS_PER_REQUEST)) {
        requests.start(() -> request(some, isWanted));
      }
      requests.awaitAll();
    }
  }

  private void request(List<String> ids, Predicate<Mention> isWanted)
      throws IOException, InterruptedException {
    JsonNode answer;
    try {
      answer = client.post("/v1/relations/holders", JSON.writeValueAsBytes(Map.of("ids", ids)));
    } catch (ErrorResponseException e) {
      if (!e.is(422) || ids.size() == 1) {
        throw e;
      }
      // The answer would take more memory than a request has.
      request(ids.subList(0, ids.size() / 2), isWanted);
      request(ids.subList(ids.size() / 2, ids.size()), isWanted);
      return;
    }
    CorefClient.confirm(answer, "erased").forEach(id -> erased.add(id.asText()));
    answer.path("withdrawn").forEachEntry((id, revision) -> withdrawn.put(id, revision.asLong()));
    for (JsonNode found : answer.path("mentions")) {
      byte[] line = JSON.writeValueAsBytes(found.get("mention"));
      Mention mention = MentionJson.parse(line, 0, line.length);
      if (isWanted.test(mention)) {
        mentions.put(mention.id(), mention);
      }
    }
  }

  /** By their ids. */
  Map<String, Mention> mentions() {
    return mentions;
  }

  /** The highest revisions of those that were withdrawn when they were first fetched. */
  Map<String, Long> withdrawn() {
    return withdrawn;
  }

  boolean isErased(String id) {
    return erased.contains(id);
  }
}
