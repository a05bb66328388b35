package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static coref.server.gateway.QueryEndpointsTest.problem;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.Barrier;
import coref.client.CorefClient;
import coref.client.IngestClient;
import coref.client.backup.RestoreClient;
import coref.server.gateway.GatewayFixture.TestResponse;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.store.export.ExportFile;
import coref.store.snapshot.OperatorRequests;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class LoadsTest {
  private static final String ADMIN = TOKENS.of(TokenRole.ADMIN);

  @TempDir Path folder;

  @Test
  void aLaterLoadWinsAlsoAfterARestore() throws Exception {
    ExportContents before;
    try (GatewayFixture old = new GatewayFixture(folder.resolve("old"), GatewayLimits.DEFAULT)) {
      for (String city : List.of("Bath", "York", "Leeds", "Hull")) {
        load(old, row("a", "Ann Lee", city) + row("b", "Bo Day", city));
      }
      old.resolve(row("b", "Bo Day", "Ely").replace("\"name\"", "\"revision\":1,\"name\""));
      assertThat(city(old, "a")).isEqualTo("Hull");
      before = ExportContents.from(old.client(), folder);
      assertThat(before.lines(ExportFile.SUPERSEDED)).hasSize(7);
    }
    try (GatewayFixture next = new GatewayFixture(folder.resolve("new"), GatewayLimits.DEFAULT)) {
      new RestoreClient(next.client(), line -> {})
          .restore(List.of(before.folder()), ExportContents.verifier(folder), 0);
      next.resolve(row("a", "Ann Lee", "Bath") + row("b", "Bo Day", "Bath"));
      assertThat(city(next, "a")).isEqualTo("Hull");
      assertThat(ExportContents.from(next.client(), folder).lines(ExportFile.SUPERSEDED))
          .containsExactlyInAnyOrderElementsOf(before.lines(ExportFile.SUPERSEDED));

      load(next, row("a", "Ann Lee", "York") + row("b", "Bo Day", "York"));

      assertThat(List.of(city(next, "a"), city(next, "b"))).containsExactly("York", "Ely");
      assertThat(next.client().latest().path("conflicts").asLong()).isZero();
    }
  }

  @Test
  void aNumberThatWasNeverGivenIsRefused() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      long load = fixture.client().beginLoad(new byte[0]).number();
      fixture.restartGateway();
      String row = row("a", "Ann Lee", "York");
      for (String number : List.of("0", "-1", "x", "1000000")) {
        problem(post(fixture, "/v1/mentions?load=" + number, row, ADMIN), 400);
      }
      assertThat(post(fixture, "/v1/mentions?load=" + load, row, ADMIN).status()).isEqualTo(200);
    }
  }

  @Test
  void aTableIsRefusedIfItsIdsInUseMostlyNameOthers() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      fixture.resolve(table(20, i -> row("" + i, word(i) + " Holdings Ltd", word(i) + " Town")));
      Map<String, Integer> statuses =
          Map.of(
              table(500, i -> row("" + i, word(999 - i) + " Holdings Ltd", "York")),
              409,
              table(1, i -> row("" + i, "Ann Lee", "York")),
              409,
              table(500, i -> row("new" + i, word(999 - i), "York")),
              200,
              table(20, i -> row("" + i, word(i) + " Limited", "York")),
              200,
              table(20, i -> row("" + i, word(999 - i), word(i) + " Town")),
              200,
              table(20, i -> row("" + i, word(i < 5 ? 999 - i : i), "York")),
              200,
              "{\"id\":\"0\",\"type\":\"person\",\"name\":\"Ann Lee\",\"revision\":1}",
              200);
      for (var sample : statuses.entrySet()) {
        assertThat(post(fixture, "/v1/loads", sample.getKey(), ADMIN).status())
            .as(sample.getKey())
            .isEqualTo(sample.getValue());
      }
      problem(post(fixture, "/v1/loads", table(2001, i -> row("" + i, "A", "B")), ADMIN), 413);
    }
  }

  @Test
  void erasedIdsNeedAnotherRowToShowThatTheTableIsTheSame() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      IntFunction<String> rows = i -> row("" + i, word(i), "York");
      fixture.resolve(table(6, rows));
      for (int i = 0; i < 5; i++) {
        fixture.client().erase("" + i);
      }
      fixture.resolve(row("later", "Ann Lee", "York"));

      problem(post(fixture, "/v1/loads", table(5, rows), ADMIN), 409);
      assertThat(post(fixture, "/v1/loads", table(6, rows), ADMIN).json().path("erased").asInt())
          .isEqualTo(5);
    }
  }

  @Test
  void aTokenOfASourceReachesNoOtherIds() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      fixture.client().put("/v1/users/feed", Map.of("rights", List.of("ingest", "erase", "admin")));
      String asked = "{\"user\":\"feed\",\"source\":\"crm\"}";
      String token = post(fixture, "/v1/tokens", asked, ADMIN).json().path("token").asText();
      problem(post(fixture, "/v1/tokens", asked.replace("crm", "crm:eu"), ADMIN), 400);
      fixture.restartGateway();

      String own = row("crm:1", "Ann Lee", "York");
      for (String path : List.of("/v1/loads", "/v1/mentions")) {
        problem(post(fixture, path, own + row("crm2:1", "Bo Day", "York"), token), 403);
        assertThat(fixture.stored()).isZero();
        assertThat(post(fixture, path, own, token).status()).isEqualTo(200);
      }
      problem(GatewayFixture.send(fixture.request("/v1/mentions/other", token).DELETE()), 403);
      problem(post(fixture, "/v1/tokens", "{\"user\":\"feed\"}", token), 403);
    }
  }

  @Test
  void aReceiptTellsOfItsOwnConflictsOnlyAndAgainForARepeat() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      String winner = row("a", "Ann Lee", "York");
      String loser = row("a", "Bo Day", "York");
      fixture.resolve(loser);
      String bystander = receipt(fixture, "", row("b", "Ann Lee", "York"));

      assertThat(conflicts(fixture, receipt(fixture, "", winner))).as("it displaced one").isOne();
      assertThat(conflicts(fixture, bystander)).isZero();
      assertThat(conflicts(fixture, receipt(fixture, "", winner))).isZero();
      assertThat(conflicts(fixture, receipt(fixture, "", loser))).isOne();
      for (String bad : List.of("", "AAAA", "not a receipt")) {
        problem(post(fixture, "/v1/receipts", bad, ADMIN), 400);
      }
      problem(fixture.get("/v1/barrier?barrier=AAAA"), 400);
    }
  }

  @Test
  void aLoadReplacesAStrangerOnlyWithSharedIds() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      load(fixture, row("a", "Bo Day", "York") + row("b", "Di Orr", "York"));
      String rows = row("a", "Ann Lee", "Hull") + row("b", "Di Orr", "Hull");
      for (boolean shared : List.of(false, false, true)) {
        long load = fixture.client().beginLoad(new byte[0]).number();
        String receipt = receipt(fixture, "&load=" + load + "&shared_ids=" + shared, rows);

        assertThat(conflicts(fixture, receipt)).isEqualTo(shared ? 0 : 1);
        assertThat(city(fixture, "a")).isEqualTo(shared ? "Hull" : "York");
        assertThat(city(fixture, "b")).isEqualTo("Hull");
      }
    }
  }

  @Test
  @Timeout(120)
  void pollingABarrierAsksTheEpochsToSettleUnlessItIsStamped() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      CorefClient client = fixture.client();
      OperatorRequests requests = fixture.files.pointer().requests();
      var unused = Barrier.isLost(Barrier.takeStamped(client).path("barrier").asText(), client);
      JsonNode taken = client.get("/v1/barrier");
      assertThat(requests.settlingRequestedUntil()).isZero();

      client.get("/v1/barrier?barrier=" + taken.path("barrier").asText());
      while (requests.settlingRequestedUntil() == 0) {
        Thread.sleep(5);
      }
      assertThat(requests.settlingRequestedUntil())
          .isEqualTo(taken.at("/snapshot/epoch").asLong() + 2);
    }
  }

  @Test
  @Timeout(120)
  void besideAFeedABarrierIsHeldByTheFirstEpochThatHasItsMentions() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      CorefClient client = fixture.client();
      fixture.epochPermits = new Semaphore(0);
      fixture.post(row("a", "Ann Lee", "York"));
      GatewayFixture.await(() -> fixture.hasBuiltAnEpoch);
      String before = client.get("/v1/barrier").path("barrier").asText();
      fixture.post(row("b", "Bo Day", "York"));
      String after = client.get("/v1/barrier").path("barrier").asText();
      assertThat(state(client, before)).isEqualTo("waiting");

      fixture.epochPermits.release();
      GatewayFixture.await(() -> fixture.files.pointer().latest().epoch() == 1);
      assertThat(state(client, before)).isIn("held", "settled");
      assertThat(state(client, after)).isEqualTo("waiting");
      fixture.epochPermits.release(1000);
    }
  }

  private static String state(CorefClient client, String barrier) throws Exception {
    return client.get("/v1/barrier?barrier=" + barrier).path("state").asText();
  }

  @Test
  void anotherServiceCallsBarriersAndReceiptsLost() throws Exception {
    String receipt;
    String barrier;
    try (GatewayFixture old = new GatewayFixture(folder.resolve("old"), GatewayLimits.DEFAULT)) {
      receipt = receipt(old, "", row("a", "Ann Lee", "York"));
      barrier = old.client().get("/v1/barrier").path("barrier").asText();
      assertThat(old.client().post("/v1/receipts", receipt).path("lost").asText())
          .isEqualTo("false");
    }
    try (GatewayFixture next = new GatewayFixture(folder.resolve("new"), GatewayLimits.DEFAULT)) {
      next.resolve(row("b", "Bo Day", "York"));
      assertThat(next.client().post("/v1/receipts", receipt).path("lost").asBoolean()).isTrue();
      assertThat(next.client().get("/v1/barrier?barrier=" + barrier).path("state").asText())
          .isEqualTo("lost");
    }
  }

  @Test
  void aSourceQualifiesIdsAndFilingsHoweverTheyAreSent() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      String lines =
          """
          {"ID":1,"Type":"person","Name":"Ann Lee","Doc":"7"}
          {"id":"2","type":"person","name":"Bo Day","doc":"NULL","attrs":{}}
          {"id":"7","mentions":[{"type":"person","name":"Cy Fox"}]}
          """;
      fixture.client().post("/v1/mentions?source=crm", lines);
      assertThat(conflicts(fixture, receipt(fixture, "&source=hr&shared_docs=true", lines)))
          .isZero();
      for (var doc :
          Map.of("crm:1", "crm:7", "crm:7%231", "crm:7", "crm:2", "NULL", "hr:1", "7").entrySet()) {
        assertThat(fixture.get("/v1/mentions/" + doc.getKey()).json().at("/mention/doc").asText())
            .isEqualTo(doc.getValue());
      }
      assertThat(fixture.get("/v1/mentions/crm:2").json().at("/mention/attrs").isObject()).isTrue();
      assertThat(
              conflicts(
                  fixture, receipt(fixture, "&source=crm", lines.replace(",\"attrs\":{}", ""))))
          .isZero();
    }
  }

  @Test
  void aGuessByOneWhoMayNotReadIsInTheAuditTrail() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      fixture.resolve(row("a", "Ann Lee", "York"));
      fixture.client().put("/v1/users/feed", Map.of("rights", List.of("ingest")));
      String feed =
          fixture.client().post("/v1/tokens", "{\"user\":\"feed\"}").path("token").asText();
      for (String token : List.of(ADMIN, feed)) {
        post(fixture, "/v1/loads", row("a", "Ann Lee", "Hull"), token);
        post(fixture, "/v1/loads", row("unused", "Ann Lee", "Hull"), token);
      }
      assertThat(fixture.client().get("/v1/audit?action=compare_ids&about=a").path("entries"))
          .hasSize(1);
    }
  }

  private static String receipt(GatewayFixture fixture, String query, String rows)
      throws Exception {
    return post(fixture, "/v1/mentions?receipt=true" + query, rows, ADMIN)
        .json()
        .path("receipt")
        .asText();
  }

  private static long conflicts(GatewayFixture fixture, String receipt) throws Exception {
    new IngestClient(fixture.client(), 1).awaitSettled();
    return post(fixture, "/v1/receipts?conflicts=true", receipt, ADMIN)
        .json()
        .get("conflicts")
        .asLong();
  }

  private static void load(GatewayFixture fixture, String rows) throws Exception {
    long load = fixture.client().beginLoad(new byte[0]).number();
    fixture.client().post("/v1/mentions?load=" + load, rows);
    fixture.resolve(row("other", "Cy Fox", "York"));
  }

  private static String city(GatewayFixture fixture, String id) throws Exception {
    return fixture.get("/v1/mentions/" + id).json().at("/mention/attrs/city").asText();
  }

  private static TestResponse post(GatewayFixture fixture, String path, String body, String token)
      throws Exception {
    return GatewayFixture.send(fixture.request(path, token).POST(BodyPublishers.ofString(body)));
  }

  private static String table(int rows, IntFunction<String> row) {
    return IntStream.range(0, rows).mapToObj(row).collect(joining());
  }

  private static String row(String id, String name, String city) {
    return "{\"id\":\"%s\",\"type\":\"person\",\"name\":\"%s\",\"attrs\":{\"city\":\"%s\"}}\n"
        .formatted(id, name, city);
  }

  private static String word(int number) {
    return "%03d"
        .formatted(number)
        .chars()
        .mapToObj(digit -> "bdfgklmnpr".charAt(digit - '0') + "a")
        .collect(joining());
  }
}
