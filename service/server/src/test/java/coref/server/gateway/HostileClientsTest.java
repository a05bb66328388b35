package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static coref.server.gateway.QueryEndpointsTest.problem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No client can take the gateway's memory, connections or thread from the others. */
class HostileClientsTest {
  private static final String HEALTH = "GET /healthz HTTP/1.1\r\n";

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
  void aHeadOfManyHeadersIsRefusedBeforeItEnds() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
    assertThat(statusLine(connect(HEALTH + "a:\r\n".repeat(100) + "\r\n"))).endsWith("200");
    assertThat(statusLine(connect(HEALTH + "a:\r\n".repeat(200)))).endsWith("431");
  }

  /** A proxy could read them as another request (CVE-2026-50020). */
  @Test
  void controlBytesBeforeARequestAreRefused() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
    assertThat(statusLine(connect("\1" + HEALTH + "\r\n"))).endsWith("400");
  }

  @Test
  void requestsThatAreSentAheadAreAllAnsweredInOrder() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
    String refused = "POST /v1/mentions HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc";
    String stored = head("/v1/mentions", TokenRole.WRITE, 1) + "\r\n\n";
    Socket socket =
        connect(
            (HEALTH + "\r\n" + refused + stored).repeat(100)
                + HEALTH
                + "Connection: close\r\n\r\n");
    String replies = new String(socket.getInputStream().readAllBytes(), UTF_8);
    assertThat(Pattern.compile("HTTP/1.1 (...)").matcher(replies).results().map(it -> it.group(1)))
        .containsExactly(("200 401 200 ".repeat(100) + "200").split(" "));
  }

  @Test
  void whenHeadsFillTheMemoryTheOldestLosesItsConnection() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
    String parameters = "&".repeat(8000);
    // Each is charged over a megabyte while it waits for its body.
    Socket first = awaitingBody("/v1/mentions?" + parameters, TokenRole.WRITE);
    for (int i = 0; i < 30; i++) {
      awaitingBody("/v1/mentions?" + parameters, TokenRole.WRITE);
    }
    assertThat(isClosed(first)).isTrue();
  }

  @Test
  void stalledUploadsMakeRoomForOthersAndForAnotherCallersUpload() throws Exception {
    fixture =
        new GatewayFixture(folder, new GatewayLimits(10_000, 15_000, 100, 20, Duration.ofHours(1)));
    Socket feed = awaitingBody("/v1/mentions", TokenRole.WRITE);
    for (int i = 0; i < 40; i++) {
      awaitingBody("/v1/reconcile", TokenRole.READ);
    }
    assertThat(fixture.get("/v1/status").status()).isEqualTo(200);
    feed.getOutputStream().write('\n');
    assertThat(statusLine(feed)).endsWith("200");
  }

  @Test
  void aStrangersHeadsCostNoUserTheirRequest() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
    Socket feed = awaitingBody("/v1/mentions", TokenRole.WRITE);
    String head = "POST /healthz?%s HTTP/1.1\r\nContent-Length: 1\r\n\r\n";
    List<Socket> strangers = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      strangers.add(connect(head.formatted("&".repeat(8000))));
      assertThat(statusLine(strangers.get(i))).endsWith("405");
    }
    feed.getOutputStream().write('\n');
    assertThat(statusLine(feed)).endsWith("200");
    assertThat(strangers.get(0).getInputStream().readAllBytes()).as("it is closed").isNotEmpty();
  }

  @Test
  void oneCallersWaitingQueriesMakeRoomForOthers() throws Exception {
    fixture =
        new GatewayFixture(folder, new GatewayLimits(10_000, 99_000, 100, 20, Duration.ofHours(1)));
    fixture.shardsWaitFor = new CompletableFuture<>();
    Socket feed = awaitingBody("/v1/mentions", TokenRole.WRITE);
    String query = "GET /v1/snapshots/0/mentions HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n";
    for (int i = 0; i < 19; i++) {
      connect(query.formatted(TOKENS.of(TokenRole.READ)));
    }
    GatewayFixture.await(() -> fixture.unansweredReads.get() == 19);
    assertThat(statusLine(connect(HEALTH + "\r\n"))).endsWith("200");
    feed.getOutputStream().write('\n');
    assertThat(statusLine(feed)).endsWith("200");
    fixture.shardsWaitFor.complete(null);
  }

  @Test
  void aReconciliationOfVeryManyValuesIsRefused() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
    String form =
        "queries={\"q\":{\"query\":\"Ada\",\"properties\":[{\"pid\":\"city\",\"v\":[%s1]}]}}";
    var request = fixture.request("/v1/reconcile", TOKENS.of(TokenRole.READ));
    request.POST(BodyPublishers.ofString(form.formatted("1,".repeat(999))));
    assertThat(GatewayFixture.send(request).status()).isEqualTo(200);
    request.POST(BodyPublishers.ofString(form.formatted("1,".repeat(1000))));
    problem(GatewayFixture.send(request), 413);
  }

  @Test
  void aRequestThatTakesLongerThanTheIdleTimeoutIsAnswered() throws Exception {
    fixture =
        new GatewayFixture(
            folder, new GatewayLimits(10_000, 99_000, 100, 20, Duration.ofSeconds(1)));
    fixture.shardsWaitFor =
        new CompletableFuture<Void>().completeOnTimeout(null, 4, TimeUnit.SECONDS);
    String query = "GET /v1/snapshots/0/mentions HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n";
    assertThat(statusLine(connect(query.formatted(TOKENS.of(TokenRole.READ))))).endsWith("200");
  }

  @Test
  void oneCallerLeavesStreamsToTheOthers() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
    fixture.shardsWaitFor = new CompletableFuture<>();
    String stream = "GET /v1/snapshots/0/mentions HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n";
    for (int i = 0; i < 32; i++) {
      connect(stream.formatted(TOKENS.of(TokenRole.READ)));
    }
    GatewayFixture.await(() -> fixture.unansweredReads.get() == 32);
    assertThat(statusLine(connect(stream.formatted(TOKENS.of(TokenRole.READ))))).endsWith("429");
    Socket admin = connect(stream.formatted(TOKENS.of(TokenRole.ADMIN)));
    GatewayFixture.await(() -> fixture.unansweredReads.get() == 33);
    fixture.shardsWaitFor.complete(null);
    assertThat(statusLine(admin)).endsWith("200");
  }

  @Test
  void oneCallersQueriesLeaveMemoryToTheFeeds() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
    int most = 256 << 10;
    for (int i = 0; i < 33; i++) {
      connect(head("/v1/reconcile", TokenRole.READ, most) + "\r\n" + "x".repeat(most - 1));
    }
    GatewayFixture.await(() -> firstAnswered() != null);
    assertThat(statusLine(firstAnswered())).endsWith("429");
    assertThat(fixture.post(GatewayFixture.mentions(0, 1)).status()).isEqualTo(200);
  }

  private Socket firstAnswered() throws IOException {
    for (Socket socket : sockets) {
      if (socket.getInputStream().available() > 0) {
        return socket;
      }
    }
    return null;
  }

  private Socket awaitingBody(String path, TokenRole role) throws IOException {
    Socket socket = connect(head(path, role, 1) + "Expect: 100-continue\r\n\r\n");
    String interim = "HTTP/1.1 100 Continue\r\n\r\n";
    assertThat(socket.getInputStream().readNBytes(interim.length())).asString().isEqualTo(interim);
    return socket;
  }

  private static String head(String path, TokenRole role, int length) {
    return "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n"
        .formatted(path, TOKENS.of(role), length);
  }

  private Socket connect(String sent) throws IOException {
    Socket socket = fixture.connect(sent);
    sockets.add(socket);
    return socket;
  }

  private static String statusLine(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
  }

  private static boolean isClosed(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException reset) {
      return true;
    }
  }
}
