package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.backup.RestoreClient;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.server.gateway.http.GatewayLimits;
import coref.store.export.ExportFile;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Decisions on whole entities, as clients see them. Each export here is verified. */
@Timeout(600)
@Tag("slow")
class EntityDecisionEndpointsTest {
  @TempDir Path folder;
  private GatewayFixture fixture;
  private long seen;

  @BeforeEach
  void start() throws Exception {
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    seen = fixture.resolve(corpus());
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void theyOutlastRevisionsErasuresARefitAPurgeASplitAndARestore() throws Exception {
    CorefClient client = fixture.client();
    String request = same(client, seen, "a0", "b0");
    String same = decide(client, request);
    String different = decide(client, apart(client, seen, "c0", "c1", "c2"));
    fixture.resolve(GatewayFixture.mentions(500, 1));
    assertThat(decide(client, request)).as("a repeat").isEqualTo(same);
    assertThat(client.get("/v1/decisions?mention=b7").findValuesAsText("note"))
        .containsExactly("renamed");
    assertThat(client.get("/v1/decisions/" + different).path("apart").toString())
        .isEqualTo("[\"c0\",\"c1\",\"c2\"]");

    client.erase("a0");
    client.erase("c0");
    fixture.resolve(
        "{\"id\":\"b1\",\"type\":\"person\",\"name\":\"Somebody Else\",\"revision\":1}");
    fixture.split();
    client.request("/v1/refit");
    client.request("/v1/purge");
    GatewayFixture.await(() -> client.get("/v1/status").path("erasures_pending").asLong() == 0);
    fixture.resolve(GatewayFixture.mentions(501, 1));
    assertThat(sizes(client, "a1", "b1", "c1", "c3")).containsExactly(69, 69, 2, 32);
    assertThat(client.get("/v1/decisions/" + same).toString())
        .contains("held", "\"bound\":69")
        .doesNotContain("renamed");

    ExportContents export = ExportContents.from(client, folder);
    try (GatewayFixture other =
        new GatewayFixture(folder.resolve("other"), GatewayLimits.DEFAULT)) {
      new RestoreClient(other.client(), line -> {})
          .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);
      ExportContents restored = ExportContents.from(other.client(), folder);
      assertThat(restored.lines(ExportFile.BINDINGS))
          .hasSize(69 + 34)
          .isEqualTo(export.lines(ExportFile.BINDINGS));
      assertThat(restored.lines(ExportFile.DECISIONS))
          .isEqualTo(export.lines(ExportFile.DECISIONS));
      other.resolve(
          person("b", 40, 5, "Wei Dorsen", 1987) + person("c", 35, 1, "Ines Tarrant", 1950));
      assertThat(sizes(other.client(), "a1", "c1")).containsExactly(74, 2);
      other.client().delete("/v1/decisions/" + same);
      other.client().delete("/v1/decisions/" + different);
      other.resolve(GatewayFixture.mentions(502, 1));
      assertThat(sizes(other.client(), "a1", "b0", "b1", "c1")).containsExactly(29, 44, 1, 35);
      assertThat(ExportContents.from(other.client(), folder).lines(ExportFile.BINDINGS)).isEmpty();
    }
  }

