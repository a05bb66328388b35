package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coref.client.ApiConstants;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.IngestClient;
import coref.client.backup.AuditClient;
import coref.client.backup.ExportClient;
import coref.common.BadInputException;
import coref.inference.batch.LocalFile;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.store.export.ExportFolder;
import coref.store.export.ExportReplacement;
import coref.store.export.ExportVerifier;
import coref.store.export.SnapshotClaim;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client against a gateway in trouble. */
class ClientTest {
  @TempDir Path folder;
  private GatewayFixture fixture;

  @BeforeEach
  void start() throws IOException {
    fixture =
        new GatewayFixture(
            folder.resolve("service"), GatewayLimits.DEFAULT.withBacklogPerShard(10));
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  private List<Path> file(String lines) throws IOException {
    return List.of(Files.writeString(Files.createTempFile(folder, "day", ".ndjson"), lines));
  }

  @Test
  void aFeedGoesOnPastADeadGatewayAndThroughOverload() throws Exception {
    List<URI> urls = List.of(URI.create("http://127.0.0.1:1"), fixture.url);
    IngestClient ingestClient =
        new IngestClient(
            new CorefClient(urls, TOKENS.of(TokenRole.WRITE), Duration.ofMinutes(1)), 2);
    fixture.epochsHeld = true;
    ingestClient.send(file(GatewayFixture.mentions(0, 50)));
    FutureTask<JsonNode> rest =
        new FutureTask<>(
            () -> {
              ingestClient.send(file(GatewayFixture.mentions(50, 50)));
              return ingestClient.awaitSettled();
            });
    new Thread(rest).start();
    GatewayFixture.await(
        () -> fixture.get("/metrics").response().body().contains("status=\"429\""));
    fixture.epochsHeld = false;
    assertThat(rest.get(2, MINUTES).path("mentions").asLong()).isEqualTo(100);
  }

  @Test
  void everyUrlHasATryHoweverLongTheOthersTook() throws Exception {
    List<URI> urls =
        List.of(URI.create("http://127.0.0.1:1"), URI.create("http://127.0.0.1:2"), fixture.url);

    assertThat(new CorefClient(urls, TOKENS.of(TokenRole.READ), Duration.ZERO).latest())
        .isNotEmpty();
  }

  @Test
  @Tag("slow")
  void anAnswerThatKeepsComingIsNotTakenForSilence() throws Exception {
    HttpServer slow = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    slow.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          try (OutputStream body = exchange.getResponseBody()) {
            for (char next : "{\"slow\":1234567890123}".toCharArray()) {
              body.write(next);
              body.flush();
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
          }
        });
    slow.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + slow.getAddress().getPort());
      assertThat(new CorefClient(List.of(url), "token", Duration.ZERO).get("/").has("slow"))
          .isTrue();
    } finally {
      slow.stop(0);
    }
  }

  @Test
  @Tag("slow")
  void aStreamThatFindsNoLineIsNotTakenForSilence() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 10));
    fixture.bulkReadDelay = Duration.ofSeconds(24).dividedBy(GatewayFixture.SHARDS);
    Path file = folder.resolve("loaded");

    new CorefClient(List.of(fixture.url), TOKENS.of(TokenRole.ADMIN), Duration.ZERO)
        .download("/v1/snapshots/latest/loaded", file);

    assertThat(file).isEmptyFile();
  }

  @Test
  void blankLinesAreSentOnlyOnRequestAndNeverKept() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    String path = "/v1/snapshots/latest/mentions";
    String plain = fixture.get(path).response().body();
    var asking =
        fixture
            .request(path, TOKENS.of(TokenRole.ADMIN))
            .header(ApiConstants.BLANK_LINES_HEADER, "true");
    Path file = folder.resolve("mentions");
    fixture.client().download(path, file);

    assertThat(plain.lines()).hasSize(2);
    assertThat(GatewayFixture.send(asking).response().body().lines()).contains("");
    assertThat(Files.readString(file)).isEqualTo(plain);
  }

  @Test
  @Tag("slow")
  void aClientThatBeginsWhileAllNodesRestartWaitsForThem() throws Exception {
    CorefClient client =
        new CorefClient(
            List.of(fixture.url, URI.create("http://localhost:" + fixture.url.getPort())),
            TOKENS.of(TokenRole.READ),
            Duration.ofMinutes(1));
    FutureTask<JsonNode> asking = new FutureTask<>(client::latest);

    fixture.restartGateway(
        () -> {
          new Thread(asking).start();
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(13));
        });

    assertThat(asking.get(2, MINUTES).has("epoch")).isTrue();
  }

  @Test
  void readingTheTrailEndsThoughItKeepsGrowing() throws Exception {
    CorefClient admin =
        new CorefClient(List.of(fixture.url), TOKENS.of(TokenRole.ADMIN), Duration.ZERO);
    admin.post("/v1/refit", "");
    int[] read = {0};

    new AuditClient(admin)
        .read(
            Map.of(),
            "0",
            entry -> {
              assertThat(++read[0]).isLessThan(10);
              assertThatCode(() -> admin.post("/v1/refit", "")).doesNotThrowAnyException();
            });

    assertThat(read[0]).isPositive();
  }

  @Test
  void waitingIsNotFooledByASettledSnapshotWithTheRightCount() throws Exception {
    long before = fixture.resolve(GatewayFixture.mention("m", "Ada King"));
    fixture.epochsHeld = true;
    IngestClient ingestClient = new IngestClient(fixture.client(), 1);
    ingestClient.send(
        file(GatewayFixture.mention("m", "Ada Lovelace").replace("}", ",\"revision\":1}")));
    FutureTask<JsonNode> waiting = new FutureTask<>(ingestClient::awaitSettled);
    new Thread(waiting).start();
    GatewayFixture.await(() -> fixture.get("/metrics").response().body().contains("/v1/barrier"));
    fixture.epochsHeld = false;
    assertThat(waiting.get(2, MINUTES).path("epoch").asLong()).isGreaterThan(before);
    assertThat(fixture.get("/v1/mentions/m").json().at("/mention/name").asText())
        .isEqualTo("Ada Lovelace");
    assertThat(fixture.stored()).as("no epoch had to be prompted").isEqualTo(2);
  }

  @Test
  void waitingEndsThoughTheGatewayHasRestartedAndNothingElseComes() throws Exception {
    IngestClient ingestClient = new IngestClient(fixture.client(), 1);
    ingestClient.send(file(GatewayFixture.mentions(0, 5)));
    GatewayFixture.await(() -> fixture.waiting() == 0);
    fixture.restartGateway();
    assertThat(ingestClient.awaitSettled().path("mentions").asLong()).isEqualTo(5);
  }

  @Test
  void whileEpochsFailTheStatusTheMetricsAndAWaitingFeedSayWhy() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 5));
    fixture.epochsBroken = true;
    IngestClient ingestClient = new IngestClient(fixture.client(), 1);
    ingestClient.send(file(GatewayFixture.mentions(5, 5)));
    assertThatThrownBy(
            () ->
                ingestClient.awaitSettled(new EpochFailureMonitor(fixture.client(), Duration.ZERO)))
        .hasMessageContainingAll("is failing", "the disk is on fire");
    assertThat(fixture.get("/v1/status").json().at("/epochs/error").asText()).contains("on fire");
    assertThat(fixture.get("/metrics").response().body())
        .contains("coref_epoch_failures{cause=\"IOException\"}", "coref_settled 0");

    fixture.epochsBroken = false;
    assertThat(ingestClient.awaitSettled().path("mentions").asLong()).isEqualTo(10);
    assertThat(fixture.get("/v1/status").json().at("/epochs/failing").asBoolean()).isFalse();
    assertThat(fixture.get("/metrics").response().body())
        .contains("coref_epoch_failures{cause=\"\"} 0", "coref_settled 1");
  }

  @Test
  void theStatusAndTheMetricsSayWhenNothingMoves() throws Exception {
    for (boolean stalled : List.of(true, false)) {
      fixture.stalled = stalled;
      assertThat(fixture.get("/v1/status").json().at("/epochs/stalled").asBoolean())
          .isEqualTo(stalled);
      assertThat(fixture.get("/metrics").response().body())
          .contains("coref_epoch_stalled " + (stalled ? 1 : 0));
    }
  }

  @Test
  void aBadLineIsNamedByFileAndLine() throws Exception {
    List<Path> files = file("\n\n" + GatewayFixture.mentions(0, 30_000) + "\n{\"id\":\"x\"}\n");
    String where = files.get(0) + ":30004: \"type\" is missing";
    assertThatThrownBy(
            () ->
                new IngestClient(fixture.client(), 1)
                    .check(LocalFile.list(files.get(0)), IngestClient.LineFormat.NDJSON))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(where);
    List<Path> small = file("\n\n" + GatewayFixture.mentions(0, 3) + "\n{\"id\":\"x\"}\n");
    assertThatThrownBy(() -> new IngestClient(fixture.client(), 1).send(small))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(small.get(0) + ":7: \"type\" is missing");
  }

  @Test
  void anExportIsFetchedAgainIfAStreamBreaksAndLeavesNothingIfItFails() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 100));
    Path out = folder.resolve("export");
    CorefClient impatient =
        new CorefClient(List.of(fixture.url), TOKENS.of(TokenRole.READ), Duration.ZERO);
    fixture.readsUntilFailure.set(2 * GatewayFixture.SHARDS - 1);
    assertThatIOException()
        .isThrownBy(() -> new ExportClient(impatient, out).write("latest", 0, 1));
    assertThat(out).isEmptyDirectory();

    fixture.readsUntilFailure.set(2 * GatewayFixture.SHARDS - 1);
    new ExportClient(fixture.client(), out).write("latest", 0, 1);
    assertThat(Files.readAllLines(out.resolve("mentions-00000.ndjson"))).hasSize(100);
    assertThat(Files.readAllLines(out.resolve("assignments-00000.tsv"))).hasSize(100);
  }

  @Test
  void anEmptyServiceDoesNotReplaceTheBackup() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 20));
    Path out = folder.resolve("export");
    new ExportClient(fixture.client(), out).write("latest", 0, 1);

    try (GatewayFixture empty =
        new GatewayFixture(folder.resolve("empty"), GatewayLimits.DEFAULT)) {
      assertThatThrownBy(() -> new ExportClient(empty.client(), out).write("latest", 0, 1))
          .hasMessageContaining("with 20 mentions");
      assertThatThrownBy(() -> new ExportClient(empty.client(), out).write("0", 0, 2))
          .hasMessageContaining("with 20 mentions");
    }
    assertThat(Files.readAllLines(out.resolve("mentions-00000.ndjson"))).hasSize(20);
  }

  @Test
  void anExportFailsIfItsRightEndsWithinTheReplacedRevisions() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 20));
    AtomicBoolean first = new AtomicBoolean(true);
    HttpServer relay = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    relay.createContext(
        "/",
        exchange -> {
          String target = exchange.getRequestURI().toString();
          if (target.contains("/superseded") && first.getAndSet(false)) {
            exchange.sendResponseHeaders(200, 1000);
            exchange.getResponseBody().write("{\"id\":".getBytes(UTF_8));
            exchange.getResponseBody().flush();
          } else {
            forward(exchange, TokenRole.READ);
          }
          exchange.close();
        });
    assertThatThrownBy(() -> exportThrough(relay)).hasMessageContaining("403");
  }

  @Test
  void soItDoesIfTheRightEndsBetweenTwoFiles() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 20));
    AtomicBoolean first = new AtomicBoolean(true);
    HttpServer relay = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    relay.createContext(
        "/",
        exchange -> {
          String target = exchange.getRequestURI().toString();
          if (target.startsWith("/v1/snapshots/latest?")) {
            long epoch = fixture.files.pointer().latest().epoch();
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(
                    "{\"epoch\":%d,\"mentions\":300000,\"export_format\":%d}"
                        .formatted(epoch, ExportFolder.FORMAT)
                        .getBytes(UTF_8));
          } else {
            boolean isAdmin = target.contains("/superseded") && first.getAndSet(false);
            forward(exchange, isAdmin ? TokenRole.ADMIN : TokenRole.READ);
          }
          exchange.close();
        });
    assertThatThrownBy(() -> exportThrough(relay)).hasMessageContaining("admin");
  }

  @Test
  void anOlderCommandIsRefusedAStreamThatItsExportNeeds() {
    for (String format : List.of("", "&export_format=" + (ExportFolder.FORMAT - 1))) {
      String path = "/v1/snapshots/0/bindings?part=0&parts=1" + format;
      assertThatThrownBy(() -> fixture.client().download(path, folder.resolve("bindings")))
          .hasMessageContaining("This command is older than the service");
    }
  }

  @Test
  void anExportOfAnOlderServiceSaysWhichCommandToUse() throws Exception {
    HttpServer older = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    older.createContext(
        "/v1/snapshots/latest",
        exchange -> {
          exchange.getResponseHeaders().set("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("{\"epoch\":1}".getBytes(UTF_8));
          exchange.close();
        });
    assertThatThrownBy(() -> exportThrough(older)).hasMessageContaining("service's version");
  }

  private void forward(HttpExchange exchange, TokenRole role) throws IOException {
    HttpURLConnection real =
        (HttpURLConnection) fixture.url.resolve(exchange.getRequestURI()).toURL().openConnection();
    real.setRequestProperty("Authorization", "Bearer " + GatewayFixture.TOKENS.of(role));
    int status = real.getResponseCode();
    for (String header : List.of("Content-Type", "Coref-Epoch")) {
      exchange.getResponseHeaders().set(header, Strings.nullToEmpty(real.getHeaderField(header)));
    }
    exchange.sendResponseHeaders(status, 0);
    (status == 200 ? real.getInputStream() : real.getErrorStream())
        .transferTo(exchange.getResponseBody());
  }

  private void exportThrough(HttpServer relay) throws Exception {
    relay.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + relay.getAddress().getPort());
      CorefClient client = new CorefClient(List.of(url), "any", Duration.ofMinutes(1));
      new ExportClient(client, folder.resolve("cut")).write("latest", 0, 1);
    } finally {
      relay.stop(0);
    }
  }

  @Test
  void anExportReplacesAnEarlierOneAndNothingElse() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 20));
    Path out = folder.resolve("export");
    new ExportClient(fixture.client(), out).write("latest", 1, 2);
    new ExportClient(fixture.client(), out).write("latest", 0, 1);
    assertThat(out.toFile().list())
        .containsExactlyInAnyOrder(
            "snapshot.json",
            "model",
            "restrictions.json",
            "mentions-00000.ndjson",
            "assignments-00000.tsv",
            "decisions-00000.ndjson",
            "redirects-00000.tsv",
            "bindings-00000.tsv",
            "former_ids-00000.tsv",
            "id_histories-00000.tsv",
            "withdrawals-00000.ndjson",
            "loaded-00000.ndjson",
            "conflicts-00000.ndjson",
            "superseded-00000.ndjson",
            "erasures-00000.ndjson",
            "quarantine-00000.ndjson");

    Path precious = Files.writeString(out.resolve("mentions.ndjson"), "the user's own");
    assertThatThrownBy(() -> new ExportClient(fixture.client(), out).write("latest", 0, 1))
        .isInstanceOf(BadInputException.class);
    assertThat(precious).exists();
  }

  @Test
  void anExportLeavesAFolderAloneThatOnlyLooksLikeOne() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 20));
    Path out = Files.createDirectory(folder.resolve("own"));
    Path feed = Files.writeString(out.resolve("mentions-00001.ndjson"), "the user's own");
    assertThatThrownBy(() -> new ExportClient(fixture.client(), out).write("latest", 0, 1))
        .isInstanceOf(BadInputException.class);
    assertThat(out.toFile().list()).containsExactly(feed.getFileName().toString());
  }

  @Test
  void aSecondExportIntoAFolderIsRefusedAndChangesNothing() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 20));
    Path out = folder.resolve("export");
    ExportClient exporter = new ExportClient(fixture.client(), out);
    exporter.write("latest", 0, 1);
    try (ExportReplacement first = ExportReplacement.begin(out)) {
      assertThatIOException()
          .isThrownBy(() -> exporter.write("latest", 0, 1))
          .withMessageContaining("Another export");
      assertThat(first.staging()).exists();
    }
    assertThat(verify(out).mentions()).isEqualTo(20);
  }

  @Test
  void anExportThatWasStoppedWhileItReplacedAnotherIsWhole() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 20));
    Path out = folder.resolve("export");
    new ExportClient(fixture.client(), out).write("latest", 0, 1);
    fixture.resolve(GatewayFixture.mentions(20, 5));
    new ExportClient(fixture.client(), folder.resolve("next")).write("latest", 0, 1);
    Files.move(folder.resolve("next"), out.resolve(".whole"));
    Files.delete(out.resolve("snapshot.json"));
    Files.delete(out.resolve("model"));
    assertThat(verify(out).mentions()).isEqualTo(25);

    ExportReplacement.begin(out).close();
    assertThat(out.resolve(".whole")).doesNotExist();
    assertThat(verify(out).mentions()).isEqualTo(25);
  }

  @Test
  void verifyNoticesAChangedTrailOrEpoch() throws Exception {
    long epoch = fixture.resolve(GatewayFixture.mentions(0, 20));
    Path out = folder.resolve("export");
    new ExportClient(fixture.client(), out).write("" + epoch, 0, 1);
    Path trail = Files.writeString(out.resolve("audit.ndjson"), "{}\n");
    assertThatThrownBy(() -> verify(out)).hasMessageContaining("audit.ndjson");
    Files.delete(trail);

    Path header = out.resolve("snapshot.json");
    Files.writeString(header, Files.readString(header).replace("\"epoch\" : ", "\"epoch\" : 9"));
    assertThatThrownBy(() -> verify(out)).hasMessageContaining("snapshot.json was changed");
  }

  private SnapshotClaim verify(Path export) throws IOException {
    return new ExportVerifier(folder, 1, 1 << 20).verify(List.of(export));
  }
}
