package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import coref.server.gateway.GatewayFixture.TestResponse;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bodies, reads and replies are all charged to one budget, and all of it comes back. */
class RequestMemoryTest {
  @TempDir Path folder;

  private final List<Socket> sockets = new ArrayList<>();
  private GatewayFixture fixture;

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    fixture.close();
  }

  @Test
  void filingsAreChargedForWhatTheyExpandTo() throws Exception {
    start(8);

    assertThat(fixture.post(filings(30)).status()).isEqualTo(413);
    assertThat(fixture.stored()).isZero();
    assertThat(ask("/v1/matches", filings(30)).status()).isEqualTo(413);
    for (int i = 0; i < 5; i++) {
      assertThat(fixture.post(filings(3)).status()).isEqualTo(200);
    }
  }

  @Test
  void aPageIsChargedForItsMentionsAndAWatchlistReadsNone() throws Exception {
    start(8);
    String entity = verboseCompany();

    assertThat(fixture.get("/v1/entities/" + entity).status()).isEqualTo(422);
    for (int i = 0; i < 20; i++) {
      assertThat(fixture.get("/v1/entities/" + entity + "?limit=5").json().get("mentions"))
          .hasSize(5);
    }
    TestResponse changes =
        ask("/v1/changes", "{\"from\":0,\"entities\":[\"%s\"]}".formatted(entity));
    assertThat(changes.json().at("/entities/0/gained")).hasSize(30);
  }

  @Test
  void clientsThatDoNotReadKeepTheMemoryOnlyForAWhile() throws Exception {
    start(40);
    String page = "/v1/entities/" + verboseCompany();
    String request =
        "GET %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(page, TOKENS.of(TokenRole.READ));

    // Each asks for more than the kernel's buffers take.
    GatewayFixture.await(
        () -> {
          Socket socket = fixture.connect(request.repeat(5));
          sockets.add(socket);
          String status = new String(socket.getInputStream().readNBytes(12), UTF_8);
          Thread.sleep(200);
          return status.endsWith("503");
        });

    GatewayFixture.await(() -> fixture.get(page).status() == 200);
  }

  private void start(long budgetMib) throws IOException {
    fixture =
        new GatewayFixture(
            folder,
            new GatewayLimits(
                32 << 20, 64 << 20, 200_000, 4096, Duration.ofHours(1), budgetMib << 20));
  }

  private TestResponse ask(String path, String body) throws Exception {
    return GatewayFixture.send(
        fixture.request(path, TOKENS.of(TokenRole.READ)).POST(BodyPublishers.ofString(body)));
  }

  /** Each has 30 kB, and grows 15 times. */
  private static String filings(int count) {
    String parties =
        String.join(",", Collections.nCopies(15, "{\"type\":\"person\",\"name\":\"Ada Obi\"}"));
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                "{\"doc\":\"f%d\",\"text\":\"%s\",\"mentions\":[%s]}\n"
                    .formatted(i, "x".repeat(30_000), parties))
        .collect(joining());
  }

  /** Stores 30 mentions of 200 kB, and returns their entity. */
  private String verboseCompany() throws Exception {
    String line =
        "{\"id\":\"c%d\",\"type\":\"company\",\"name\":\"Verbose Partners plc\",\"attrs\":{\"identifier\":\"888123\"},\"context\":\"%s\"}\n";
    fixture.resolve(
        GatewayFixture.mentions(0, 300)
            + IntStream.range(0, 30)
                .mapToObj(i -> line.formatted(i, "word ".repeat(40_000)))
                .collect(joining()));
    return fixture.get("/v1/mentions/c0").json().get("entity").asText();
  }
}
