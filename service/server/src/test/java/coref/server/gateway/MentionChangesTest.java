package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import coref.client.backup.RestoreClient;
import coref.server.gateway.GatewayFixture.TestResponse;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.store.changelog.Publication;
import coref.store.snapshot.DistributorProgress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The changes of mentions, watchlists and histories, each against whole snapshots. */
final class MentionChangesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int PEOPLE = 60;

  private record Row(String entity, JsonNode mention) {}

  @TempDir Path folder;
  private final long seed = System.nanoTime();
  private final Random random = new Random(seed);
  private final List<Map<String, Row>> snapshots = new ArrayList<>();
  private GatewayFixture service;
  private int sent;

  @BeforeEach
  void start() throws Exception {
    System.out.println("seed " + seed);
    service = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    service.resolve(newMentions(200));
  }

  @AfterEach
  void stop() {
    service.close();
  }

  @Test
  void everyAnswerAgreesWithTheSnapshotsOfARandomHistory() throws Exception {
    for (int day = 1; day <= 4; day++) {
      String revised = mention(20 + random.nextInt(sent - 20), day);
      service.resolve(newMentions(30) + revised + mention(5 + day, day));
      decide(day % 2 == 0 ? "same" : "different", 10 + day / 2, 19 - day);
      service.client().erase("m" + day, null);
      service.client().erase("m" + (sent - 1), null);
      if (day == 2) {
        service.client().request("/v1/refit");
      } else if (day % 2 == 1) {
        service.split();
      }
      service.resolve(newMentions(1));
    }
    await(() -> !service.client().latest().path("refitting").asBoolean());
    readSnapshots(service.client().latest().path("epoch").asInt());

    Set<String> kinds = new TreeSet<>();
    int newest = snapshots.size() - 1;
    for (int from = 0; from <= newest; from++) {
      for (int to = from; to <= newest; to++) {
        kinds.addAll(checkChanges(from, to, 1 + (from + to) % 2));
      }
      checkWatchlist(from);
    }
    assertThat(kinds).containsExactly("added", "erased", "moved", "revised");
    for (String id : snapshots.get(newest).keySet()) {
      checkHistory(id);
    }
    assertThat(service.get("/v1/mentions/m1/history").status()).isEqualTo(410);
    assertThat(service.get("/v1/mentions/nobody/history").status()).isEqualTo(404);
  }

  @Test
  void changesOutliveTheirSnapshotsAndHoldNoErasedText() throws Exception {
    int from = service.client().latest().path("epoch").asInt();
    long withSecret = service.resolve(GatewayFixture.mention("x", "Maria Secret") + newMentions(5));
    service.client().erase("x", null);
    service.client().erase("m0", null);
    int to = (int) service.resolve(newMentions(5));
    readSnapshots(to);
    decide("same", sent - 1, sent - 2);
    service.resolve(newMentions(5));
    service.client().request("/v1/purge");
    await(() -> service.files.pointer().at(to).isEmpty());

    assertThat(checkChanges(from, to, 1)).contains("added", "erased");
    assertThat(body("/v1/changes/mentions?from=" + from)).doesNotContain("Secret", "\"x\"");
    assertThat(service.get("/v1/changes/mentions?from=" + from + "&to=" + withSecret).status())
        .isEqualTo(410);
  }

  @Test
  void aTimeStandsForTheEpochThatWasTheNewestThen() throws Exception {
    long newest = 0;
    for (int i = 0; i < 5; i++) {
      newest = service.resolve(newMentions(2));
    }
    for (int epoch = 1; epoch <= newest; epoch++) {
      Instant time = Instant.parse(publishedAt(epoch));
      assertThat(fromOf(time.toString())).isEqualTo(epoch);
      assertThat(fromOf(time.minusMillis(1).toString())).isEqualTo(epoch - 1);
    }
    assertThat(fromOf("1999-12-31")).isZero();
    JsonNode feed = service.client().get("/v1/changes?from=1999-12-31&kind=created&limit=1000");
    assertThat(feed.at("/totals/created").asInt()).isEqualTo(feed.path("changes").size());
    assertThat(feed.at("/totals/mentions").asInt()).isEqualTo(sent);
    assertThat(feed.at("/times/1").asText()).isEqualTo(publishedAt(1));
    for (String bad :
        List.of("", "from=-1", "from=yesterday", "from=2027-01-07T18:00", "from=2&to=1")) {
      assertThat(service.get("/v1/changes/mentions?" + bad).status()).as(bad).isEqualTo(400);
    }
    assertThat(service.get("/v1/changes/mentions?from=999").status()).isEqualTo(404);
    assertThat(service.get("/v1/changes/mentions?from=1&history=h1").status()).isEqualTo(410);
  }

  @Test
  void onlyTheExactDateOfASnapshotNamesItBeforeItCouldBeRead() throws Exception {
    service.resolve(newMentions(2));
    long newest = service.resolve(newMentions(2));
    for (int epoch = 1; epoch <= newest; epoch++) {
      Instant date = Instant.parse(publishedAt(epoch));
      assertThat(fromOf(date.toString())).isEqualTo(epoch);
      assertThat(fromOf(date.plusNanos(1_000).toString())).isEqualTo(epoch - 1);
      assertThat(fromOf(date.plusNanos(999_000).toString())).isEqualTo(epoch - 1);
    }
  }

  @Test
  void aTimeAtWhichAnEpochWasStillBeingPublishedStandsForTheOneBefore() throws Exception {
    Map<Instant, Long> newestAfter = new TreeMap<>();
    for (int i = 0; i < 10; i++) {
      long epoch = service.files.pointer().latest().epoch();
      String mentions = newMentions(2);
      FutureTask<Long> next = new FutureTask<>(() -> service.resolve(mentions));
      Instant last = Instant.now();
      new Thread(next).start();
      for (Instant now = last;
          !next.isDone() && service.files.pointer().latest().epoch() == epoch;
          now = Instant.now()) {
        last = now;
      }
      next.get();
      assertThat(fromOf(last.toString())).isLessThanOrEqualTo((int) epoch);
      newestAfter.put(last, epoch);
    }
    for (Map.Entry<Instant, Long> noted : newestAfter.entrySet()) {
      assertThat((long) fromOf(noted.getKey().toString())).isLessThanOrEqualTo(noted.getValue());
    }
  }

  @Test
  void aRangeUpToATimeReachesTheNextFromThatTimeWhileTheTimeIsStillBeingRecorded()
      throws Exception {
    DistributorProgress progress = service.files.pointer().progress();
    long newest = service.resolve(newMentions(2));
    await(() -> progress.publication().epoch() == newest);
    Publication recorded = progress.publication();
    String time = Instant.ofEpochMilli(recorded.readableBy() + 1).toString();

    progress.record(Publication.NONE);
    String end = service.get("/v1/changes/mentions?from=1&to=" + time).header("Coref-Epoch");
    JsonNode feed = service.get("/v1/changes?from=1&to=" + time).json();
    assertThat(fromOf(time)).isEqualTo(newest - 1);
    progress.record(recorded);

    assertThat(fromOf(time)).isEqualTo(newest);
    assertThat(Long.parseLong(end)).isEqualTo(newest);
    assertThat(feed.path("to").asLong()).isEqualTo(newest);
  }

  @Test
  void aRestoredServiceRefusesWhatItCannotPromise() throws Exception {
    service.resolve(newMentions(5));
    ExportContents export = ExportContents.from(service.client(), folder);
    service.close();
    service = new GatewayFixture(folder.resolve("restored"), GatewayLimits.DEFAULT);
    new RestoreClient(service.client(), progress -> {})
        .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);
    service.resolve(newMentions(1));

    TestResponse refused = service.get("/v1/changes/mentions?from=1");
    assertThat(refused.status()).isEqualTo(410);
    assertThat(body("/v1/changes/mentions?from=" + refused.json().path("earliest")))
        .containsOnlyOnce("added");
    assertThat(body("/v1/changes/mentions?from=0").lines()).hasSize(sent);
    assertThat(service.get("/v1/changes/mentions?from=1999-12-31").status()).isEqualTo(410);
  }

  /** Returns the kinds that it saw. */
  private Set<String> checkChanges(int from, int to, int parts) throws Exception {
    Map<String, Row> table = new TreeMap<>(snapshots.get(from));
    Set<String> kinds = new TreeSet<>();
    for (int part = 0; part < parts; part++) {
      String path =
          "/v1/changes/mentions?from=%d&to=%d&part=%d&parts=%d".formatted(from, to, part, parts);
      for (String line : body(path).lines().toList()) {
        JsonNode change = JSON.readTree(line);
        String id = change.path("id").asText();
        Row old = table.remove(id);
        assertThat(change.path("was").textValue()).isEqualTo(old == null ? null : old.entity);
        kinds.add(change.path("kind").asText());
        if (!change.path("kind").asText().equals("erased")) {
          JsonNode mention = change.has("mention") ? change.get("mention") : old.mention;
          table.put(id, new Row(change.path("entity").asText(), mention));
        }
        assertThat(table.get(id)).as(line).isNotEqualTo(old);
      }
    }
    assertThat(table).as("from %d to %d", from, to).isEqualTo(snapshots.get(to));
    return kinds;
  }

  private void checkWatchlist(int from) throws Exception {
    Set<String> watched = new TreeSet<>();
    snapshots
        .get(from == 0 ? snapshots.size() - 1 : from)
        .values()
        .forEach(it -> watched.add(it.entity));
    String asked = JSON.writeValueAsString(Map.of("from", from, "entities", watched));
    JsonNode answer =
        GatewayFixture.send(
                service
                    .request("/v1/changes", GatewayFixture.TOKENS.of(TokenRole.READ))
                    .POST(BodyPublishers.ofString(asked)))
            .json();
    int to = answer.path("epoch").asInt();
    readSnapshots(to);
    Map<String, JsonNode> expected = new TreeMap<>();
    for (String entity : watched) {
      Set<String> then = members(from, entity);
      Set<String> now = members(to, entity);
      Set<String> revised =
          Sets.filter(
              Sets.intersection(then, now),
              id -> !snapshots.get(from).get(id).equals(snapshots.get(to).get(id)));
      if (!then.equals(now) || !revised.isEmpty()) {
        expected.put(
            entity,
            JSON.valueToTree(
                List.of(Sets.difference(now, then), Sets.difference(then, now), revised)));
      }
    }
    Map<String, JsonNode> named = new TreeMap<>();
    for (JsonNode it : answer.get("entities")) {
      named.put(
          it.path("id").asText(),
          JSON.valueToTree(List.of(it.get("gained"), it.get("lost"), it.get("revised"))));
    }
    assertThat(named).as("from %d", from).isEqualTo(expected);
    assertThat(answer.get("unknown")).isEmpty();
  }

  private void checkHistory(String id) throws Exception {
    JsonNode answer = service.get("/v1/mentions/" + id + "/history").json();
    readSnapshots(answer.path("epoch").asInt());
    ArrayNode expected = JSON.createArrayNode();
    String last = null;
    for (int epoch = 0; epoch <= answer.path("epoch").asInt(); epoch++) {
      Row row = snapshots.get(epoch).get(id);
      if (row != null && !row.entity.equals(last)) {
        last = row.entity;
        expected
            .addObject()
            .put("epoch", epoch)
            .put("time", publishedAt(epoch))
            .put("entity", last);
      }
    }
    assertThat(answer.get("history")).isEqualTo(expected);
  }

  private Set<String> members(int epoch, String entity) {
    return new TreeSet<>(
        Maps.filterValues(snapshots.get(epoch), it -> it.entity.equals(entity)).keySet());
  }

  private void readSnapshots(int upTo) throws Exception {
    while (snapshots.size() <= upTo) {
      String path = "/v1/snapshots/" + snapshots.size();
      Iterator<String> mentions = body(path + "/mentions").lines().iterator();
      Map<String, Row> rows = new TreeMap<>();
      for (String line : body(path + "/assignments").lines().toList()) {
        String[] columns = line.split("\t", -1);
        rows.put(columns[0], new Row(columns[1], JSON.readTree(mentions.next())));
      }
      snapshots.add(rows);
    }
  }

  private String publishedAt(long epoch) throws Exception {
    return Instant.ofEpochMilli(service.files.pointer().at(epoch).orElseThrow().publishedAt())
        .toString();
  }

  private int fromOf(String time) throws Exception {
    return Integer.parseInt(service.get("/v1/changes/mentions?from=" + time).header("Coref-From"));
  }

  private String body(String path) throws Exception {
    TestResponse reply = service.get(path);
    assertThat(reply.status()).as("%s: %s", path, reply.response().body()).isEqualTo(200);
    return reply.response().body();
  }

  private void decide(String kind, int one, int other) throws Exception {
    service
        .client()
        .post(
            "/v1/decisions",
            "{\"kind\":\"%s\",\"mentions\":[\"m%d\",\"m%d\"]}".formatted(kind, one, other));
  }

  private String newMentions(int count) {
    return IntStream.range(0, count).mapToObj(i -> mention(sent++, 0)).collect(joining());
  }

  private String mention(int id, int revision) {
    int person = id < 20 ? id : random.nextInt(PEOPLE);
    return """
        {"id":"m%d","type":"person","name":"Maria %s","revision":%d,"attrs":{"identifier":"%d"}}
        """
        .formatted(
            id,
            Integer.toString(person * 7919 + 50_000, 26),
            revision,
            40_417_735 + person * 104_729);
  }
}