  @Test
  void anEntityThatIsDecidedToBeWholeStaysSoInARestoreUntilThatIsRevoked() throws Exception {
    CorefClient client = fixture.client();
    String request =
        "{\"kind\":\"same\",\"epoch\":%d,\"entity\":\"%s\"}"
            .formatted(seen, entityOf(client, "a0"));
    String path = "/v1/decisions/" + decide(client, request);
    fixture.resolve(
        person("a", 0, 3, "Ines Tarrant", 1950).replace("\"type", "\"revision\":1,\"type"));
    assertThat(sizes(client, "a0", "a9", "c0")).containsExactly(30, 30, 35);

    ExportContents export = ExportContents.from(client, folder);
    try (GatewayFixture other =
        new GatewayFixture(folder.resolve("other"), GatewayLimits.DEFAULT)) {
      new RestoreClient(other.client(), line -> {})
          .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);
      assertThat(other.client().get(path).toString()).contains("held", "\"bound\":30");
      other.client().delete(path);
      other.resolve(GatewayFixture.mentions(502, 1));
      assertThat(sizes(other.client(), "a0", "a9")).containsExactly(38, 27);
    }
  }

  @Test
  void aRevokedOneNamesNoMentionThatIsErasedLater() throws Exception {
    CorefClient client = fixture.client();
    String path = "/v1/decisions/" + decide(client, apart(client, seen, "c0", "c1"));
    fixture.resolve(GatewayFixture.mentions(500, 1));
    assertThat(client.get(path).toString()).contains("\"c0\"");
    client.delete(path);
    fixture.resolve(GatewayFixture.mentions(501, 1));
    client.erase("c0");
    fixture.resolve(GatewayFixture.mentions(502, 1));

    assertThat(client.get(path).toString()).contains("\"apart_size\":2").doesNotContain("\"c0\"");
    assertThat(ExportContents.from(client, folder).lines(ExportFile.DECISIONS))
        .hasSize(1)
        .noneMatch(line -> line.contains("\"c0\""));
  }

  @Test
  void itBindsTheMentionsOfItsEpochThoughOthersCameAndSomeLeftBeforeItWasRead() throws Exception {
    CorefClient client = fixture.client();
    Decision late =
        new Decision(Decision.Kind.SAME, entityOf(client, "a0"), entityOf(client, "b0"), seen);
    fixture.resolve(person("a", 30, 5, "Maria Okafor", 1961));
    fixture.resolve(
        person("b", 0, 2, "Ines Tarrant", 1950).replace("\"type", "\"revision\":1,\"type"));
    assertThat(sizes(client, "b0")).containsExactly(37);
    try (IngestLog.Appender log = fixture.storage().log().appender()) {
      log.append(
              LogEntry.of(
                  new DecisionEvent(late, false, new DecisionEvent.Attribution(1, 0, "", ""))))
          .join();
    }
    fixture.resolve(GatewayFixture.mentions(500, 1));
    assertThat(sizes(client, "a0", "b0", "c0")).containsExactly(75, 75, 35);
    assertThat(ExportContents.from(client, folder).lines(ExportFile.BINDINGS))
        .hasSize(70)
        .noneMatch(line -> line.startsWith("a30"));
  }

  @Test
  void afterARestoreAMentionStillReturnsWhenTheDecisionThatKeptItOutEnds() throws Exception {
    CorefClient client = fixture.client();
    String same = decide(client, same(client, seen, "a0", "m1"));
    String different =
        decide(client, apart(client, fixture.resolve(GatewayFixture.mentions(500, 1)), "m1"));
    fixture.resolve(GatewayFixture.mentions(501, 1));
    ExportContents export = ExportContents.from(client, folder);
    try (GatewayFixture other =
        new GatewayFixture(folder.resolve("other"), GatewayLimits.DEFAULT)) {
      new RestoreClient(other.client(), line -> {})
          .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);
      assertThat(ExportContents.from(other.client(), folder).lines(ExportFile.ASSIGNMENTS))
          .isEqualTo(export.lines(ExportFile.ASSIGNMENTS));
      other.client().delete("/v1/decisions/" + different);
      other.resolve(GatewayFixture.mentions(502, 1));
      assertThat(sizes(other.client(), "m1")).containsExactly(31);
      assertThat(other.client().get("/v1/decisions/" + same).path("status").asText())
          .isEqualTo("held");
    }
  }

  @Test
  void afterARestoreItStillBindsNoMentionThatCameLater() throws Exception {
    ExportContents export = ExportContents.from(fixture.client(), folder);
    try (GatewayFixture other =
        new GatewayFixture(folder.resolve("other"), GatewayLimits.DEFAULT)) {
      CorefClient client = other.client();
      new RestoreClient(client, line -> {})
          .restore(List.of(export.folder()), ExportContents.verifier(folder), 100);
      String request = same(client, epochOf(client), "a0", "b0");
      other.resolve(person("a", 30, 5, "Maria Okafor", 1961));

      String same = decide(client, request);
      other.resolve(GatewayFixture.mentions(500, 1));

      assertThat(client.get("/v1/decisions/" + same).path("bound").asInt()).isEqualTo(70);
    }
  }

  @Test
  void aRepeatIsRefusedOnceItCouldNotBindTheSameMentions() throws Exception {
    String request = same(fixture.client(), seen, "a0", "b0");
    String path = "/v1/decisions/" + decide(fixture.client(), request);
    fixture.resolve(GatewayFixture.mentions(500, 1));
    ExportContents export = ExportContents.from(fixture.client(), folder);
    fixture.close();
    fixture = new GatewayFixture(folder.resolve("other"), GatewayLimits.DEFAULT);
    new RestoreClient(fixture.client(), line -> {})
        .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);

    assertRefused(request, 409, "stands in the newest snapshot");
    assertThat(fixture.client().get(path).path("status").asText()).isEqualTo("held");
  }

  @Test
  void whatHasChangedOrCannotBeIsRefused() throws Exception {
    CorefClient client = fixture.client();
    List<String> outdated =
        List.of(
            same(client, seen, "a0", "c0"),
            same(client, seen, "b0", "c0"),
            apart(client, seen, "b0"));
    fixture.resolve(person("a", 30, 5, "Maria Okafor", 1961));
    decide(client, same(client, seen, "a0", "b0"));
    long now =
        fixture.resolve(
            GatewayFixture.mentions(500, 1)
                + "\n{\"id\":\"ltd\",\"type\":\"company\",\"name\":\"Zyx Ltd\"}");
    outdated.forEach(request -> assertRefused(request, 409, "merged or split"));
    assertRefused(same(client, now, "a0", "ltd"), 409, "company");
    assertRefused(same(client, now + 1000, "a0", "c0"), 404, "not been published");
    assertRefused(same(client, now, "a0", "b0"), 400, "two different ids");
    assertRefused(same(client, 0, "a0", "c0"), 400, "epoch");
    assertRefused(apart(client, now, "a0", "c0"), 409, "had no mention \"c0\"");
    assertRefused(apart(client, now, "ltd"), 409, "none would be left");
    assertRefused(apart(client, seen, "ltd"), 404, "has no entity");
    assertRefused(apart(client, now, "a0").replace("different", "same"), 400, "does not fit");
    assertThat(client.latest().path("decisions").asInt()).isOne();
  }

  @Test
  void aBackupKeepsThemAndItsLogReplaysThem() throws Exception {
    Path target = folder.resolve("backup");
    try (BackupFixture old = new BackupFixture(folder.resolve("old"), 3);
        BackupFixture fresh = new BackupFixture(folder.resolve("new"), 5)) {
      old.client.ingest(corpus().getBytes(StandardCharsets.UTF_8));
      old.settle();
      String kept = decide(old.client, same(old.client, epochOf(old.client), "a0", "b0"));
      String undone = decide(old.client, apart(old.client, epochOf(old.client), "c0", "c1"));
      old.settle();
      old.backUp(target);
      decide(old.client, apart(old.client, epochOf(old.client), "b0", "b1", "b2"));
      String time = old.resolve(500, 10);
      old.resolve(510, 10);
      old.client.delete("/v1/decisions/" + undone);
      old.client.erase("a0");
      old.settle();
      old.backUp(target);

      fresh.restore(target, time);
      fresh.settle();
      assertThat(sizes(fresh.client, "a1", "b0", "c0")).containsExactly(66, 3, 35);
      assertThat(fresh.export().lines(ExportFile.BINDINGS)).hasSize(69);
      assertThat(fresh.client.get("/v1/decisions/" + kept).toString()).doesNotContain("renamed");
    }
  }

  private void assertRefused(String request, int status, String reason) {
    assertThatThrownBy(() -> decide(fixture.client(), request))
        .hasMessageContaining(reason)
        .matches(e -> ((ErrorResponseException) e).is(status));
  }

  private static String corpus() {
    return person("a", 0, 30, "Maria Okafor", 1961)
        + person("b", 0, 40, "Wei Dorsen", 1987)
        + person("c", 0, 35, "Ines Tarrant", 1950)
        + GatewayFixture.mentions(0, 200);
  }

  static String person(String prefix, int first, int count, String name, int born) {
    String line =
        """
        {"id":"%s%d","type":"person","name":"%s","attrs":{"birth_date":"%d-03-14","identifier":"X%d"}}
        """;
    return IntStream.range(first, first + count)
        .mapToObj(i -> line.formatted(prefix, i, name, born, 7919 * born))
        .collect(Collectors.joining());
  }

  static String same(CorefClient client, long epoch, String one, String other) throws Exception {
    return "{\"kind\":\"same\",\"epoch\":%d,\"entities\":[\"%s\",\"%s\"],\"note\":\"renamed\"}"
        .formatted(epoch, entityOf(client, one), entityOf(client, other));
  }

  static String apart(CorefClient client, long epoch, String... mentions) throws Exception {
    return "{\"kind\":\"different\",\"epoch\":%d,\"entity\":\"%s\",\"apart\":[\"%s\"]}"
        .formatted(epoch, entityOf(client, mentions[0]), String.join("\",\"", mentions));
  }

  static String decide(CorefClient client, String request) throws Exception {
    return client.post("/v1/decisions", request).path("id").asText();
  }

  private static long epochOf(CorefClient client) throws Exception {
    return client.latest().path("epoch").asLong();
  }

  static String entityOf(CorefClient client, String mention) throws Exception {
    return client.get("/v1/mentions/" + mention).path("entity").asText();
  }

  private static List<Integer> sizes(CorefClient client, String... mentions) throws Exception {
    List<Integer> sizes = new ArrayList<>();
    for (String mention : mentions) {
      sizes.add(client.get("/v1/entities/" + entityOf(client, mention)).path("size").asInt());
    }
    return sizes;
  }
}
