package coref.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.model.mentions.MentionJson;
import coref.tools.corpus.CorpusPart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks the analysts' answers: at once for what the corpus says, and afterwards against the
 * assignment of the snapshot that each names. One thread uses it at a time.
 */
final class AnswerChecker {
  private static final ObjectMapper JSON = new ObjectMapper(MentionJson.factoryForAnswers());

  /** Claims are kept for this many of the newest epochs: older ones may be gone by the end. */
  private static final int EPOCHS = 12;

  private static final int CLAIMS_PER_EPOCH = 50_000;

  /** About how much of each epoch's assignment is fetched. */
  private static final long SLICE_MENTIONS = 400_000;

  private static final int SEARCH_PAGE = 10;
  private static final int EXACT_SCORE = 100;

  /**
   * What came back.
   *
   * @param epoch the one in its header
   * @param floor the newest that any answer had named when the question was sent
   */
  record ReceivedAnswer(int status, long epoch, long floor, byte[] body) {}

  private final CheckResults results;

  /** By epoch and mention: the entities among which every answer so far allows it to be. */
  private final NavigableMap<Long, Map<String, Set<String>>> claims = new TreeMap<>();

  private long answers;
  private long wrong;

  AnswerChecker(CheckResults results) {
    this.results = results;
  }

  /** Checks an answer, and returns the entity if it is to a look-up. */
  Optional<String> check(BenchQuery query, ReceivedAnswer answer) {
    answers++;
    try {
      require(answer.status == 200, "has status " + answer.status);
      JsonNode body = JSON.readTree(answer.body);
      require(body.required("epoch").asLong() == answer.epoch, "names two epochs");
      require(answer.epoch >= answer.floor, "went back from epoch " + answer.floor);
      switch (query.kind()) {
        case MENTION -> {
          return Optional.of(checkLookUp(query, answer.epoch, body));
        }
        case ENTITY, LARGEST_ENTITY -> checkListing(answer.epoch, body);
        case PROFILE -> require(!body.required("names").isEmpty(), "has no name");
        case LINKS -> checkLinks(body);
        case MISSPELT_SEARCH, UNKNOWN_SEARCH -> exactMatches(query, body.required("entities"));
        default -> checkSearch(query, answer.epoch, body.required("entities"));
      }
    } catch (IOException | IllegalArgumentException e) {
      wrong++;
      results.fail(
          "the answer to %s in epoch %d: %s".formatted(query.path(), answer.epoch, e.getMessage()));
    }
    return Optional.empty();
  }

  private String checkLookUp(BenchQuery query, long epoch, JsonNode body) throws IOException {
    JsonNode sent = JSON.readTree(MentionJson.toBytes(query.about()));
    require(body.required("mention").equals(sent), "is not the mention that was sent");
    String entity = body.required("entity").asText();
    claim(epoch, query.about().id(), Set.of(entity));
    return entity;
  }

  private void checkListing(long epoch, JsonNode body) {
    JsonNode mentions = body.required("mentions");
    long size = body.required("size").asLong();
    boolean fits =
        body.required("next").isNull() ? mentions.size() == size : mentions.size() < size;
    require(fits && !mentions.isEmpty(), "lists " + mentions.size() + " mentions of " + size);
    Set<String> entity = Set.of(body.required("id").asText());
    mentions.forEach(mention -> claim(epoch, mention.required("id").asText(), entity));
  }

  private static void checkLinks(JsonNode body) {
    Set<String> seen = new HashSet<>(Set.of(body.required("id").asText()));
    for (JsonNode link : body.required("links")) {
      require(seen.add(link.requiredAt("/entity/id").asText()), "links an entity twice, or itself");
    }
  }

  /** The mention's entity has to be among the results, unless namesakes fill the page. */
  private void checkSearch(BenchQuery query, long epoch, JsonNode entities) {
    Set<String> exact = exactMatches(query, entities);
    if (exact.size() < SEARCH_PAGE) {
      claim(epoch, query.about().id(), exact);
    }
  }

  private static Set<String> exactMatches(BenchQuery query, JsonNode entities) {
    Set<String> exact = new HashSet<>();
    for (JsonNode entity : entities) {
      require(
          entity.required("type").asText().equals(query.about().type().label()),
          "has another type");
      if (entity.required("score").asInt() == EXACT_SCORE) {
        require(exact.add(entity.required("id").asText()), "lists an entity twice");
      }
    }
    return exact;
  }

  private void claim(long epoch, String mention, Set<String> entities) {
    Map<String, Set<String>> known = claims.computeIfAbsent(epoch, e -> new HashMap<>());
    Set<String> allowed = known.get(mention);
    if (allowed != null && !entities.containsAll(allowed)) {
      allowed = new HashSet<>(allowed);
      allowed.retainAll(entities);
    }
    allowed = allowed == null ? entities : allowed;
    require(!allowed.isEmpty(), "leaves no entity for " + mention + " that all answers agree on");
    if (known.size() < CLAIMS_PER_EPOCH) {
      known.put(mention, allowed);
    }
    if (claims.size() > EPOCHS) {
      claims.pollFirstEntry();
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /** Compares the claims with a slice of each epoch's assignment, which goes through the file. */
  void checkAgainstAssignments(CorefClient client, long mentions, CorpusPart own, Path file)
      throws IOException, InterruptedException {
    long parts = 1 + mentions / SLICE_MENTIONS;
    List<String> compared = new ArrayList<>();
    int epochs = 0;
    for (long epoch : claims.descendingKeySet()) {
      try {
        client.download(
            "/v1/snapshots/%d/assignments?part=%d&parts=%d"
                .formatted(epoch, (epoch + own.from(parts)) % parts, parts),
            file);
      } catch (ErrorResponseException e) {
        if (e.status() == 410) {
          break;
        }
        throw e;
      }
      epochs++;
      AssignmentReader.read(
          file,
          (mention, entity) -> {
            if (compare(epoch, mention, entity)) {
              compared.add(mention);
            }
          });
    }
    if (answers > 0) {
      results.check(
          wrong == 0,
          "%,d answers were checked, and %,d mentions in them compared with %d snapshots: %,d wrong"
              .formatted(answers, compared.size(), epochs, wrong));
    }
  }

  /** Returns whether any answer spoke of the mention. */
  boolean compare(long epoch, String mention, String entity) {
    Set<String> allowed = claims.get(epoch).get(mention);
    if (allowed != null && !allowed.contains(entity)) {
      wrong++;
      results.fail(
          "epoch %d assigns %s to %s, but its answers said %s"
              .formatted(epoch, mention, entity, allowed));
    }
    return allowed != null;
  }
}
