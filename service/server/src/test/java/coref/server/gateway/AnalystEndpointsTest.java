package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import coref.client.backup.ExportClient;
import coref.client.backup.RestoreClient;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.Decision.Kind;
import coref.model.Model;
import coref.model.Summary;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.MentionJson;
import coref.server.gateway.GatewayFixture.TestResponse;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.store.export.ExportVerifier;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Decisions, explanations, the feed of changes and reconciliation, as a client meets them. */
class AnalystEndpointsTest {
  /**
   * Mention i is of person i % PEOPLE, but those from {@code 3 * PEOPLE} on are all of person 0.
   */
  private static final int PEOPLE = 40;

  private static final int MENTIONS = 3 * PEOPLE + 60;

  @TempDir Path folder;
  private GatewayFixture fixture;

  @BeforeEach
  void start() throws Exception {
    fixture = new GatewayFixture(folder.resolve("service"), GatewayLimits.DEFAULT);
    fixture.resolve(
        IntStream.range(0, MENTIONS)
                .mapToObj(i -> mention("m" + i, i < 3 * PEOPLE ? i % PEOPLE : 0, 0))
                .collect(joining())
            + "{\"id\":\"firm\",\"type\":\"company\",\"name\":\"Apex Ltd\"}\n");
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void aLongListGetsTheMatchesThatItsRowsGetAlone() throws Exception {
    List<String> rows =
        IntStream.range(0, 90).mapToObj(i -> mention("r" + i, i % PEOPLE, 0)).toList();
    StringBuilder alone = new StringBuilder();
    for (String row : rows) {
      alone.append(screen(row));
    }
    assertThat(screen(String.join("", rows))).isEqualTo(alone.toString()).contains("name_score");
  }

  private String screen(String rows) throws Exception {
    return GatewayFixture.send(
            fixture
                .request("/v1/matches", GatewayFixture.TOKENS.of(TokenRole.READ))
                .POST(BodyPublishers.ofString(rows)))
        .response()
        .body();
  }

  @Test
  void aProfileReadsNoMoreMentionsThanItIsAskedTo() throws Exception {
    fixture.resolve(
        IntStream.range(0, 100).mapToObj(i -> mention("more" + i, 0, 0)).collect(joining()));
    String profile =
        "/v1/entities/"
            + fixture.get("/v1/mentions/m0").json().path("entity").asText()
            + "/profile";

    JsonNode whole = fixture.get(profile).json();
    JsonNode sampled = fixture.get(profile + "?sample=100").json();

    assertThat(whole.path("sampled").asBoolean()).isFalse();
    assertThat(whole.at("/names/0/mentions").asInt()).isEqualTo(163);
    assertThat(sampled.path("sampled").asBoolean()).isTrue();
    assertThat(sampled.at("/names/0/mentions").asInt()).isBetween(90, 100);
    assertThat(fixture.get(profile + "?sample=0").status()).isEqualTo(400);
  }

  /** People 1 and 2 are namesakes. */
  private static String mention(String id, int person, int revision) {
    return """
    {"id":"%s","type":"person","name":"%s","revision":%d,\
    "attrs":{"identifier":"%d","birth_date":"19%d-0%d-14"}}
    """
        .formatted(
            id,
            nameOf(person == 2 ? 1 : person),
            revision,
            40_417_735 + 1_234_567 * person,
            40 + person,
            1 + person % 9);
  }

  private static String nameOf(int person) {
    List<String> syllables = List.of("ka", "mil", "ros", "ton", "ber", "dun", "wex");
    String word = syllables.get(person % 7) + syllables.get(person / 7);
    return word + "ia " + syllables.get(person / 7) + word + "sen";
  }

  private TestResponse decide(String body) throws Exception {
    return send("POST", "/v1/decisions", body);
  }

  /** It repeats the request if a 409 offers a ticket, as a live client does. */
  private TestResponse send(String method, String path, String body) throws Exception {
    TestResponse reply =
        GatewayFixture.send(
            fixture
                .request(path, TOKENS.of(TokenRole.WRITE))
                .method(method, BodyPublishers.ofString(body)));
    if (reply.status() != 409 || !reply.json().has("ticket")) {
      return reply;
    }
    String separator = path.contains("?") ? "&" : "?";
    return send(method, path + separator + "ticket=" + reply.json().get("ticket"), body);
  }

  private TestResponse decide(Kind kind, String one, String other) throws Exception {
    return decide(
        "{\"kind\":\"%s\",\"mentions\":[\"%s\",\"%s\"],\"author\":\"ana\"}"
            .formatted(kind.label(), one, other));
  }

  private TestResponse revoke(String id) throws Exception {
    return send("DELETE", "/v1/decisions/" + id + "?author=bo", "");
  }

  private JsonNode settled() throws Exception {
    GatewayFixture.await(
        () -> fixture.waiting() == 0 && fixture.files.pointer().latest().resolution().settled());
    return fixture.get("/v1/snapshots/latest").json();
  }

  private Map<String, String> assignments(Object epoch) throws Exception {
    Map<String, String> entities = new TreeMap<>();
    String lines = fixture.get("/v1/snapshots/" + epoch + "/assignments").response().body();
    lines.lines().map(line -> line.split("\t", 2)).forEach(pair -> entities.put(pair[0], pair[1]));
    return entities;
  }

  /** All pages of a listing. */
  private List<JsonNode> all(String path, String field) throws Exception {
    List<JsonNode> items = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = fixture.get(path + "&cursor=" + cursor).json();
      page.required(field).forEach(items::add);
      cursor = page.required("next").textValue();
    }
    return items;
  }

