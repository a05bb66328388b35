package coref.server.gateway;

import static coref.client.CorefClient.encode;
import static coref.server.gateway.GatewayFixture.TOKENS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import coref.server.gateway.GatewayFixture.TestResponse;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.Route;
import coref.server.gateway.http.TokenRole;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryEndpointsTest {
  private GatewayFixture fixture;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void aStreamTakesALeaseOnItsEpochAndAQueryDoesNot() throws Exception {
    EpochLeases leases = fixture.files.pointer().leases();
    long described = fixture.resolve(GatewayFixture.mention("lease-1", "Ann Lease"));
    fixture.get("/v1/snapshots/" + described);
    long held = fixture.resolve(GatewayFixture.mention("lease-2", "Bob Lease"));
    fixture.get("/v1/snapshots/" + held + "?hold=true");
    long streamed = fixture.resolve(GatewayFixture.mention("lease-3", "Cy Lease"));
    fixture.get("/v1/snapshots/" + streamed + "/assignments");

    GatewayFixture.await(() -> leases.age(0, Long.MAX_VALUE).contains(streamed));
    assertThat(leases.age(0, Long.MAX_VALUE)).contains(held).doesNotContain(described);
  }

  @Test
  void anIdMayHoldAnyCharacter() throws Exception {
    List<String> ids =
        List.of(
            "f-1#2",
            "a/b",
            "/",
            ".",
            "..",
            "../x",
            "a b",
            "a+b",
            "100%",
            "%2F",
            "?x=1&y;z",
            "王𠮷",
            "\"\\",
            "x".repeat(256));
    fixture.resolve(
        ids.stream().map(id -> GatewayFixture.mention(id, "Ada King")).collect(joining()));
    for (String id : ids) {
      assertThat(fixture.get("/v1/mentions/" + encode(id)).json().at("/mention/id").asText())
          .isEqualTo(id);
    }
    assertThat(fixture.get("/v1/mentions/a+b").json().at("/mention/id").asText()).isEqualTo("a+b");
  }

  @Test
  void everyAnswerFromASnapshotNamesItsEpoch() throws Exception {
    assertThat(fixture.get("/v1/snapshots/latest").header("Coref-Epoch")).isEqualTo("0");
    assertThat(fixture.get("/v1/snapshots/0/assignments").response().body()).isEmpty();
    String epoch = Long.toString(fixture.resolve(GatewayFixture.mention("m", "Ada King")));
    String entity = fixture.get("/v1/mentions/m").json().path("entity").asText();
    for (String path :
        List.of(
            "mentions/m",
            "entities/" + entity,
            "search?name=king",
            "conflicts",
            "snapshots/latest",
            "snapshots/latest/assignments")) {
      TestResponse answer = fixture.get("/v1/" + path);
      assertThat(answer.status()).as(path).isEqualTo(200);
      assertThat(answer.header("Coref-Epoch")).as(path).isEqualTo(epoch);
    }
    for (String path : List.of("mentions/other", "entities/other", "snapshots/99")) {
      assertThat(problem(fixture.get("/v1/" + path), 404).header("Coref-Epoch")).isEqualTo(epoch);
    }
    assertThat(fixture.get("/v1/snapshots/0").header("Coref-Epoch")).isEqualTo("0");
  }

  @Test
  void aListingStaysInItsEpochUntilThatIsRetired() throws Exception {
    long first = fixture.resolve(conflicts(0, 5));
    JsonNode page = fixture.get("/v1/conflicts?limit=2").json();
    String cursor = page.path("next").asText();
    long second = fixture.resolve(conflicts(5, 20));

    List<String> listed = new ArrayList<>();
    while (true) {
      assertThat(page.path("epoch").asLong()).isEqualTo(first);
      page.path("conflicts").forEach(conflict -> listed.add(conflict.path("id").asText()));
      if (page.path("next").isNull()) {
        break;
      }
      page = fixture.get("/v1/conflicts?limit=2&cursor=" + page.path("next").asText()).json();
    }
    assertThat(listed).containsExactlyInAnyOrder("m0", "m1", "m2", "m3", "m4");

    fixture.files.pointer().retireBefore(second);
    problem(fixture.get("/v1/conflicts?cursor=" + cursor), 410);
    problem(fixture.get("/v1/snapshots/" + first), 410);
    problem(fixture.get("/v1/snapshots/" + first + "/assignments"), 410);
  }

  @Test
  void anEpochThatIsStrippedToItsRecordIsStillExportedButRefusesCursors() throws Exception {
    long old = fixture.resolve(conflicts(0, 5));
    String page =
        "/v1/conflicts?cursor=" + fixture.get("/v1/conflicts?limit=2").json().path("next").asText();
    String assignments = "/v1/snapshots/" + old + "/assignments";
    String before = fixture.get(assignments).response().body();
    fixture.resolve(GatewayFixture.mentions(100, 50));
    assertThat(fixture.get("/v1/snapshots/latest").json().path("epoch").asLong())
        .isGreaterThan(old);
    fixture.readsUntilFailure.set(0);
    problem(fixture.get(page), 503);

    fixture.strip(old);
    problem(fixture.get(page), 410);
    assertThat(fixture.get(assignments).response().body()).hasLineCount(5).isEqualTo(before);
  }

  private static String conflicts(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            i ->
                GatewayFixture.mention("m" + i, "Ada King")
                    + GatewayFixture.mention("m" + i, "Alan Kay"))
        .collect(joining());
  }

  @Test
  void aNodeThatIsCutOffAnswersFromNoEpoch() throws Exception {
    long epoch = fixture.resolve(GatewayFixture.mention("m", "Ada King"));
    fixture.cutOff = true;
    for (String path :
        List.of("/v1/mentions/m", "/v1/snapshots/latest", "/v1/snapshots/" + epoch, "/readyz")) {
      assertThat(problem(fixture.get(path), 503).header("Coref-Epoch")).isNull();
    }
    problem(fixture.post(GatewayFixture.mentions(0, 1)), 503);
    assertThat(fixture.get("/healthz").status()).isEqualTo(200);
    fixture.cutOff = false;
    assertThat(fixture.get("/v1/mentions/m").status()).isEqualTo(200);
  }

  @Test
  void aQueryUnderWayIsGivenUpWhenTheNodeIsCutOff() throws Exception {
    fixture.shardsWaitFor = new CompletableFuture<>();
    FutureTask<TestResponse> answer = new FutureTask<>(() -> fixture.get("/v1/mentions/m"));
    new Thread(answer).start();
    GatewayFixture.await(() -> fixture.unansweredReads.get() > 0);
    fixture.cutOff = true;
    problem(answer.get(), 503);
  }

  @Test
  void aGatewayWhoseShardsCannotKeepUpRefusesWhatItCannotStartAndRecovers() throws Exception {
    fixture.resolve(GatewayFixture.mention("m", "Maria Okafor"));
    CompletableFuture<Void> stall = new CompletableFuture<>();
    fixture.shardsWaitFor = stall;
    String query = "GET /v1/mentions/m HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\n\r\n";
    List<Socket> clients = new ArrayList<>();
    try {
      while (clients.size() < QueryEndpoints.MAX_CONCURRENT) {
        clients.add(fixture.connect(query.formatted(GatewayFixture.TOKENS.of(TokenRole.READ))));
      }
      GatewayFixture.await(() -> fixture.unansweredReads.get() == QueryEndpoints.MAX_CONCURRENT);
      problem(fixture.get("/v1/mentions/m"), 503);
      assertThat(fixture.get("/healthz").status()).isEqualTo(200);
      fixture.resolve(GatewayFixture.mention("n", "Jan Novak"));

      stall.complete(null);
      for (Socket client : clients) {
        assertThat(client.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      }
      assertThat(fixture.get("/v1/mentions/n").status()).isEqualTo(200);
      assertThat(fixture.unansweredReads)
          .as("reads for the refused")
          .hasValue(QueryEndpoints.MAX_CONCURRENT);
    } finally {
      for (Socket client : clients) {
        client.close();
      }
    }
  }

  @Test
  void aGatewayThatStartsWhileCutOffSaysSoAndServesOnceItIsNot() throws Exception {
    fixture.resolve(GatewayFixture.mention("m", "Maria Okafor"));
    fixture.cutOff = true;
    fixture.restartGateway();
    assertThat(fixture.get("/healthz").status()).isEqualTo(200);
    assertThat(fixture.get("/metrics").status()).isEqualTo(200);
    problem(fixture.get("/readyz"), 503);
    problem(fixture.get("/v1/mentions/m"), 503);
    problem(fixture.post(GatewayFixture.mention("n", "Maria Okafor")), 503);
    fixture.cutOff = false;
    assertThat(fixture.get("/v1/mentions/m").status()).isEqualTo(200);
  }

  @Test
  void aRememberedReplyNeedsNoShardButNeverOutlivesItsEpochOrTheLease() throws Exception {
    fixture.resolve(GatewayFixture.mention("m", "Maria Okafor"));
    String search = "/v1/search?name=Maria+Okafor";
    JsonNode first = fixture.get(search).json();
    fixture.shardsWaitFor = new CompletableFuture<>();
    assertThat(fixture.get(search).json()).isEqualTo(first);
    fixture.cutOff = true;
    problem(fixture.get(search), 503);
    fixture.cutOff = false;
    fixture.shardsWaitFor.complete(null);
    long epoch = fixture.resolve(GatewayFixture.mention("n", "Maria Okafor"));
    assertThat(fixture.get(search).json().get("epoch").asLong()).isEqualTo(epoch);
  }

  @Test
  void aStreamIsWholeOrBroken() throws Exception {
    String path =
        "/v1/snapshots/" + fixture.resolve(GatewayFixture.mentions(0, 100)) + "/assignments";
    List<String> whole = fixture.get(path).response().body().lines().toList();
    assertThat(whole).hasSize(100);
    List<String> sliced = new ArrayList<>();
    for (int part = 0; part < 7; part++) {
      fixture.get(path + "?parts=7&part=" + part).response().body().lines().forEach(sliced::add);
    }
    assertThat(sliced).containsExactlyInAnyOrderElementsOf(whole);

    fixture.readsUntilFailure.set(0);
    problem(fixture.get(path), 503);
    // More often than there are places for streams: each has to be given back.
    for (int i = 0; i < 70; i++) {
      fixture.readsUntilFailure.set(GatewayFixture.SHARDS - 1);
      assertThatIOException().isThrownBy(() -> fixture.get(path));
    }
    assertThat(raw("GET " + path + " HTTP/1.0")).contains(" 505 ");
  }

  @Test
  void aBadRequestIsToldWhatToMend() throws Exception {
    assertDetail("/v1/search", "\"name\" is missing");
    assertDetail("/v1/search?name=a&type=vessel", "expected \"person\" or \"company\"");
    assertDetail("/v1/search?name=a&type=&attr.birth_date=", "is empty");
    assertDetail("/v1/search?name=a&name=b", "given twice");
    assertDetail("/v1/search?name=a&limit=ten", "expected a whole number");
    assertDetail("/v1/entities/e1?limit=0", "expected 1 to");
    assertDetail("/v1/entities/e1?cursor=forged", "\"cursor\"");
    assertDetail("/v1/snapshots/-1", "expected a number");
    assertDetail("/v1/snapshots/0/assignments?part=2&parts=2", "expected 0 to 1");
    assertDetail("/v1/snapshots/0/assignments?parts=2", "give both");
    assertDetail("/v1/mentions/%FF", "percent-encoded UTF-8");
    problem(fixture.get("/v1/nothing"), 404);
    assertThat(problem(fixture.get("/v1/mentions"), 405).header("Allow")).isEqualTo("POST");
    problem(fixture.get("/v1/mentions/" + "x".repeat(10_000)), 414);
    assertThat(raw("GET /v1/mentions/100% HTTP/1.1")).contains(" 400 ", "problem+json");
    assertThat(raw("what is this")).contains(" 400 ", "problem+json");
  }

  @Test
  void everyRouteNeedsItsRight() throws Exception {
    for (Route route : fixture.gateway.routes()) {
      assertThat(route.right() != null)
          .isEqualTo(route.path().startsWith("/v1/") && !route.method().equals("OPTIONS"));
      if (route.right() != null) {
        problem(call(route, null), 401);
        problem(call(route, "guess"), 401);
        for (TokenRole role : TokenRole.values()) {
          int status = call(route, TOKENS.of(role)).status();
          assertThat(status).isNotEqualTo(401).isLessThan(500);
          assertThat(status == 403).isEqualTo(!route.right().isMetBy(role.rights()));
        }
      }
    }
    assertThat(fixture.files.pointer().requests().refitRequests()).isEqualTo(1);
  }

  private TestResponse call(Route route, String token) throws IOException, InterruptedException {
    // Without queries this route gives its manifest, which is public.
    String path =
        route.path().replaceAll("\\{.*}", "0").replace("reconcile", "reconcile?queries=%7B%7D");
    return GatewayFixture.send(
        fixture.request(path, token).method(route.method(), BodyPublishers.noBody()));
  }

  @Test
  void theOpenApiFileHasEveryRouteAndNoOther() throws Exception {
    List<String> described = new ArrayList<>();
    fixture
        .get("/openapi.json")
        .json()
        .path("paths")
        .forEachEntry(
            (path, methods) ->
                methods.forEachEntry(
                    (method, operation) ->
                        described.add(method + " " + path.replace("latest", "{epoch}"))));
    assertThat(described)
        .hasSameElementsAs(
            fixture.gateway.routes().stream()
                .map(route -> route.method().toLowerCase(Locale.ROOT) + " " + route.path())
                .toList());
  }

  @Test
  void metricsCountRequestsByRouteAndShowNoIds() throws Exception {
    fixture.resolve(GatewayFixture.mention("private-id", "Ada King"));
    fixture.get("/v1/mentions/private-id");
    assertThat(fixture.get("/metrics").response().body())
        .contains("coref_request_seconds_count{route=\"/v1/mentions/{id}\",status=\"200\"} 1")
        .contains("coref_acknowledged_mentions_total 1")
        .doesNotContain("private-id");
  }

  @Test
  void metricsTellTheAgeOfTheOldestWaitingMentionAndWhetherTheNodeIsReady() throws Exception {
    assertThat(metric("oldest_waiting_seconds")).isZero();
    fixture.epochsHeld = true;
    fixture.post(GatewayFixture.mentions(0, 1));
    Thread.sleep(200);
    fixture.post(GatewayFixture.mentions(1, 1));
    assertThat(metric("oldest_waiting_seconds")).isGreaterThanOrEqualTo(0.2);
    fixture.restartGateway();
    Thread.sleep(200);
    fixture.post(GatewayFixture.mentions(2, 1));
    assertThat(metric("oldest_waiting_seconds")).isGreaterThanOrEqualTo(0.2);

    fixture.epochsHeld = false;
    GatewayFixture.await(() -> metric("oldest_waiting_seconds") == 0 && metric("ready") == 1);
    assertThat(metric("mentions")).isEqualTo(3);
    fixture.cutOff = true;
    assertThat(metric("ready")).isZero();
  }

  @Test
  void metricsCountAnErasureThatIsStillOnDisk() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    fixture.client().delete("/v1/mentions/m0");
    GatewayFixture.await(
        () -> fixture.get("/metrics").response().body().contains("coref_erasures_pending 1.0"));
  }

  private double metric(String name) throws Exception {
    String prefix = "coref_" + name + " ";
    return fixture
        .get("/metrics")
        .response()
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .findAny()
        .orElseThrow();
  }

  private String raw(String requestLine) throws IOException {
    String head =
        "\r\nConnection: close\r\nHost: x\r\nAuthorization: Bearer " + TOKENS.of(TokenRole.READ);
    try (Socket socket = fixture.connect(requestLine + head + "\r\n\r\n")) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private void assertDetail(String path, String detail) throws Exception {
    assertThat(problem(fixture.get(path), 400).json().path("detail").asText()).contains(detail);
  }

  static TestResponse problem(TestResponse answer, int status) throws IOException {
    assertThat(answer.status()).as(answer.response().uri().toString()).isEqualTo(status);
    assertThat(answer.header("Content-Type")).isEqualTo("application/problem+json");
    assertThat(answer.json().path("status").asInt()).isEqualTo(status);
    assertThat(answer.json().path("detail").asText()).isNotBlank();
    return answer;
  }
}
