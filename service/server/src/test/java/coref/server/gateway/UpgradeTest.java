package coref.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import coref.client.CorefClient;
import coref.client.backup.ExportClient;
import coref.client.backup.RestoreClient;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.InferenceTables;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.server.gateway.http.GatewayLimits;
import coref.store.BlobStore;
import coref.store.Orders;
import coref.store.Storage;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.export.ExportVerifier;
import coref.store.local.LocalStorage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.segment.DamagedSegment;
import coref.store.segment.FileBytes;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every build has to take the folders and exports that earlier ones wrote. The fixtures are in
 * src/test/resources/upgrade, with the script that makes one. If this fails, mend the code and not
 * the fixture: docs/storage-format.md says what may change.
 */
class UpgradeTest {
  private static final Path FIXTURES = Path.of("src/test/resources/upgrade");
  private static final Path FIRST = FIXTURES.resolve("format-1.0.0.zip");

  @TempDir Path folder;
  private GatewayFixture gateway;

  @AfterEach
  void stop() {
    if (gateway != null) {
      gateway.close();
    }
  }

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURES)) {
      return files.filter(file -> file.toString().endsWith(".zip")).sorted().toList();
    }
  }

  static List<Path> fixturesWithUsers() throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path fixture : fixtures()) {
      try (ZipFile zip = new ZipFile(fixture.toFile())) {
        if (zip.getEntry("answers/users.json") != null) {
          found.add(fixture);
        }
      }
    }
    return found;
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void anOldFolderKeepsEveryIdAndGoesOn(Path fixture) throws Exception {
    ExportContents old = unpack(fixture);
    gateway = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    GatewayFixture.await(() -> gateway.get("/v1/mentions/late").status() == 200);
    CorefClient client = gateway.client();

    assertHolds(old, ExportContents.from(client, folder));
    assertThat(client.get("/v1/conflicts").path("conflicts")).isEqualTo(answer("conflicts"));
    assertThat(client.get("/v1/changes?from=0&limit=1000&to=" + old.epoch()).path("changes"))
        .isEqualTo(answer("changes"));
    List<String> erased =
        answer("changes")
            .valueStream()
            .filter(change -> change.path("kind").asText().equals("erased"))
            .map(change -> change.path("entity").asText())
            .toList();
    int merged = 0;
    for (JsonNode change : answer("changes")) {
      merged += change.path("kind").asText().equals("merged") ? 1 : 0;
      assertThat(gateway.get("/v1/entities/" + change.path("entity").asText()).status())
          .isEqualTo(erased.contains(change.path("entity").asText()) ? 404 : 200);
    }
    assertThat(merged).as("retired ids").isPositive();
    Orders kept = Orders.read(gateway.files.access(), Provenance.NEW);
    assertThat(kept.decisions()).as("for a salvage").anyMatch(event -> event.revokes());
    assertThat(kept.erasures().contains("erased"))
        .isEqualTo(gateway.get("/v1/mentions/erased").status() == 410);
    assertGoesOn();
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void anOldExportKeepsEveryIdAndGoesOn(Path fixture) throws Exception {
    ExportContents old = unpack(fixture);
    gateway = new GatewayFixture(folder.resolve("new"), GatewayLimits.DEFAULT);

    JsonNode restored = restore(old);

    assertThat(restored.path("epoch").asLong()).isGreaterThan(old.epoch() + 100_000);
    assertHolds(old, ExportContents.from(gateway.client(), folder));
    assertGoesOn();
  }

  @ParameterizedTest
  @MethodSource("fixturesWithUsers")
  void anOldFolderKeepsItsUsersTokensAndTrail(Path fixture) throws Exception {
    unpack(fixture);
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      assertThat(Orders.read(files.access(), Provenance.NEW).erasures())
          .as("in the trail, as the older version wrote them")
          .containsExactly("erased", "unpurged");
    }
    gateway = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    GatewayFixture.await(() -> gateway.get("/v1/mentions/late").status() == 200);

    JsonNode users = answer("users");
    boolean knowsExport =
        Integer.parseInt(fixture.getFileName().toString().split("[-.]", -1)[1]) >= 10;
    for (JsonNode rights : users.findValues("rights")) {
      if (!knowsExport && rights.path(0).asText().equals("read")) {
        ((ArrayNode) rights).insert(1, "export"); // Reading included it.
      }
    }
    assertHasFields(gateway.client().get("/v1/users"), users);
    assertThat(trail()).containsExactlyElementsOf(answer("audit"));
    assertThat(statusesWith("valid")).containsOnly(200);
    assertThat(statusesWith("ended")).containsOnly(401);
    assertThat(gateway.get("/v1/mentions/erased").status()).isEqualTo(410);
    assertThat(gateway.get("/v1/mentions/unpurged").status()).isEqualTo(410);
    assertThat(gateway.client().get("/v1/status").path("erasures_pending").asInt()).isOne();
  }

  @ParameterizedTest
  @MethodSource("fixturesWithUsers")
  void anOldExportKeepsItsTrailAndItsErasures(Path fixture) throws Exception {
    ExportContents old = unpack(fixture);
    gateway = new GatewayFixture(folder.resolve("new"), GatewayLimits.DEFAULT);

    restore(old);

    assertThat(trail().findValuesAsText("id"))
        .containsSubsequence(answer("audit").findValuesAsText("id"));
    assertThat(statusesWith("valid")).as("users are not restored").containsOnly(401);
    assertThat(statusesWith("ended")).containsOnly(401);
    gateway.client().ingest(GatewayFixture.mention("unpurged", "Ursula").getBytes(UTF_8));
    GatewayFixture.await(() -> gateway.waiting() == 0);
    assertThat(gateway.client().get("/v1/search?name=Ursula").findValuesAsText("name"))
        .doesNotContain("Ursula", "Ursula Unpurged");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWithdrawalsOfRelease040StayInForceUntilALaterCommand(boolean ofExport) throws Exception {
    ExportContents old = unpack(FIXTURES.resolve("format-10.17.37.zip"));
    gateway = new GatewayFixture(folder.resolve(ofExport ? "new" : "data"), GatewayLimits.DEFAULT);
    if (ofExport) {
      restore(old);
    }
    String others =
        GatewayFixture.mention("withdrawn", "Zeb Other")
            + GatewayFixture.mention("outdated", "Zeb");

    gateway.resolve(others);
    assertThat(Stream.of("withdrawn", "outdated", "returned"))
        .map(id -> gateway.get("/v1/mentions/" + id).status())
        .containsExactly(404, 404, 200);

    long ticket = gateway.client().post("/v1/loads", "").path("load").asLong();
    gateway.client().post("/v1/mentions?ticket=" + ticket, others);
    GatewayFixture.await(() -> gateway.waiting() == 0);
    assertThat(gateway.client().get("/v1/mentions/withdrawn").at("/mention/name").asText())
        .isEqualTo("Zeb Other");
    assertThat(gateway.get("/v1/mentions/outdated").status()).isEqualTo(404);
  }

  private JsonNode restore(ExportContents old) throws Exception {
    return new RestoreClient(gateway.client(), line -> {})
        .restore(List.of(old.folder()), ExportContents.verifier(folder), 0);
  }

  private JsonNode trail() throws Exception {
    return gateway.client().get("/v1/audit?limit=1000").path("entries");
  }

  /** The answers to a query with each of the fixture's tokens of that kind. */
  private List<Integer> statusesWith(String kind) throws Exception {
    List<Integer> statuses = new ArrayList<>();
    for (JsonNode token : answer("tokens").path(kind)) {
      statuses.add(GatewayFixture.send(gateway.request("/v1/mentions/a", token.asText())).status());
    }
    return statuses;
  }

  /** A later version may add fields to an answer, at any depth. */
  private static void assertHasFields(JsonNode now, JsonNode old) {
    if (old.isObject()) {
      old.properties()
          .forEach(field -> assertHasFields(now.path(field.getKey()), field.getValue()));
    } else if (old.isArray()) {
      assertThat(now).hasSameSizeAs(old);
      IntStream.range(0, old.size()).forEach(i -> assertHasFields(now.get(i), old.get(i)));
    } else {
      assertThat(now).isEqualTo(old);
    }
  }

  @Test
  void afterAnUpgradeNoSegmentOfTheRecordIsLostWithItsLastByte() throws Exception {
    unpack(FIXTURES.resolve("format-4.4.28.zip"));
    gateway = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    GatewayFixture.await(() -> gateway.get("/v1/mentions/late").status() == 200);

    assertOutlastsTheLossOf(bytes -> 1, gateway.files);
    assertOutlastsTheLossOf(UpgradeTest::listOfTables, gateway.files);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void beforeThatItOutlastsTheLossOfItsFooter(Path fixture) throws Exception {
    unpack(fixture);
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      assertOutlastsTheLossOf(bytes -> 1, files);
      assertOutlastsTheLossOf(bytes -> 4, files);
    }
  }

  /** A known limit, which is expected to fail: nothing else has the dictionaries of its blocks. */
  @Test
  void butNotThatOfItsListOfTables() throws Exception {
    unpack(FIXTURES.resolve("format-4.4.28.zip"));
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      assertThatThrownBy(() -> assertOutlastsTheLossOf(UpgradeTest::listOfTables, files))
          .isInstanceOf(AssertionError.class);
    }
  }

  /** How many bytes it takes, with the footer. */
  private static int listOfTables(byte[] segment) {
    return 8 + new ByteReader(segment).seek(segment.length - 8).fixed32();
  }

  private void assertOutlastsTheLossOf(ToIntFunction<byte[]> lastBytes, Storage files)
      throws IOException {
    for (List<Segment> stack : files.pointer().latest().segments()) {
      for (Segment segment : Segment.recordOf(stack)) {
        byte[] bytes = files.blobs().read(segment.blob());
        int length = bytes.length - lastBytes.applyAsInt(bytes);
        Path cut = Files.write(folder.resolve("cut"), Arrays.copyOf(bytes, length));
        try (DamagedSegment left =
            new DamagedSegment(
                new FileBytes(cut), segment.salt(), segment.firstKey(), segment.lastKey())) {
          assertThat(left.holes(InferenceTables.MENTIONS.id())).isEmpty();
        }
      }
    }
  }

  @Test
  void anErasureThatWaitsInTheOldLogIsKeptForASalvage() throws Exception {
    unpack(FIRST);
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS);
        IngestLog.Appender log = files.log().appender()) {
      log.append(LogEntry.of(List.of(Mention.tombstone("late"))).get(0)).join();
    }
    gateway = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    GatewayFixture.await(() -> gateway.get("/v1/mentions/late").status() == 410);

    assertThat(Orders.read(gateway.files.access(), Provenance.NEW).erasures()).contains("late");
  }

  @Test
  void whileOnlyTheModelIsUpgradedLookUpsAndSearchesGoOn() throws Exception {
    gateway = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    gateway.resolve(GatewayFixture.mentions(0, 50) + GatewayFixture.mention("a", "Quentin Abara"));
    String entity = gateway.client().get("/v1/mentions/a").path("entity").asText();
    gateway.close();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      Manifest last = files.pointer().latest();
      FormatVersions now = FormatVersions.CURRENT;
      FormatVersions older =
          new FormatVersions(
              now.record(),
              now.tables(),
              now.model() - 1,
              now.words(),
              now.generations(),
              now.directory());
      Manifest next =
          new Manifest(
              last.epoch() + 1, 0, last.cut(), last.resolution(), last.segments(), last.report());
      files.pointer().publish(next.with(new Provenance(older, null)));
    }
    gateway = GatewayFixture.withEpochsHeld(folder.resolve("data"));
    GatewayFixture.await(() -> gateway.hasBuiltAnEpoch);

    assertThat(gateway.get("/readyz").status()).isEqualTo(200);
    assertThat(gateway.get("/v1/status").json().path("upgrading").asBoolean()).isTrue();
    for (String path :
        List.of(
            "mentions/a", "entities/" + entity, "search?name=Quentin+Abara", "changes?from=0")) {
      assertThat(gateway.get("/v1/" + path).response().body()).as(path).contains(entity);
    }
    assertThat(gateway.get("/v1/mentions/a/explanation").json().path("detail").asText())
        .contains("Look-ups and searches go on");

    gateway.epochsHeld = false;
    GatewayFixture.await(() -> gateway.get("/v1/mentions/a/explanation").status() == 200);
    assertThat(gateway.client().get("/v1/mentions/a").path("entity").asText()).isEqualTo(entity);
  }

  @Test
  void untilAnUpgradeIsPublishedQueriesWaitAndARestartBeginsItAgain() throws Exception {
    ExportContents old = unpack(FIRST);
    gateway = GatewayFixture.withEpochsHeld(folder.resolve("data"));
    GatewayFixture.await(() -> hasBlobAfter(old.epoch()));

    assertThat(gateway.get("/readyz").status()).isEqualTo(503);
    assertThat(gateway.get("/v1/search?name=Abara").json().path("detail").asText())
        .contains("upgraded");
    assertThat(gateway.get("/v1/mentions/a/explanation").status()).isEqualTo(503);
    assertThat(gateway.get("/v1/status").json().path("upgrading").asBoolean()).isTrue();
    assertThat(gateway.post(GatewayFixture.mention("meanwhile", "Ada King")).status())
        .isEqualTo(200);
    Path backup = folder.resolve("backup");
    new ExportClient(gateway.client(), backup).write("latest", 0, 1);
    ExportContents.verifier(folder).verify(List.of(backup), false);

    gateway.close();
    gateway = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    GatewayFixture.await(() -> gateway.get("/v1/mentions/meanwhile").status() == 200);
    assertThat(gateway.get("/readyz").status()).isEqualTo(200);
    assertHolds(old, ExportContents.from(gateway.client(), folder));
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aClaimedFolderHasTheSameSnapshotInAManifestThatOlderVersionsRefuse(Path fixture)
      throws Exception {
    unpack(fixture);
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      files.claimFormat();

      Path newest = folder.resolve("data/epochs/" + files.newest().epoch() + ".manifest");
      assertThat(newest).hasBinaryContent(files.newest().toBytes());
      assertThat(Manifest.fromBytes(Files.readAllBytes(newest))).isEqualTo(files.newest());
    }
  }

  @Test
  void verifySaysThatItCannotScoreUnderAnOldModelAndStillFindsDamage() throws Exception {
    List<Path> old = List.of(unpack(FIRST).folder());
    ExportVerifier verifier = ExportContents.verifier(folder);

    assertThatThrownBy(() -> verifier.verify(old)).hasMessageContaining("--no-score");
    verifier.verify(old, false);
    Files.write(old.get(0).resolve("model"), new byte[] {1}, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> verifier.verify(old, false)).hasMessageContaining("model");
  }

  private boolean hasBlobAfter(long epoch) throws IOException {
    return gateway.files.blobs().list().stream()
        .mapToLong(BlobStore.ListedBlob::epoch)
        .anyMatch(e -> e > epoch);
  }

  private void assertHolds(ExportContents old, ExportContents now) throws Exception {
    for (ExportFile kind : ExportFile.values()) {
      if (new ExportFolder(old.folder()).header().has(kind)) {
        assertThat(now.lastingLines(kind)).as(kind.label()).containsAll(old.lastingLines(kind));
      }
    }
    assertThat(gateway.client().get("/v1/decisions").path("decisions"))
        .containsExactlyInAnyOrderElementsOf(answer("decisions"));
  }

  private void assertFindsByFilingAndAddress(CorefClient client) throws Exception {
    String line =
        gateway
            .get("/v1/snapshots/latest/mentions")
            .response()
            .body()
            .lines()
            .filter(it -> it.contains("\"doc\":") && it.contains("\"address\":"))
            .findFirst()
            .orElseThrow();
    JsonNode old = new ObjectMapper().readTree(line);
    String entity =
        client
            .get("/v1/mentions/" + CorefClient.encode(old.path("id").asText()))
            .path("entity")
            .asText();
    String filing = "/v1/documents/" + CorefClient.encode(old.path("doc").asText());
    assertThat(client.get(filing).findValuesAsText("entity")).contains(entity);
    String address = CorefClient.encode(old.at("/attrs/address").asText());
    assertThat(client.get("/v1/search?limit=100&attr.address=" + address).findValuesAsText("id"))
        .contains(entity);
  }

  /** Searches find the old entities, and an old decision can be revoked. */
  private void assertGoesOn() throws Exception {
    CorefClient client = gateway.client();
    String entity = client.get("/v1/mentions/a").path("entity").asText();
    assertThat(client.get("/v1/search?name=Quentin+Abara").at("/entities/0/id").asText())
        .isEqualTo(entity);
    assertThat(client.get("/v1/mentions/a/explanation").path("gain").asLong()).isPositive();

    assertFindsByFilingAndAddress(client);

    client.delete("/v1/decisions/" + new Decision(Decision.Kind.SAME, "a", "b").id());
    gateway.resolve(GatewayFixture.mention("new", "Ada Lovelace"));
    assertThat(client.get("/v1/mentions/a").path("entity"))
        .isNotEqualTo(client.get("/v1/mentions/b").path("entity"));
    ExportContents.from(client, folder);
  }

  private JsonNode answer(String name) throws IOException {
    return new ObjectMapper().readTree(folder.resolve("answers/" + name + ".json").toFile());
  }

  private ExportContents unpack(Path fixture) throws IOException {
    return unpack(fixture, folder);
  }

  static ExportContents unpack(Path fixture, Path folder) throws IOException {
    try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (!entry.isDirectory()) {
          Path file = folder.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        }
      }
    }
    return new ExportContents(folder.resolve("export"));
  }
}