  @Test
  void anAlternativeCountsAnOverruledSameAsVerifyWould() throws Exception {
    decide(Kind.DIFFERENT, "m1", "m41");
    decide(Kind.SAME, "m2", "m41");
    decide(Kind.SAME, "m1", "m2");
    settled();
    JsonNode why = fixture.get("/v1/mentions/m1/explanation").json();
    String rival = fixture.get("/v1/mentions/m2").json().path("entity").asText();

    assertThat(why.path("alternatives"))
        .filteredOn(it -> it.path("entity").asText().equals(rival))
        .singleElement()
        .satisfies(it -> assertThat(Math.abs(it.path("gain").asLong())).isLessThan(1_000_000))
        .satisfies(
            it -> assertThat(it.path("terms").findValuesAsText("name")).contains("overruled"));
  }

  private List<Path> export(int parts) throws IOException, InterruptedException {
    List<Path> slices = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      slices.add(Files.createTempDirectory(folder, "export"));
      new ExportClient(fixture.client(), slices.get(part)).write("latest", part, parts);
    }
    return slices;
  }

  private long verify(List<Path> slices) throws IOException {
    return new ExportVerifier(folder, 1, 1 << 20).verify(slices).score();
  }

  @Test
  void everyNoteIsKeptAlsoByARestoreUntilTooManyAreRefused() throws Exception {
    String body = "{\"kind\":\"different\",\"mentions\":[\"m1\",\"m2\"],\"note\":\"%s\"}";
    fixture.epochsHeld = true;
    for (int note = 0; note < 100; note++) {
      assertThat(decide(body.formatted(note)).status()).isEqualTo(200);
    }
    fixture.epochsHeld = false;
    settled();
    assertThat(decide(body.formatted("one more")).status()).isEqualTo(409);
    assertThat(decide(body.formatted(7)).status()).as("a repeat").isEqualTo(200);
    assertThat(decide(body.formatted("7\",\"author\":\"bo")).status())
        .as("its copy")
        .isEqualTo(409);
    settled();
    JsonNode listed = fixture.get("/v1/decisions").json().path("decisions");
    assertThat(listed.findValuesAsText("note"))
        .isEqualTo(IntStream.range(0, 100).mapToObj(Integer::toString).toList());

    ExportContents export = ExportContents.from(fixture.client(), folder);
    fixture.close();
    fixture = new GatewayFixture(folder.resolve("restored"), GatewayLimits.DEFAULT);
    new RestoreClient(fixture.client(), progress -> {})
        .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);
    assertThat(fixture.get("/v1/decisions").json().path("decisions")).isEqualTo(listed);
  }

  @Test
  void aGatewayTakesOnlySoManyNotesOfOneDecisionBetweenTwoSnapshots() throws Exception {
    String body = "{\"kind\":\"different\",\"mentions\":[\"m1\",\"m2\"],\"note\":\"%s\"}";
    settled();
    fixture.epochsHeld = true;
    int taken = 0;
    while (taken < 250 && decide(body.formatted(taken)).status() == 200) {
      taken++;
    }
    assertThat(taken).as("an epoch may have been under way").isBetween(100, 200);
    assertThat(decide(body.formatted(taken - 1)).status()).as("a repeat").isIn(200, 409);
    assertThat(decide(body.formatted("")).status()).isEqualTo(200);
    assertThat(decide(Kind.DIFFERENT, "m1", "m3").status()).isEqualTo(200);
  }

  @Test
  void aDecisionThatIsLongerThanAnyRequestIsRestored() throws Exception {
    fixture.epochsHeld = true;
    Decision decision = new Decision(Kind.DIFFERENT, "m1", "m2");
    String note = String.valueOf((char) 1).repeat(2000);
    IngestLog.Appender log = fixture.files.log().appender();
    IntStream.rangeClosed(1, 3000)
        .mapToObj(n -> new DecisionEvent.Attribution(n, 0, "a" + n, note))
        .map(signed -> log.append(LogEntry.of(new DecisionEvent(decision, false, signed))))
        .toList()
        .forEach(CompletableFuture::join);
    fixture.epochsHeld = false;
    settled();
    List<Path> slices = export(2);
    fixture.close();
    fixture = new GatewayFixture(folder.resolve("restored"), GatewayLimits.DEFAULT);
    new RestoreClient(fixture.client(), progress -> {})
        .restore(slices, ExportContents.verifier(folder), 0);
    JsonNode restored = fixture.get("/v1/decisions/" + decision.id()).json();
    assertThat(restored.findValuesAsText("author"))
        .isEqualTo(IntStream.rangeClosed(1, 3000).mapToObj(n -> "a" + n).toList());
    assertThat(restored.findValuesAsText("note").stream().filter(note::equals).count())
        .isEqualTo(3000);
  }

  @Test
  void aChainThatIsOverItsLimitKeepsWhatWasAcknowledgedAndRefusesMore() throws Exception {
    fixture.epochsHeld = true;
    List<CompletableFuture<Void>> appends = new ArrayList<>();
    IngestLog.Appender log = fixture.files.log().appender();
    for (int one = 0; one < 143; one++) {
      for (int other = 0; other < one; other++) {
        var signed = new DecisionEvent.Attribution(appends.size() + 1, 0, "", "");
        Decision decision = new Decision(Kind.SAME, "m" + one, "m" + other);
        appends.add(log.append(LogEntry.of(new DecisionEvent(decision, false, signed))));
      }
    }
    appends.forEach(CompletableFuture::join);
    fixture.epochsHeld = false;
    assertThat(settled().path("decisions").asLong()).isEqualTo(10_153);

    assertThat(decide(Kind.SAME, "m0", "m150").status()).isEqualTo(409);
    assertThat(decide(Kind.SAME, "m0", "m1").status()).as("a repeat").isEqualTo(200);
    assertThat(decide(Kind.SAME, "m150", "m151").status()).isEqualTo(200);
  }

  @Test
  void aRandomHistoryIsListedObeyedVerifiedAndFedAsChanges() throws Exception {
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("-Dseed=" + seed);
    Random random = new Random(seed);
    Map<String, Boolean> stands = new HashMap<>();
    Set<String> revised = new HashSet<>();
    for (int day = 1; day <= 4; day++) {
      for (int i = 0; i < 15; i++) {
        int one = random.nextInt(MENTIONS / 10);
        int other = (one + 1 + random.nextInt(MENTIONS / 10 - 1)) % (MENTIONS / 10);
        Kind kind = random.nextInt(3) == 0 ? Kind.DIFFERENT : Kind.SAME;
        stands.put(
            decide(kind, "m" + 10 * one, "m" + 10 * other).json().required("id").asText(), true);
        if (random.nextInt(3) == 0) {
          String id = List.copyOf(stands.keySet()).get(random.nextInt(stands.size()));
          assertThat(revoke(id).status()).isEqualTo(200);
          stands.put(id, false);
        }
      }
      fixture.client().requestRefit();
      String corrected = "m" + 10 * random.nextInt(MENTIONS / 10);
      revised.add(corrected);
      fixture.resolve(mention(corrected, random.nextInt(PEOPLE), day));
      checkListing(stands, settled());
      assertThat(verify(export(day % 2 + 1))).isEqualTo(settled().path("score").asLong());
    }
    checkChanges(settled().path("epoch").asLong(), revised);
  }

  private void checkListing(Map<String, Boolean> stands, JsonNode snapshot) throws Exception {
    Map<String, String> entities = assignments("latest");
    Map<String, Boolean> listed = new HashMap<>();
    for (JsonNode decision : all("/v1/decisions?limit=7", "decisions")) {
      boolean standing = !decision.path("status").asText().equals("revoked");
      assertThat(listed.put(decision.path("id").asText(), standing)).isNull();
      long apart =
          decision
              .path("mentions")
              .valueStream()
              .map(id -> entities.get(id.asText()))
              .distinct()
              .count();
      boolean joins =
          decision.path("kind").asText().equals("same") && decision.path("in_force").asBoolean();
      assertThat(!standing || apart == (joins ? 1 : 2)).as("%s", decision).isTrue();
    }
    assertThat(listed).isEqualTo(stands);
    assertThat(all("/v1/decisions?limit=3&status=contradicted", "decisions"))
        .hasSize(snapshot.required("contradicted").asInt());
  }

  /** Works each epoch's changes out from its assignment and the one before. */
  private void checkChanges(long last, Set<String> revised) throws Exception {
    List<String> expected = new ArrayList<>();
    Set<String> old = new HashSet<>();
    for (long epoch = 1; epoch <= last; epoch++) {
      Map<String, String> before = assignments(epoch - 1);
      Map<String, String> after = assignments(epoch);
      old.addAll(before.values());
      for (String id : after.keySet()) {
        String from = before.get(id);
        if (!old.contains(after.get(id))) {
          expected.add(epoch + " created " + after.get(id));
        }
        if (from != null && !from.equals(after.get(id))) {
          String kind = after.containsValue(from) ? " split " : " merged ";
          expected.add(epoch + kind + from + " " + after.get(id));
        }
      }
    }
    List<JsonNode> changes = all("/v1/changes?from=0&limit=9", "changes");
    checkRedirects(changes, last, revised);
    assertThat(changes)
        .filteredOn(change -> !isRedirect(change))
        .flatMap(AnalystEndpointsTest::forEachMention)
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(changes).map(change -> change.path("epoch").asLong()).isSorted();
    assertThat(all("/v1/changes?from=1&to=" + (last - 1) + "&kind=split,merged&limit=2", "changes"))
        .isEqualTo(
            changes.stream()
                .filter(
                    change ->
                        !change.path("into").isEmpty()
                            && !isRedirect(change)
                            && change.path("epoch").asLong() < last)
                .toList());
  }

  private static boolean isRedirect(JsonNode change) {
    return Set.of("redirected", "ambiguous", "restored").contains(change.path("kind").asText());
  }

  /**
   * Each id opens what the feed has last said of it, and that has half of each of its snapshots.
   */
  private void checkRedirects(List<JsonNode> changes, long last, Set<String> revised)
      throws Exception {
    List<Map<String, String>> snapshots = new ArrayList<>();
    for (long epoch = 1; epoch <= last; epoch++) {
      snapshots.add(assignments(epoch));
    }
    Map<String, String> now = assignments(last);
    Set<String> live = new HashSet<>(now.values());
    Map<String, JsonNode> told = new HashMap<>();
    changes.forEach(change -> told.put(change.path("entity").asText(), change));
    for (JsonNode change : told.values()) {
      String id = change.path("entity").asText();
      String kind = change.path("kind").asText();
      List<String> into = change.path("into").findValuesAsText("entity");
      assertThat(live.contains(id))
          .isEqualTo(Set.of("created", "split", "restored").contains(kind));
      if (live.contains(id)) {
        continue;
      }
      GatewayFixture.TestResponse opened = fixture.get("/v1/entities/" + id);
      if (kind.equals("ambiguous")) {
        assertThat(opened.json().path("candidates").findValuesAsText("id"))
            .containsExactlyInAnyOrderElementsOf(into);
      } else if (into.isEmpty()) {
        assertThat(opened.status()).isEqualTo(404);
      } else {
        assertThat(opened.json().path("id").asText()).isEqualTo(into.get(0));
      }
      Set<String> reached = Set.copyOf(kind.equals("merged") ? into.subList(0, 1) : into);
      for (Map<String, String> snapshot : snapshots) {
        Set<String> named = Maps.filterValues(snapshot, id::equals).keySet();
        // A revised mention may name another party now, and so count for any entity.
        assertThat(
                2
                    * Sets.filter(
                            named, it -> revised.contains(it) || reached.contains(now.get(it)))
                        .size())
            .as("%s leads to %s", id, reached)
            .isGreaterThanOrEqualTo(named.size());
      }
    }
  }

  private static List<String> forEachMention(JsonNode change) {
    String head =
        change.path("epoch")
            + " "
            + change.path("kind").asText()
            + " "
            + change.path("entity").asText();
    List<String> lines = new ArrayList<>();
    for (JsonNode share : change.path("into").isEmpty() ? List.of(change) : change.path("into")) {
      String line = share.equals(change) ? head : head + " " + share.path("entity").asText();
      IntStream.range(0, share.path("mentions").asInt()).forEach(i -> lines.add(line));
    }
    return lines;
  }

  @Test
  void aRetryChangesNothingAndTheLaterRequestHoldsThoughNoEpochCameBetween() throws Exception {
    fixture.epochsHeld = true;
    JsonNode first = decide(Kind.SAME, "m3", "m4").json();
    String id = first.path("id").asText();
    assertThat(decide(Kind.SAME, "m4", "m3").json().path("id").asText()).isEqualTo(id);
    String undone = decide(Kind.DIFFERENT, "m5", "m45").json().path("id").asText();
    revoke(undone);
    String redone = decide(Kind.DIFFERENT, "m6", "m46").json().path("id").asText();
    revoke(redone);
    decide(Kind.DIFFERENT, "m6", "m46");
    fixture.epochsHeld = false;

    assertThat(settled().path("decisions").asInt()).isEqualTo(2);
    JsonNode held = fixture.get("/v1/decisions/" + id).json();
    assertThat(held.path("author").asText()).isEqualTo("ana");
    assertThat(held.path("time")).isEqualTo(first.path("time"));
    assertThat(fixture.get("/v1/decisions/" + undone).json().at("/revoked/author").asText())
        .isEqualTo("bo");
    assertThat(all("/v1/decisions?mention=m46", "decisions"))
        .map(decision -> decision.path("status").asText())
        .containsExactly("held");

    List<Path> export = export(1);
    Path file = export.get(0).resolve("decisions-00000.ndjson");
    List<String> lines = Files.readAllLines(file);
    Files.write(file, lines.stream().filter(line -> !line.contains(id)).toList());
    assertThatThrownBy(() -> verify(export)).hasMessageContaining("\"score\"");
    Files.write(file, lines.stream().filter(line -> !line.contains(redone)).toList());
    assertThatThrownBy(() -> verify(export)).hasMessageContaining("digest");
  }

  @Test
  void whatCannotBeDecidedIsRefusedWithTheReasonAndNothingIsStored() throws Exception {
    long stored = fixture.stored();
    TestResponse unknown = decide(Kind.SAME, "m1", "ghost");
    assertThat(unknown.status()).isEqualTo(404);
    assertThat(unknown.json().path("detail").asText()).contains("\"ghost\"");
    assertThat(decide(Kind.SAME, "m1", "firm").status()).isEqualTo(409);
    assertThat(decide(Kind.SAME, "m1", "m1").status()).isEqualTo(400);
    for (String body : List.of("", "[]", "{\"kind\":\"same\"}", "{\"mentions\":[\"m1\",\"m2\"]}")) {
      assertThat(decide(body).status()).as(body).isEqualTo(400);
    }
    assertThat(revoke("nonsense").status()).isEqualTo(404);
    assertThat(revoke(new Decision(Kind.SAME, "m1", "ghost").id()).status()).isEqualTo(404);
    assertThat(fixture.get("/v1/changes?from=99").status()).isEqualTo(404);
    fixture.logBroken = true;
    assertThat(decide(Kind.SAME, "m1", "m2").status()).isEqualTo(503);
    assertThat(fixture.stored()).isEqualTo(stored);
  }

  @Test
  void anExplanationAddsUpToWhatTheRawMentionsGive() throws Exception {
    decide(Kind.SAME, "m150", "m0");
    settled();
    Model model = Model.fromBytes(Files.readAllBytes(export(1).get(0).resolve("model")));
    for (String id : List.of("m150", "m160", "m41")) { // Decided, sealed, and with a namesake.
      JsonNode why = fixture.get("/v1/mentions/" + id + "/explanation").json();
      long decided = id.equals("m150") ? ConstraintFactor.WEIGHT : 0;
      assertThat(why.path("gain").asLong())
          .isEqualTo(sumOfTerms(why))
          .isEqualTo(gain(id, why, model) + decided);
      for (JsonNode other : why.path("alternatives")) {
        assertThat(other.path("gain").asLong())
            .isEqualTo(sumOfTerms(other))
            .isEqualTo(gain(id, other, model));
      }
    }
    JsonNode namesake = fixture.get("/v1/mentions/m41/explanation").json().at("/alternatives/0");
    assertThat(namesake.path("mention").asText()).isIn("m2", "m42", "m82");
    assertThat(namesake.path("gain").asLong()).isNegative();
    assertThat(fixture.get("/v1/mentions/ghost/explanation").status()).isEqualTo(404);
  }

  /** What the mention gains by joining the other mentions of the entity. */
  private long gain(String id, JsonNode fit, Model model) throws Exception {
    Summary others = model.empty();
    for (JsonNode mention :
        all("/v1/entities/" + fit.path("entity").asText() + "?limit=100", "mentions")) {
      if (!mention.path("id").asText().equals(id)) {
        others.add(summarize(mention, model));
      }
    }
    return others.gain(summarize(fixture.get("/v1/mentions/" + id).json().path("mention"), model));
  }

  private static Summary summarize(JsonNode mention, Model model) {
    byte[] line = mention.toString().getBytes(UTF_8);
    return model.summarize(MentionJson.parse(line, 0, line.length));
  }

  private static long sumOfTerms(JsonNode fit) {
    return fit.path("terms").valueStream().mapToLong(term -> term.path("score").asLong()).sum();
  }

  @Test
  void reconciliationFindsWhomOneOfAPropertysValuesFinds() throws Exception {
    String born = "{\"pid\":\"birth_date\",\"v\":\"1942-03-14\"}";
    String number = "{\"pid\":\"identifier\",\"v\":42886869}";
    JsonNode alone = bestCandidate(born, number);
    assertThat(alone.path("id").asText()).isEqualTo(assignments("latest").get("m2"));

    assertThat(bestCandidate(born, born, number, number)).isEqualTo(alone);
    JsonNode amongOthers =
        bestCandidate(
            "{\"pid\":\"birth_date\",\"v\":[\"1917-11-02\",\"1942-03-14\"]}",
            "{\"pid\":\"dob\",\"v\":\"1999-12-30\"}",
            "{\"pid\":\"identifier\",\"v\":[42886869,\"DE715\"]}");
    assertThat(amongOthers.path("id")).isEqualTo(alone.path("id"));
    assertThat(amongOthers.path("features")).isEqualTo(alone.path("features"));
  }

  @Test
  void twoWrongDatesSpeakAgainstAnEntityAsOneDoes() throws Exception {
    String number = "{\"pid\":\"identifier\",\"v\":42886869}";
    String born = "{\"pid\":\"birth_date\",\"v\":%s}";
    assertThat(
            bestCandidate(number, born.formatted("[\"1917-11-02\",\"1999-12-30\"]"))
                .path("features"))
        .isIn(
            bestCandidate(number, born.formatted("\"1917-11-02\"")).path("features"),
            bestCandidate(number, born.formatted("\"1999-12-30\"")).path("features"));
  }

  @Test
  void noMatchIsClaimedUnlessABirthDateOrAnIdentifierRulesOutALookalike() throws Exception {
    String filing =
        """
        {"id":"rare%d","type":"person","name":"Ysolde Quennevais Marchenwald","attrs":\
        {"address":"7 Tolver Road","city":"Penzance","org":"Zennor Pilchards","birth_date":"1907-08-23"}}
        """;
    fixture.resolve(filing.formatted(1) + filing.formatted(2));
    String home =
        """
        {"pid":"address","v":"7 Tolver Road"},{"pid":"city","v":"Penzance"},\
        {"pid":"org","v":{"id":"Q1","name":"Zennor Pilchards"}}""";
    String born = ",{\"pid\":\"dob\",\"v\":\"1907-08-23\"}";
    for (String properties : List.of("", home, home + born)) {
      JsonNode best =
          reconcile(
                  "{\"query\":\"Ysolde Quennevais Marchenwald\",\"properties\":[%s]}"
                      .formatted(properties))
              .at("/q/result/0");
      assertThat(best.path("id").asText()).isEqualTo(assignments("latest").get("rare1"));
      assertThat(best.path("match").asBoolean())
          .as(properties)
          .isEqualTo(properties.endsWith(born));
      assertThat(best.path("score").asDouble() >= 99).isEqualTo(properties.endsWith(born));
    }
  }

  @Test
  void reconciliationRefusesWhatItCannotAnswerAndPassesOverAnEmptyRow() throws Exception {
    String byNumber = "{\"properties\":[{\"pid\":\"identifier\",\"v\":42886869}]}";
    assertThat(reconcile(byNumber).at("/q/result/0/id"))
        .isEqualTo(fixture.get("/v1/mentions/m2").json().path("entity"));
    JsonNode batch = reconcile(byNumber + ",\"town\":" + byNumber.replace("identifier", "city"));
    assertThat(batch.required("town").required("result")).isEmpty();
    assertThat(batch.required("q").required("result")).isNotEmpty();
    String byId = "{\"query\":\"Apex\",\"properties\":[{\"pid\":\"org\",\"v\":[{\"id\":\"Q1\"}]}]}";
    assertThat(reconcile(byId).path("detail").asText()).contains("an \"id\" but no \"name\"");
    assertThat(reconcile("{\"query\":\" \"}").required("q").required("result")).isEmpty();
  }

  private JsonNode reconcile(String query) throws Exception {
    String queries = URLEncoder.encode("{\"q\":" + query + "}", UTF_8);
    return fixture.get("/v1/reconcile?queries=" + queries).json();
  }

  private JsonNode bestCandidate(String... properties) throws Exception {
    String query = "{\"query\":\"%s\",\"properties\":[%s]}";
    return reconcile(query.formatted(nameOf(1), String.join(",", properties))).at("/q/result/0");
  }

  @Test
  void reconciliationMatchesANamesakeOnlyIfAPropertyTellsWhichAndTakesOnlyTheReadTokenInAUrl()
      throws Exception {
    String queries =
        """
        {"bare":{"query":"%s"},"firm":{"query":"apex","type":["company"]},"ship":{"query":"Apex","type":"ship"},
         "told":{"query":"%1$s","properties":[{"pid":"birth_date","v":"1942-03-14"},{"pid":"identifier","v":42886869}]}}
        """
            .formatted(nameOf(1));
    String path = "/v1/reconcile?queries=" + URLEncoder.encode(queries, UTF_8) + "&token=";
    JsonNode results =
        GatewayFixture.send(fixture.request(path + TOKENS.of(TokenRole.READ), null)).json();
    Map<String, String> entities = assignments("latest");
    assertThat(results.at("/bare/result").findValuesAsText("id"))
        .contains(entities.get("m1"), entities.get("m2"));
    assertThat(results.at("/bare/result").findValuesAsText("match")).containsOnly("false");
    assertThat(results.at("/told/result/0/id").asText()).isEqualTo(entities.get("m2"));
    assertThat(results.at("/told/result/0/match").asBoolean()).isTrue();
    assertThat(results.at("/firm/result/0/id").asText()).isEqualTo(entities.get("firm"));
    assertThat(results.required("ship").required("result")).isEmpty();

    assertThat(
            GatewayFixture.send(fixture.request(path + TOKENS.of(TokenRole.WRITE), null)).status())
        .isEqualTo(403);
    assertThat(GatewayFixture.send(fixture.request(path + "guess", null)).status()).isEqualTo(401);
    String other = "/v1/status?token=" + TOKENS.of(TokenRole.READ);
    assertThat(GatewayFixture.send(fixture.request(other, null)).status()).isEqualTo(401);
  }

  @Test
  void aPageOfAnotherOriginCanReadTheManifestAndEveryRefusal() throws Exception {
    String batch = "/v1/reconcile?queries=%7B%7D";
    Map.of(
            fixture.request("/v1/reconcile", null), 200,
            fixture.request(batch, null), 401,
            fixture.request(batch + "&token=" + TOKENS.of(TokenRole.WRITE), null), 403,
            fixture.request("/v1/reconcile?queries=x", TOKENS.of(TokenRole.READ)), 400,
            fixture.request(batch + "&token=x", null).method("OPTIONS", BodyPublishers.noBody()),
                200)
        .forEach(
            (request, status) -> {
              var reply = assertDoesNotThrow(() -> GatewayFixture.send(request));
              assertThat(reply.status()).isEqualTo(status);
              assertThat(reply.response().headers().allValues("Access-Control-Allow-Origin"))
                  .containsExactly("*");
            });
  }
}
