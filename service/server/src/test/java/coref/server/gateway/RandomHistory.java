package coref.server.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.store.export.ExportFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** Changes a service at random, and notes what it serves after each change. */
final class RandomHistory {
  private static final ObjectMapper JSON = new ObjectMapper();

  enum Change {
    LOAD,
    PAIR,
    MERGE,
    SET_APART,
    REVOKE,
    ERASE,
    TUNE,
    SPLIT,
    PURGE
  }

  /**
   * @param mentions their lines in an export
   * @param decisions the ids of those that stand
   */
  record Served(Set<String> mentions, Set<String> decisions, double strictness) {
    static Served by(BackupFixture service) throws Exception {
      ExportContents export = service.export();
      Set<String> standing = new TreeSet<>();
      for (String line : export.lines(ExportFile.DECISIONS)) {
        JsonNode decision = JSON.readTree(line);
        if (!decision.path("status").asText().equals("revoked")) {
          standing.add(decision.path("id").asText());
        }
      }
      return new Served(
          export.lines(ExportFile.MENTIONS), standing, strictnessOf(service.client, "wanted"));
    }

    /** Without what was erased or revoked by a later time. */
    Served within(Served later) {
      Served left = new Served(new TreeSet<>(mentions), new TreeSet<>(decisions), strictness);
      left.mentions.retainAll(later.mentions);
      left.decisions.retainAll(later.decisions);
      return left;
    }
  }

  record Moment(String time, Served served) {}

  private final BackupFixture service;
  private final CorefClient client;
  private final Random random;

  /** Mentions that no decision or erasure has named, so that nothing revoked is decided again. */
  private final List<String> unused = new ArrayList<>();

  private final List<String> decisions = new ArrayList<>();
  private int loaded;

  RandomHistory(BackupFixture service, Random random) throws Exception {
    this.service = service;
    this.client = service.client;
    this.random = random;
    load(60);
  }

  Moment make(Change change) throws Exception {
    switch (change) {
      case LOAD -> load(1 + random.nextInt(20));
      case PAIR ->
          decide(
              Map.of(
                  "kind",
                  random.nextBoolean() ? "same" : "different",
                  "mentions",
                  List.of(anyOf(unused), anyOf(unused))));
      case MERGE -> merge(anyOf(unused), anyOf(unused));
      case SET_APART -> setApart();
      case REVOKE -> revoke();
      case ERASE -> client.erase(anyOf(unused));
      case TUNE -> tune(1 + random.nextInt(5));
      case SPLIT -> split(2 * client.latest().path("shards").asInt());
      case PURGE -> purge();
    }
    return new Moment(service.settle(), Served.by(service));
  }

  private String anyOf(List<String> left) {
    return left.remove(random.nextInt(left.size()));
  }

  private void load(int count) throws Exception {
    service.resolve(loaded, count);
    for (int i = 0; i < count; i++) {
      unused.add("m" + loaded++);
    }
  }

  private void decide(Map<String, ?> body) throws Exception {
    decisions.add(client.post("/v1/decisions", JSON.writeValueAsString(body)).path("id").asText());
    service.settle();
  }

  private JsonNode entityOf(String mention) throws Exception {
    return client.get("/v1/mentions/" + mention).path("entity");
  }

  private void merge(String one, String other) throws Exception {
    if (!entityOf(one).equals(entityOf(other))) {
      decide(
          Map.of(
              "kind",
              "same",
              "epoch",
              client.latest().path("epoch"),
              "entities",
              List.of(entityOf(one), entityOf(other))));
    }
  }

  private void setApart() throws Exception {
    String mention = anyOf(unused);
    merge(mention, anyOf(unused));
    decide(
        Map.of(
            "kind",
            "different",
            "epoch",
            client.latest().path("epoch"),
            "entity",
            entityOf(mention),
            "apart",
            List.of(mention)));
  }

  private void revoke() throws Exception {
    String id =
        decisions.isEmpty() ? service.decideSame(anyOf(unused), anyOf(unused)) : anyOf(decisions);
    service.settle();
    client.delete("/v1/decisions/" + id);
  }

  private static double strictnessOf(CorefClient client, String which) throws Exception {
    return client.get("/v1/tuning").path(which).required("strictness").asDouble();
  }

  private void tune(int strictness) throws Exception {
    client.post("/v1/tuning", JSON.writeValueAsString(Map.of("strictness", strictness)));
    GatewayFixture.await(() -> strictnessOf(client, "in_force") == strictness);
  }

  private void split(int shards) throws Exception {
    client.request("/v1/split?shards=" + shards);
    GatewayFixture.await(() -> client.latest().path("shards").asInt() == shards);
  }

  private void purge() throws Exception {
    client.erase(anyOf(unused));
    service.settle();
    client.request("/v1/purge");
    GatewayFixture.await(
        () ->
            client.get("/v1/status").path("erasures_pending").asLong() == 0
                && service.health().path("before_purge").asLong() == 0);
  }
}
