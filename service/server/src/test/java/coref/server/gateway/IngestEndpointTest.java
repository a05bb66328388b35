package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static coref.server.gateway.QueryEndpointsTest.problem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.IngestClient;
import coref.client.backup.RestoreClient;
import coref.inference.batch.LocalFile;
import coref.model.mentions.MentionJson;
import coref.server.gateway.GatewayFixture.TestResponse;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngestEndpointTest {
  private static final GatewayLimits SMALL =
      new GatewayLimits(10_000, 15_000, 100, 20, Duration.ofMinutes(2));

  @TempDir Path folder;

  @Test
  void oneBadLineStoresNothingAndEveryBadLineIsNamed() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      String vessel = "{\"id\":\"v\",\"type\":\"vessel\",\"name\":\"Beagle\"}\n";
      JsonNode refusal =
          problem(
                  fixture.post(
                      GatewayFixture.mentions(0, 5000)
                          + "\n"
                          + vessel
                          + GatewayFixture.mentions(5000, 1)
                          + "{"),
                  400)
              .json();
      assertThat(refusal.path("detail").asText()).startsWith("line 5002: \"type\" is \"vessel\"");
      assertThat(refusal.path("errors").findValuesAsText("line")).containsExactly("5002", "5004");
      assertThat(fixture.stored()).isZero();
    }
  }

  @Test
  void aWaitingRequestGetsItsEntitiesFromTheFirstSnapshotThatHoldsIt() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      long before = fixture.resolve(GatewayFixture.mentions(0, 20));
      String lines = GatewayFixture.mentions(19, 3);
      GatewayFixture.TestResponse reply = postAndWait(fixture, lines, TokenRole.ADMIN);
      JsonNode answer = reply.json();
      assertThat(answer.path("acknowledged").asInt()).isEqualTo(3);
      assertThat(answer.path("epoch").asLong()).isEqualTo(before + 1);
      assertThat(reply.header("Coref-Epoch")).isEqualTo(Long.toString(before + 1));
      assertThat(answer.path("entities").fieldNames())
          .toIterable()
          .containsExactly("m19", "m20", "m21");
      assertThat(answer.at("/entities/m21"))
          .isEqualTo(fixture.get("/v1/mentions/m21").json().path("entity"));

      fixture.epochsHeld = true;
      assertThat(postAndWait(fixture, lines, TokenRole.ADMIN).json().path("entities"))
          .as("a retry needs no further epoch")
          .isEqualTo(answer.path("entities"));
      fixture.epochsHeld = false;
    }
  }

  @Test
  void aWaitingRequestIsNotGivenTheEntityOfAnotherBody() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      fixture.resolve(revision(2, "Ann Lee"));
      String filing =
          "{\"doc\":\"f\",\"mentions\":[{\"type\":\"person\",\"name\":\"Eva Roth\"}]}\n";
      JsonNode answer =
          postAndWait(fixture, filing + revision(1, "Bo Chen"), TokenRole.ADMIN).json();
      assertThat(answer.path("acknowledged").asInt()).isEqualTo(2);
      assertThat(answer.path("entities").fieldNames()).toIterable().containsExactly("f#1");
    }
  }

  @Test
  void aWaitingRequestIsAcknowledgedEvenIfNoSnapshotComes() throws Exception {
    try (GatewayFixture fixture = GatewayFixture.withEpochsHeld(folder)) {
      assertThat(postAndWait(fixture, GatewayFixture.mentions(0, 2), TokenRole.ADMIN).json())
          .hasToString("{\"acknowledged\":2}");
      assertThat(fixture.stored()).isEqualTo(2);
    }
  }

  @Test
  void aWaitingRequestThatIsTooLongOrMayNotReadStoresNothing() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      problem(postAndWait(fixture, GatewayFixture.mentions(0, 101), TokenRole.ADMIN), 400);
      problem(postAndWait(fixture, GatewayFixture.mentions(0, 1), TokenRole.READ), 403);
      assertThat(fixture.stored()).isZero();
      assertThat(
              postAndWait(fixture, GatewayFixture.mentions(0, 100), TokenRole.ADMIN)
                  .json()
                  .path("entities"))
          .hasSize(100);
    }
  }

  private static GatewayFixture.TestResponse postAndWait(
      GatewayFixture fixture, String lines, TokenRole role) throws Exception {
    return GatewayFixture.send(
        fixture
            .request("/v1/mentions?wait=true", GatewayFixture.TOKENS.of(role))
            .POST(BodyPublishers.ofString(lines)));
  }

  @Test
  void theHighestRevisionThatIsAcceptedCanStillBeCorrected() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      long highest = 1L << 62;
      problem(fixture.post(revision(Long.MAX_VALUE, "Vandal")), 400);
      problem(fixture.post(revision(highest + 1, "Vandal")), 400);
      fixture.resolve(revision(highest, "Vandal"));
      assertThat(fixture.get("/v1/mentions/a").json().at("/mention/name").asText())
          .isEqualTo("Vandal");
      fixture.resolve(revision(highest + 1, "Ann Lee"));
      assertThat(fixture.get("/v1/mentions/a").json().at("/mention/name").asText())
          .isEqualTo("Ann Lee");
    }
  }

  @Test
  void soCanOneThatARestoreBringsFromAServiceWithMoreEpochs() throws Exception {
    long high = (1L << 62) + 1_000_000;
    ExportContents export;
    try (GatewayFixture old = new GatewayFixture(folder.resolve("old"), GatewayLimits.DEFAULT);
        IngestLog.Appender log = old.files.log().appender()) {
      byte[] line = revision(high, "Vandal").getBytes(UTF_8);
      log.append(LogEntry.of(List.of(MentionJson.parse(line, 0, line.length))).get(0)).join();
      old.resolve(GatewayFixture.mentions(0, 1));
      export = ExportContents.from(old.client(), folder);
    }
    try (GatewayFixture fixture =
        new GatewayFixture(folder.resolve("new"), GatewayLimits.DEFAULT)) {
      new RestoreClient(fixture.client(), line -> {})
          .renumbering(true)
          .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);

      Path file = Files.writeString(folder.resolve("fix.ndjson"), revision(high + 1, "Ann Lee"));
      new IngestClient(fixture.client(), 1)
          .check(LocalFile.list(file), (path, lines) -> lines.accept(Files.readAllBytes(file), 1));
      fixture.resolve(Files.readString(file));
      assertThat(fixture.get("/v1/mentions/a").json().at("/mention/name").asText())
          .isEqualTo("Ann Lee");
      problem(fixture.post(revision(high + 1_000, "Vandal")), 400);
    }
  }

  private static String revision(long revision, String name) {
    return "{\"id\":\"a\",\"type\":\"person\",\"name\":\"%s\",\"revision\":%d}"
        .formatted(name, revision);
  }

  @Test
  void anOversizedBodyIsRefusedWhetherOrNotItSaysItsLength() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, SMALL)) {
      String large = GatewayFixture.mentions(0, 20_000);
      problem(fixture.post(large), 413);
      problem(
          GatewayFixture.send(
              fixture
                  .request("/v1/mentions", TOKENS.of(TokenRole.WRITE))
                  .POST(
                      BodyPublishers.ofInputStream(
                          () -> new ByteArrayInputStream(large.getBytes(UTF_8))))),
          413);
      assertThat(fixture.stored()).isZero();
      assertThat(fixture.post(GatewayFixture.mentions(0, 150)).json().toString())
          .isEqualTo("{\"acknowledged\":150}");
    }
  }

  @Test
  void aFullBacklogRefusesUntilAnEpochHasTakenItUp() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, SMALL)) {
      fixture.epochsHeld = true;
      for (int i = 0; i < GatewayFixture.SHARDS; i++) {
        assertThat(fixture.post(GatewayFixture.mentions(100 * i, 100)).status()).isEqualTo(200);
      }
      TestResponse refused = problem(fixture.post(GatewayFixture.mentions(1000, 1)), 429);
      assertThat(refused.header("Retry-After")).isEqualTo("1");
      assertThat(refused.json().path("detail").asText()).contains("faster").doesNotContain("disk");
      assertThat(fixture.stored()).isEqualTo(300);
      assertThat(fixture.get("/v1/backlog").json().path("waiting").asLong()).isEqualTo(300);

      fixture.epochsHeld = false;
      GatewayFixture.await(() -> fixture.post(GatewayFixture.mentions(1000, 1)).status() == 200);
    }
  }

  @Test
  void anEmptyBacklogNamesAnEpochThatHoldsItAll() throws Exception {
    try (GatewayFixture fixture = GatewayFixture.withEpochsHeld(folder)) {
      assertThat(fixture.post(GatewayFixture.mentions(0, 3)).status()).isEqualTo(200);
      fixture.forgetsUpTo.set(
          stale -> {
            fixture.epochsHeld = false;
            try {
              GatewayFixture.await(() -> !fixture.files.pointer().latest().isEmpty());
              return fixture.files.pointer().latest().cut();
            } catch (Exception e) {
              throw new IllegalStateException(e);
            }
          });

      TestResponse backlog = fixture.get("/v1/backlog");

      assertThat(backlog.json().path("waiting").asLong()).isZero();
      assertThat(backlog.json().path("epoch").asLong()).isPositive();
    }
  }

  @Test
  void longMentionsFillTheBacklogSooner() throws Exception {
    try (GatewayFixture fixture =
        new GatewayFixture(folder, GatewayLimits.DEFAULT.withBacklogPerShard(100))) {
      fixture.epochsHeld = true;
      String context = ",\"context\":\"" + "word ".repeat(20_000) + "\"}";
      assertThat(fixture.post(GatewayFixture.mentions(0, 1).replace("}", context)).status())
          .isEqualTo(200);
      problem(fixture.post(GatewayFixture.mentions(1, 1).replace("}", context)), 429);
    }
  }

  @Test
  void aLogThatFailsIsNeverAnAcknowledgement() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, SMALL)) {
      fixture.logBroken = true;
      for (int i = 0; i < 10; i++) {
        problem(fixture.post(GatewayFixture.mentions(0, 100)), 503);
      }
      fixture.logBroken = false;
      assertThat(fixture.post(GatewayFixture.mentions(0, 100)).status()).isEqualTo(200);
    }
  }

  @Test
  void whatTheDiskCouldNotResolveIsRefusedThoughNothingWaits() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, SMALL)) {
      fixture.room = 10;
      problem(fixture.post(GatewayFixture.mentions(0, 11)), 429);
      assertThat(fixture.post(GatewayFixture.mentions(0, 10)).status()).isEqualTo(200);
    }
  }

  @Test
  void aBacklogThatTheDiskLimitsIsRefusedInTheDisksName() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, SMALL)) {
      fixture.epochsHeld = true;
      fixture.room = 20;
      for (int held = 10; held <= 20; held += 10) {
        assertThat(fixture.post(GatewayFixture.mentions(held, 10)).status()).isEqualTo(200);

        TestResponse refused = problem(fixture.post(GatewayFixture.mentions(100, 11)), 429);

        assertThat(refused.json().path("detail").asText()).contains("disks have no room");
      }
    }
  }

  @Test
  void roomIsSetAsideForTheLongMentionsThatShortOnesMayReplace() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT)) {
      String wide =
          "{\"id\":\"w%d\",\"type\":\"person\",\"name\":\"Ada King\",\"context\":\"%s\"}\n";
      fixture.resolve(
          wide.formatted(0, "text ".repeat(1500)) + wide.formatted(1, "word ".repeat(1500)));
      fixture.room = 12;
      problem(fixture.post(GatewayFixture.mentions(0, 2)), 429);

      fixture.resolve(wide.formatted(0, "").replace("{", "{\"revision\":1,"));
      assertThat(fixture.post(GatewayFixture.mentions(0, 2)).status()).isEqualTo(200);
    }
  }

  @Test
  void stalledUploadsLoseTheirMemoryToOthers() throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(folder, SMALL);
        Socket first = stall(fixture, 7400);
        Socket second = stall(fixture, 7400)) {
      GatewayFixture.await(
          () -> {
            return fixture.post(GatewayFixture.mentions(0, 100)).status() == 200
                && first.getInputStream().available() + second.getInputStream().available() > 0;
          });
      Socket loser = first.getInputStream().available() > 0 ? first : second;
      assertThat(statusLine(loser)).isEqualTo("HTTP/1.1 429");
    }
  }

  @Test
  void aBodyThatNeverEndsIsGivenUp() throws Exception {
    try (GatewayFixture fixture =
            new GatewayFixture(
                folder, new GatewayLimits(10_000, 15_000, 100, 20, Duration.ofSeconds(1)));
        Socket stalled = stall(fixture, 100)) {
      assertThat(statusLine(stalled)).isEqualTo("HTTP/1.1 408");
      assertThat(stalled.getInputStream())
          .asString(UTF_8)
          .containsIgnoringCase("Connection: close");
      assertThat(fixture.stored()).isZero();
    }
  }

  @Test
  void connectionsThatNeverFinishAskingMakeRoom() throws Exception {
    List<Socket> idle = new ArrayList<>();
    try (GatewayFixture fixture = new GatewayFixture(folder, SMALL)) {
      for (int i = 0; i < 3 * SMALL.connections(); i++) {
        idle.add(fixture.connect("GET /healthz HTTP/1.1\r\nHost: "));
      }
      assertThat(fixture.post(GatewayFixture.mentions(0, 1)).status()).isEqualTo(200);
      assertThat(isClosed(idle.get(0))).isTrue();
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  @Test
  void aClientWhoseUnreadRepliesFillTheMemoryIsHungUpOn() throws Exception {
    String moreThanASocketHolds = "GET /openapi.json HTTP/1.1\r\nHost: x\r\n\r\n".repeat(1500);
    try (GatewayFixture fixture =
            new GatewayFixture(
                folder, new GatewayLimits(1000, 1000, 100, 20, Duration.ofHours(1)));
        Socket greedy = fixture.connect(moreThanASocketHolds)) {
      GatewayFixture.await(() -> fixture.get("/healthz").status() == 200 && isReset(greedy));
    }
  }

  @Test
  void soIsOneThatReadsNothingForTheIdleTimeout() throws Exception {
    String moreThanASocketHolds = "GET /openapi.json HTTP/1.1\r\nHost: x\r\n\r\n".repeat(1500);
    try (GatewayFixture fixture =
            new GatewayFixture(
                folder, new GatewayLimits(1000, 64 << 20, 100, 20, Duration.ofSeconds(1)));
        Socket deaf = fixture.connect(moreThanASocketHolds)) {
      GatewayFixture.await(() -> isReset(deaf));
    }
  }

  private static boolean isReset(Socket socket) {
    try {
      socket.getOutputStream().write('\n');
      return false;
    } catch (IOException reset) {
      return true;
    }
  }

  private static boolean isClosed(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException reset) {
      return true;
    }
  }

  /** An upload that announces more than the whole lines that it sends. */
  private static Socket stall(GatewayFixture fixture, int bytes) throws IOException {
    return fixture.connect(
        "POST /v1/mentions HTTP/1.1\r\nHost: x\r\nContent-Length: 9000\r\nAuthorization: Bearer "
            + TOKENS.of(TokenRole.WRITE)
            + "\r\n\r\n"
            + GatewayFixture.mention("stalled", "Ada King")
            + "\n".repeat(bytes - 50));
  }

  private static String statusLine(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
  }
}
