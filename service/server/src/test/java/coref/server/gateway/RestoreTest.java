package coref.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.CorefClient;
import coref.client.backup.AuditClient;
import coref.client.backup.ExportClient;
import coref.client.backup.RestoreClient;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.model.mentions.Mention;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.export.ExportVerifier;
import coref.store.export.InvalidExportException;
import coref.store.local.LocalStorage;
import coref.store.log.LogEntry;
import coref.store.restore.EpochGap;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.RestoredAccess;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores the export of a service of three shards into one of five. */
@Timeout(180)
@Tag("slow")
class RestoreTest {
  private static final Set<ExportFile> FILLED =
      EnumSet.complementOf(EnumSet.of(ExportFile.QUARANTINE));

  @TempDir static Path source;
  private static ExportContents whole;
  private static List<Path> slices;
  private static JsonNode snapshot;

  @TempDir Path folder;
  private GatewayFixture fixture;
  private ExportVerifier verifier;

  @BeforeAll
  static void export() throws Exception {
    try (GatewayFixture old = new GatewayFixture(source.resolve("data"), GatewayLimits.DEFAULT)) {
      String revised = GatewayFixture.mention("m1", "Ada King").replace("}", ",\"revision\":2}");
      long first =
          old.resolve(
              GatewayFixture.mentions(0, 200)
                  + GatewayFixture.mention("\uFEFFodd", "Zed Odd")
                  + GatewayFixture.mention("m0", "Rival Body")
                  + GatewayFixture.mention("m1", "Rival Too")
                  + GatewayFixture.mention("erased", "Rival Body")
                  + revised);
      for (int i = 10; i < 30; i += 2) {
        decide(old, "same", "m" + i, "m" + (i + 1));
      }
      decide(old, "different", "m10", "m11");
      EntityDecisionEndpointsTest.decide(
          old.client(), EntityDecisionEndpointsTest.same(old.client(), first, "m150", "m151"));
      old.client().delete("/v1/decisions/" + decide(old, "different", "m40", "m41"));
      old.client().erase("erased");
      old.client().ingest(GatewayFixture.mention("withdrawn", "Una Gone").getBytes(UTF_8));
      old.client().post("/v1/withdrawals", "{\"id\":\"withdrawn\"}");
      long load = old.client().post("/v1/loads", "").path("load").asLong();
      old.client().post("/v1/mentions?load=" + load, GatewayFixture.mentions(100, 20));
      old.resolve(GatewayFixture.mention("last", "Grace Hopper"));
      snapshot = old.client().latest();
      whole = ExportContents.from(old.client(), source);
      slices = List.of(source.resolve("slice0"), source.resolve("slice1"));
      for (int part = 0; part < slices.size(); part++) {
        new ExportClient(old.client(), slices.get(part)).write("latest", part, slices.size());
      }
      Path byAnalyst = source.resolve("analyst");
      CorefClient analyst =
          new CorefClient(
              List.of(old.url), GatewayFixture.TOKENS.of(TokenRole.READ), Duration.ZERO);
      new ExportClient(analyst, byAnalyst).write("latest", 0, 1);
      for (int part = 0; part < slices.size(); part++) {
        new ExportClient(analyst, byReader(part)).write("latest", part, slices.size());
      }
      assertThat(byAnalyst.resolve("audit.ndjson")).doesNotExist();
      assertThat(new ExportFolder(byAnalyst).files(ExportFile.SUPERSEDED)).isEmpty();
    }
  }

  private static String decide(GatewayFixture fixture, String kind, String one, String other)
      throws Exception {
    String body = "{\"kind\":\"%s\",\"mentions\":[\"%s\",\"%s\"],\"author\":\"Ana\"}";
    return fixture
        .client()
        .post("/v1/decisions", body.formatted(kind, one, other))
        .path("id")
        .asText();
  }

  @BeforeEach
  void start() throws IOException {
    LocalStorage.open(folder.resolve("data"), 5).close();
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    verifier = ExportContents.verifier(folder);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  private RestoreClient client() {
    return new RestoreClient(fixture.client(), line -> {});
  }

  private void assertRestored() throws Exception {
    ExportContents restored = ExportContents.from(fixture.client(), folder);
    for (ExportFile kind : FILLED) {
      assertThat(restored.lines(kind)).as(kind.label()).isNotEmpty().isEqualTo(whole.lines(kind));
    }
  }

  @Test
  void whatWasErasedRevokedOrTunedBeforeAnExportHoldsAlthoughItsSnapshotLacksIt() throws Exception {
    Path export = folder.resolve("export");
    String revoked;
    try (GatewayFixture old = new GatewayFixture(folder.resolve("old"), GatewayLimits.DEFAULT)) {
      old.resolve(GatewayFixture.mentions(0, 20));
      revoked = "/v1/decisions/" + decide(old, "same", "m1", "m2");
      old.resolve(GatewayFixture.mentions(20, 1));
      old.epochsHeld = true;
      old.client().erase("m3");
      old.client().delete(revoked);
      old.client().post("/v1/tuning", "{\"strictness\":3}");
      new ExportClient(old.client(), export).write("latest", 0, 1);
    }

    client().restore(List.of(export), verifier, 0);

    assertThat(fixture.get("/v1/mentions/m3").status()).isEqualTo(410);
    assertThat(fixture.client().get(revoked).path("status").asText()).isEqualTo("revoked");
    assertThat(fixture.client().get("/v1/tuning").at("/wanted/strictness").asInt()).isEqualTo(3);
    JsonNode ticket = fixture.client().post("/v1/tickets/decisions", "").get("ticket");
    fixture
        .client()
        .post("/v1/decisions?ticket=" + ticket, "{\"kind\":\"same\",\"mentions\":[\"m1\",\"m2\"]}");
    fixture.resolve(GatewayFixture.mentions(21, 1));
    assertThat(fixture.client().get(revoked).path("status").asText()).isEqualTo("held");
  }

  @Test
  void anExportWithTooManyChunksForOneRequestIsSubmittedInSeveral() throws Exception {
    new RestoreClient(fixture.client(), line -> {}, 5_000)
        .restore(List.of(whole.folder()), verifier, 0);

    assertThat(fixture.client().get("/v1/restore").path("export").asText()).endsWith("slices");
    assertRestored();
  }

  @Test
  void soIsEachSliceOfOneAndAllMachinesDivideAlike() throws Exception {
    RestoreClient client = new RestoreClient(fixture.client(), line -> {}, 5_000);
    assertThat(client.restoreSome(slices.subList(1, 2), verifier, 0)).isEmpty();
    assertThat(client.restoreSome(slices.subList(0, 1), verifier, 0)).isPresent();

    assertThat(fixture.client().get("/v1/restore").path("export").asText())
        .endsWith(" slices")
        .doesNotEndWith(" 2 slices");
    assertRestored();
  }

  @Test
  void whatCountedTowardsTheNextRefitGoesOnCounting() throws Exception {
    Path export = folder.resolve("growing");
    ModelRef before;
    try (GatewayFixture old = new GatewayFixture(folder.resolve("old"), GatewayLimits.DEFAULT)) {
      old.resolve(GatewayFixture.mentions(0, 600));
      old.resolve(GatewayFixture.mentions(600, 100).replace("}\n", ",\"context\":\"new\"}\n"));
      new ExportClient(old.client(), export).write("latest", 0, 1);
      before = old.files.pointer().latest().resolution().model();
    }
    assertThat(before.arrived()).isNotEmpty();
    assertThat(before.corpusSize()).isEqualTo(600);

    client().restore(List.of(export), verifier, 0);

    ResolutionState after = fixture.files.pointer().latest().resolution();
    assertThat(after.settled()).isTrue();
    assertThat(after.model().arrived()).isEqualTo(before.arrived());
    assertThat(after.model().corpusSize()).isEqualTo(600);
  }

  @Test
  void theAuditTrailComesBackOnceAndSaysThatItWasImported() throws Exception {
    List<String> exported = Files.readAllLines(whole.folder().resolve("audit.ndjson"));
    assertThat(client().restoreSome(slices.subList(0, 1), verifier, 0)).isEmpty();
    client().restore(slices, verifier, 0);

    List<String> restored = new ArrayList<>();
    List<String> own = new ArrayList<>();
    for (JsonNode entry : fixture.client().get("/v1/audit").path("entries")) {
      if (!entry.has("imported")) {
        own.add(entry.path("action").asText());
        continue;
      }
      assertThat(((ObjectNode) entry).remove("imported").path("token").asText()).isEqualTo("admin");
      restored.add(entry.toString());
    }
    assertThat(restored).hasSize(16).isEqualTo(exported);
    assertThat(own).containsExactly("restore", "abort_restore", "restore", "restore");
  }

  @Test
  void anAbortDropsTheTrailAndTheRestrictionsAlsoIfTheyArriveLate() throws Exception {
    assertThat(client().keepingSharedTokens(false).restoreSome(slices.subList(0, 1), verifier, 0))
        .isEmpty();
    RestoreSubmission sent = new RestoreStaging(fixture.files.blobs()).state().slices().get(0);
    client().abort();
    Path trail = whole.folder().resolve("audit.ndjson");
    fixture.client().post("/v1/restore/audit", Files.readString(trail));
    fixture.client().post("/v1/restore", new ObjectMapper().writeValueAsString(sent));

    assertThat(actions()).containsExactly("restore", "abort_restore", "restore");
    assertThat(fixture.get("/v1/me").status()).isEqualTo(200);

    client().restoreSome(slices, verifier, 0);
    assertThat(actions()).hasSize(5 + Files.readAllLines(trail).size());
    assertThat(fixture.get("/v1/me").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatADistributorStoredJustBeforeItDiedCountsOnlyIfTheNextPublishes(boolean aborted)
      throws Exception {
    buildWithoutPublishing(client().keepingSharedTokens(false));
    RestoreStaging staging = new RestoreStaging(fixture.files.blobs());
    String export = staging.state().slices().get(0).export();
    new RestoredAccess(fixture.files)
        .store(
            staging.claim(export, 1_000_000).orElseThrow(),
            new Provenance.RestoreInfo(export, 0, 1_000_000, 0, 0));
    String admin = GatewayFixture.TOKENS.of(TokenRole.ADMIN);

    assertThat(GatewayFixture.send(fixture.request("/v1/audit", admin).GET()).status())
        .as("a cursor must not pass what may yet be shown")
        .isEqualTo(503);
    fixture.client().delete("/v1/tokens/write");
    if (aborted) {
      assertThat(staging.clear()).isFalse();
    }
    fixture.close();
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    GatewayFixture.await(
        () ->
            aborted
                ? new RestoreStaging(fixture.files.blobs()).claims().isEmpty()
                : fixture.client().latest().path("epoch").asLong() > 0);

    assertThat(actions())
        .startsWith("restore", "restore", aborted ? "revoke_token" : "decide")
        .hasSize(aborted ? 3 : 3 + 16 + 2)
        .filteredOn("revoke_token"::equals)
        .hasSize(aborted ? 1 : 3);
    assertThat(fixture.get("/v1/me").status()).isEqualTo(aborted ? 200 : 401);
    assertThat(fixture.post(GatewayFixture.mentions(0, 1)).status()).isEqualTo(401);
  }

  @Test
  void aSliceThatIsSentTwiceHasTheRestrictionsOfBoth() throws Exception {
    client().keepingSharedTokens(false).restoreSome(slices.subList(0, 1), verifier, 0);
    client().restoreSome(slices, verifier, 0);

    assertThat(fixture.get("/v1/me").status()).isEqualTo(401);
    assertThat(actions()).hasSize(3 + 16 + 2);
  }

  @Test
  void noCursorPassesWhatTheNextAttemptMayTakeOver() throws Exception {
    buildWithoutPublishing(client());
    RestoreStaging staging = new RestoreStaging(fixture.files.blobs());
    new RestoredAccess(fixture.files)
        .store(staging.state().slices(), new Provenance.RestoreInfo("", 0, 1000, 0, 0));
    String admin = GatewayFixture.TOKENS.of(TokenRole.ADMIN);

    assertThat(staging.claims()).isEmpty();
    assertThat(GatewayFixture.send(fixture.request("/v1/audit", admin).GET()).status())
        .isEqualTo(503);
    client().abort();
    assertThat(actions()).containsExactly("restore", "restore", "abort_restore");
  }

  private Path sliceZeroWithoutItsTrail() throws IOException {
    return sliceWithout(0, "audit.ndjson");
  }

  private Path sliceWithout(int part, String name) throws IOException {
    Path copy = folder.resolve("lacking");
    try (Stream<Path> files = Files.walk(slices.get(part))) {
      for (Path file : files.filter(it -> !it.endsWith(name)).toList()) {
        Files.copy(file, copy.resolve(slices.get(part).relativize(file)));
      }
    }
    new ExportFolder(copy).complete(snapshot.toString().getBytes(UTF_8), part, 2);
    return copy;
  }

  @Test
  void theLastSliceDoesNotKeepACorrectedFirstOneOut() throws Exception {
    client().restoreSome(List.of(sliceZeroWithoutItsTrail()), verifier, 0);
    client().restoreSome(List.of(slices.get(1), slices.get(0)), verifier, 0);

    assertThat(actions()).hasSize(3 + 16);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReadersSliceDoesNotDisplaceAnAdministrators(boolean readersFirst) throws Exception {
    int part = sliceWithReplacedRevisions();
    Path first = readersFirst ? byReader(part) : slices.get(part);
    Path again = readersFirst ? slices.get(part) : byReader(part);
    client().restoreSome(List.of(first), verifier, 0);
    client().restoreSome(List.of(slices.get(1 - part), again), verifier, 0);

    assertRestored();
  }

  @Test
  void aSliceThatIsSentAgainKeepsTheHigherEpochToGoOnFrom() throws Exception {
    client().restoreSome(List.of(slices.get(0)), verifier, 900_000);
    client().restoreSome(List.of(slices.get(0)), verifier, 0);
    client().restoreSome(List.of(slices.get(1)), verifier, 0);

    assertThat(fixture.client().latest().path("epoch").asLong()).isGreaterThan(900_000);
  }

  @Test
  void aCommandThatJoinsARestoreWithoutItsReplacedRevisionsFails() throws Exception {
    int part = sliceWithReplacedRevisions();
    Path lacking = sliceWithout(part, ExportFile.SUPERSEDED.fileName(part));
    buildWithoutPublishing(client(), List.of(slices.get(1 - part), lacking));

    assertThatThrownBy(() -> joining().restore(slices, verifier, 0))
        .hasMessageContaining("replaced revisions");
  }

  private static int sliceWithReplacedRevisions() throws IOException {
    return Files.size(slices.get(0).resolve(ExportFile.SUPERSEDED.fileName(0))) > 0 ? 0 : 1;
  }

  private static Path byReader(int part) {
    return source.resolve("reader" + part);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "0,4"})
  void aSliceReplacesNeitherAWholeExportNorItsNeighbour(int part, int parts) throws Exception {
    ExportClient export = new ExportClient(fixture.client(), folder.resolve("backup"));
    export.write("0", part, parts);
    export.write("0", part, parts);

    assertThatThrownBy(() -> export.write("0", 0, 2)).hasMessageContaining("Nothing was changed");
    assertThat(new ExportFolder(folder.resolve("backup")).header().part()).isEqualTo(part);
    export.write("0", 0, 1);
  }

  @Test
  void norOneOfAnEarlierEpoch() throws Exception {
    ExportClient export = new ExportClient(fixture.client(), folder.resolve("backup"));
    export.write("0", 0, 2);
    long epoch = fixture.resolve(GatewayFixture.mentions(0, 2));

    assertThatThrownBy(() -> export.write("" + epoch, 0, 2)).hasMessageContaining("of epoch 0");
  }

  @Test
  void aReadersExportDoesNotReplaceAnAdministrators() throws Exception {
    Path out = folder.resolve("backup");
    CorefClient reader =
        new CorefClient(
            List.of(fixture.url), GatewayFixture.TOKENS.of(TokenRole.READ), Duration.ZERO);
    new ExportClient(reader, out).write("0", 0, 1);
    new ExportClient(reader, out).write("0", 0, 1);
    new ExportClient(fixture.client(), out).write("0", 0, 1);

    assertThatThrownBy(() -> new ExportClient(reader, out).write("0", 0, 1))
        .hasMessageContaining("Nothing was changed");
    assertThat(new ExportFolder(out).files(ExportFile.SUPERSEDED)).isNotEmpty();
  }

  @Test
  void anExportWithoutTheTrailReplacesOnlyAnotherSuch() throws Exception {
    Path out = folder.resolve("backup");
    fixture.client().put("/v1/users/ana", Map.of("rights", List.of("read")));
    ExportClient withoutTrail = new ExportClient(fixture.client(), out, false);
    withoutTrail.write("0", 0, 1);
    withoutTrail.write("0", 0, 1);
    new ExportClient(fixture.client(), out).write("0", 0, 1);

    assertThatThrownBy(() -> withoutTrail.write("0", 0, 1))
        .hasMessageContaining("Nothing was changed");
    assertThat(out.resolve(ExportFolder.AUDIT_TRAIL)).isNotEmptyFile();
  }

  @Test
  void aTrailThatHasLostEntriesDoesNotReplaceOneThatHasThem() throws Exception {
    fixture.client().put("/v1/users/ana", Map.of("rights", List.of("read")));
    ExportClient nightly = new ExportClient(fixture.client(), folder.resolve("backup"));
    nightly.write("0", 0, 1);
    fixture.files.access().appendAudit(AccessStore.AuditRecord.inPlaceOfLost(0).bytes());

    assertThatThrownBy(() -> nightly.write("0", 0, 1)).hasMessageContaining("Nothing was changed");
    ExportClient renamed = new ExportClient(fixture.client(), folder.resolve("renamed"));
    renamed.write("0", 0, 1);
    renamed.write("0", 0, 1);
  }

  @Test
  void aSliceIsSentAgainWithoutTheRightToRead() throws Exception {
    fixture.client().put("/v1/users/ana", Map.of("rights", List.of("admin")));
    String token = fixture.client().post("/v1/tokens", "{\"user\":\"ana\"}").path("token").asText();
    RestoreClient ana =
        new RestoreClient(new CorefClient(List.of(fixture.url), token, Duration.ZERO), line -> {});
    ana.restoreSome(List.of(slices.get(sliceWithReplacedRevisions())), verifier, 0);
    ana.restoreSome(slices, verifier, 0);

    assertRestored();
  }

  /** It lets the restore that is under way be published once it waits for that. */
  private RestoreClient joining() {
    return new RestoreClient(fixture.client(), line -> fixture.epochsHeld = false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCommandThatJoinsARestoreRevokesTheSharedTokensToo(boolean some) throws Exception {
    buildWithoutPublishing(client().keepingSharedTokens(true));
    if (some) {
      joining().keepingSharedTokens(false).restoreSome(slices, verifier, 0);
    } else {
      joining().keepingSharedTokens(false).restore(slices, verifier, 0);
    }

    assertThat(fixture.get("/v1/me").status()).isEqualTo(401);
    assertThat(fixture.post(GatewayFixture.mentions(0, 1)).status()).isEqualTo(401);
  }

  @Test
  void aCommandThatJoinsARestoreWithoutItsTrailFails() throws Exception {
    buildWithoutPublishing(client(), List.of(sliceZeroWithoutItsTrail(), slices.get(1)));

    assertThatThrownBy(() -> joining().restore(slices, verifier, 0))
        .hasMessageContaining("audit trail");
  }

  @Test
  void aSharedTokenThatWasAdmittedJustBeforeTheRestoreReadsNothingOfIt() throws Exception {
    buildWithoutPublishing(client().keepingSharedTokens(false));
    fixture.afterReadingUsers =
        () -> {
          fixture.epochsHeld = false;
          assertThatCode(
                  () -> GatewayFixture.await(() -> !fixture.files.pointer().latest().isEmpty()))
              .doesNotThrowAnyException();
        };

    assertThat(fixture.get("/v1/mentions/last").status()).isEqualTo(401);
  }

  @Test
  void aLongTrailComesBackInOrderAndLoggingCanBeTurnedOffAfterwards() throws Exception {
    Path export = copyOfWhole();
    String entry =
        "{\"id\":\"%d\",\"time\":\"t\",\"user\":\"Zoë\",\"token\":\"t\",\"action\":\"a%1$d\",\"details\":{}}";
    List<Integer> numbers = IntStream.range(0, 15_000).boxed().toList();
    Files.write(export.resolve("audit.ndjson"), numbers.stream().map(entry::formatted).toList());
    Files.writeString(
        export.resolve("restrictions.json"),
        "{\"revoked_shared_tokens\":[],\"log_searches\":true}");
    new ExportFolder(export).complete(snapshot.toString().getBytes(UTF_8), 0, 1);

    client().restore(List.of(export), verifier, 0);

    assertThat(actions().subList(1, 15_001)).isEqualTo(numbers.stream().map(n -> "a" + n).toList());
    assertThat(fixture.client().get("/v1/restrictions").path("log_searches").asBoolean()).isTrue();
    fixture.client().putInOrder("/v1/audit/settings", Map.of("log_searches", false));
    assertThat(fixture.client().get("/v1/restrictions").path("log_searches").asBoolean()).isFalse();
  }

  private void buildWithoutPublishing(RestoreClient client) throws Exception {
    buildWithoutPublishing(client, slices);
  }

  private void buildWithoutPublishing(RestoreClient client, List<Path> export) throws Exception {
    fixture.epochsHeld = true;
    FutureTask<JsonNode> waiting = new FutureTask<>(() -> client.restore(export, verifier, 0));
    new Thread(waiting).start();
    GatewayFixture.await(() -> fixture.hasBuiltAnEpoch);
    waiting.cancel(true);
  }

  private List<String> actions() throws Exception {
    List<String> actions = new ArrayList<>();
    new AuditClient(fixture.client())
        .read(Map.of(), "0", entry -> actions.add(entry.path("action").asText()));
    return actions;
  }

  @ParameterizedTest
  @ValueSource(strings = {"audit.ndjson", "restrictions.json"})
  void revokedSharedTokensStayRevokedAndSearchesStayLogged(String lacking) throws Exception {
    Path export = folder.resolve("restricted");
    try (GatewayFixture old = new GatewayFixture(folder.resolve("old"), GatewayLimits.DEFAULT)) {
      old.resolve(GatewayFixture.mentions(0, 2));
      old.client().delete("/v1/tokens/write");
      old.client().put("/v1/audit/settings", Map.of("log_searches", true));
      new ExportClient(old.client(), export).write("latest", 0, 1);
    }
    Files.delete(export.resolve(lacking));
    new ExportFolder(export).complete(Files.readAllBytes(export.resolve("snapshot.json")), 0, 1);

    client().restore(List.of(export), verifier, 0);

    assertThat(fixture.post(GatewayFixture.mentions(0, 1)).status()).isEqualTo(401);
    assertThat(fixture.get("/v1/restrictions").json().path("log_searches").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, false, 401", "true, false, 401", "false, true, 200"})
  void sharedTokensThatMayHaveBeenRevokedAfterTheExportEnd(boolean older, boolean kept, int status)
      throws Exception {
    Path export = folder.resolve("unrestricted");
    try (GatewayFixture old = new GatewayFixture(folder.resolve("old"), GatewayLimits.DEFAULT)) {
      old.resolve(GatewayFixture.mentions(0, 2));
      new ExportClient(old.client(), export).write("latest", 0, 1);
    }
    Path file = export.resolve("restrictions.json");
    if (older) {
      Files.delete(file);
    } else {
      // Whatever secret the old service had then, it may have had this one later.
      Files.writeString(
          file, "{\"revoked_shared_tokens\":[],\"log_searches\":false,\"issuer\":\"other\"}");
    }
    new ExportFolder(export).complete(Files.readAllBytes(export.resolve("snapshot.json")), 0, 1);

    client().keepingSharedTokens(kept).restore(List.of(export), verifier, 0);

    assertThat(fixture.get("/v1/me").status()).isEqualTo(status);
    assertThat(fixture.post(GatewayFixture.mentions(0, 1)).status()).isEqualTo(status);
  }

  @Test
  void theWholeRecordComesBackAsTheEpochAfterTheExports() throws Exception {
    JsonNode restored = client().restore(List.of(whole.folder()), verifier, 0);

    assertRestored();
    assertThat(restored.path("epoch").asLong()).isGreaterThan(whole.epoch() + EpochGap.MARGIN);
    assertThat(restored.path("shards").asInt()).isEqualTo(5);
    for (String figure :
        List.of(
            "mentions",
            "entities",
            "score",
            "model",
            "conflicts",
            "decisions",
            "contradicted",
            "settled")) {
      assertThat(restored.path(figure)).as(figure).isEqualTo(snapshot.path(figure));
    }
    for (String redirect : whole.lines(ExportFile.REDIRECTS)) {
      String[] ids = ExportFolder.columns(redirect);
      if (ids[0].equals(ids[1])) { // Its only mention was erased.
        assertThat(fixture.get("/v1/entities/" + ids[0]).status()).isEqualTo(404);
        continue;
      }
      JsonNode opened = fixture.get("/v1/entities/" + ids[0]).json();
      assertThat(
              opened.has("candidates")
                  ? ids[0]
                      + ','
                      + String.join(",", opened.path("candidates").findValuesAsText("id"))
                  : opened.path("id").asText())
          .isEqualTo(ids[1]);
    }
    assertThat(fixture.get("/v1/snapshots/" + whole.epoch()).status()).isEqualTo(410);
    assertThat(fixture.get("/v1/changes?from=0").status()).isEqualTo(410);
    JsonNode fromExport = fixture.get("/v1/changes?from=" + whole.epoch()).json();
    assertThat(fromExport.path("changes")).isEmpty();
    assertThat(fromExport.path("next").isNull()).as("no pages for the skipped epochs").isTrue();
    JsonNode fromLost = fixture.get("/v1/changes?from=" + (whole.epoch() + 3)).json();
    assertThat(fromLost.path("forked").asBoolean()).isTrue();
    assertThatThrownBy(() -> client().restore(List.of(whole.folder()), verifier, 0))
        .hasMessageContaining("not empty");
  }

  @Test
  void aFollowerOfAnotherHistoryIsToldSoThoughTheEpochsNumberExistsHereToo() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 5));
    JsonNode page = fixture.get("/v1/changes?from=0&limit=1").json();
    List<String> follow =
        List.of(
            "/v1/changes?from=1&history=" + page.path("history").asText(),
            "/v1/changes?cursor=" + page.path("next").asText());
    assertThat(fixture.client().latest().path("history")).isEqualTo(page.path("history"));
    fixture.close();
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    for (String path : follow) {
      assertThat(fixture.get(path).status()).as("after a restart").isEqualTo(200);
    }

    fixture.close();
    fixture = new GatewayFixture(folder.resolve("founded anew"), GatewayLimits.DEFAULT);
    fixture.resolve(GatewayFixture.mentions(10, 5));
    for (String path : follow) {
      assertThat(fixture.get(path).status()).isEqualTo(410);
      assertThat(fixture.get(path).json().path("forked").asBoolean()).isTrue();
    }
  }

  @Test
  void slicesFromSeveralMachinesArePublishedWhenTheLastHasArrived() throws Exception {
    assertThat(client().restoreSome(slices.subList(1, 2), verifier, 500_000)).isEmpty();
    assertThat(client().restoreSome(slices.subList(1, 2), verifier, 0)).as("a retry").isEmpty();
    assertThat(fixture.client().latest().path("epoch").asLong()).isZero();
    fixture.close();
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);

    JsonNode restored = client().restoreSome(slices.subList(0, 1), verifier, 500_000).orElseThrow();

    assertThat(restored.path("epoch").asLong()).isEqualTo(500_001);
    assertThat(fixture.get("/v1/changes?from=500000").status())
        .as("the lost service's")
        .isEqualTo(410);
    assertRestored();
  }

  @Test
  void aRestoreOutlivesItsClientAndTheServiceAndHoldsWhatWasAcknowledgedMeanwhile()
      throws Exception {
    fixture.epochsHeld = true;
    FutureTask<JsonNode> waiting = new FutureTask<>(() -> client().restore(slices, verifier, 0));
    new Thread(waiting).start();
    GatewayFixture.await(
        () -> fixture.files.blobs().list().stream().anyMatch(blob -> !blob.isStaged()));
    waiting.cancel(true);
    assertThat(fixture.post(GatewayFixture.mention("refused", "Alan Turing")).status())
        .isEqualTo(503);
    appendAsIfAcknowledgedJustBefore();
    fixture.close();

    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    GatewayFixture.await(() -> fixture.client().latest().path("epoch").asLong() > 0);

    assertThat(fixture.get("/v1/mentions/meanwhile").status()).isEqualTo(200);
    assertThat(fixture.get("/v1/mentions/refused").status()).isEqualTo(404);
    assertThat(ExportContents.from(fixture.client(), folder).lines(ExportFile.ASSIGNMENTS))
        .containsAll(whole.lines(ExportFile.ASSIGNMENTS));
  }

  private void appendAsIfAcknowledgedJustBefore() throws IOException {
    Mention late = new Mention("meanwhile", null, Mention.Type.PERSON, "Al Turing", Map.of(), null);
    fixture.files.log().appender().append(LogEntry.of(List.of(late)).get(0)).join();
  }

  @Test
  void noErasureIsAcknowledgedThatTheRestoredEpochMayLack() throws Exception {
    fixture.epochsHeld = true;
    FutureTask<JsonNode> waiting = new FutureTask<>(() -> client().restore(slices, verifier, 0));
    new Thread(waiting).start();
    GatewayFixture.await(() -> fixture.hasBuiltAnEpoch);
    waiting.cancel(true);
    appendAsIfAcknowledgedJustBefore();

    String admin = GatewayFixture.TOKENS.of(TokenRole.ADMIN);
    var answer = GatewayFixture.send(fixture.request("/v1/mentions/meanwhile", admin).DELETE());

    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.response().body()).contains("being restored");
  }

  /** Otherwise one that keeps failing would hold those mentions back for ever. */
  @Test
  void aRestoreCanBeAbortedWhileAcknowledgedMentionsWaitForIt() throws Exception {
    fixture.epochsHeld = true;
    FutureTask<JsonNode> waiting = new FutureTask<>(() -> client().restore(slices, verifier, 0));
    new Thread(waiting).start();
    GatewayFixture.await(
        () -> fixture.files.blobs().list().stream().anyMatch(blob -> !blob.isStaged()));
    waiting.cancel(true);
    GatewayFixture.await(() -> fixture.hasBuiltAnEpoch);
    appendAsIfAcknowledgedJustBefore();

    fixture.client().delete("/v1/restore");
    fixture.epochsHeld = false;
    GatewayFixture.await(() -> fixture.client().latest().path("epoch").asLong() > 0);
    assertThat(fixture.client().latest().path("mentions").asLong()).isOne();
  }

  @Test
  void anUploadThatCannotBeReadCanBeAborted() throws Exception {
    long note = fixture.files.blobs().write(new byte[1], BlobStore.STAGED_NOTE);
    String name = "%d-%d.blob".formatted(note, BlobStore.STAGED_NOTE);
    try (Stream<Path> files = Files.walk(folder)) {
      Files.delete(files.filter(it -> it.endsWith(name)).findAny().orElseThrow());
    }

    assertThat(fixture.client().delete("/v1/restore").path("state").asText()).isEqualTo("empty");
  }

  @Test
  void aDamagedOrPartialExportIsRefusedBeforeAnythingIsSent() throws Exception {
    assertThatThrownBy(() -> client().restore(slices.subList(0, 1), verifier, 0))
        .hasMessageContaining("each of 2 slices");
    for (ExportFile kind : FILLED) {
      Path copy = copyOfWhole();
      Path file = new ExportFolder(copy).files(kind).get(0);
      List<String> lines = Files.readAllLines(file);
      Files.write(file, lines.subList(1, lines.size()));
      assertThatThrownBy(() -> client().restore(List.of(copy), verifier, 0))
          .as(kind.label())
          .isInstanceOf(InvalidExportException.class);
    }
    Path newer = copyOfWhole();
    Path header = newer.resolve("snapshot.json");
    Files.writeString(header, Files.readString(header).replaceAll("(export_format\" : )", "$199"));
    assertThatThrownBy(() -> client().restore(List.of(newer), verifier, 0))
        .hasMessageContaining("newer version of coref");

    assertThat(fixture.files.blobs().list()).isEmpty();
  }

  @Test
  void theServiceRefusesLinesThatAreNotWhatTheyClaimAndStaysEmpty() throws Exception {
    CorefClient api = fixture.client();
    assertThatThrownBy(() -> api.post("/v1/restore/assignments", "m0\tnobody"))
        .hasMessageContaining("line 1");
    JsonNode unassigned = api.post("/v1/restore/mentions", GatewayFixture.mentions(0, 2));
    String claim = "{\"epoch\":9,\"mentions\":2,\"entities\":2}";
    api.post(
        "/v1/restore",
        "{\"snapshot\":%s,\"parts\":1,\"chunks\":[%s]}".formatted(claim, unassigned));

    GatewayFixture.await(() -> api.get("/v1/restore").path("state").asText().equals("refused"));
    assertThat(api.get("/v1/restore").path("detail").asText()).contains("no entity id");
    assertThat(api.latest().path("epoch").asLong()).isZero();
    client().restore(List.of(whole.folder()), verifier, 0);
    assertRestored();
  }

  @Test
  void aMentionInQuarantineStaysThere() throws Exception {
    ExportContents copy = new ExportContents(copyOfWhole());
    Files.writeString(
        copy.folder().resolve(ExportFile.QUARANTINE.fileName(0)),
        "{\"id\":\"last\",\"error\":\"a bug\"}\n");
    new ExportFolder(copy.folder()).complete(snapshot.toString().getBytes(UTF_8), 0, 1);

    client().restore(List.of(copy.folder()), verifier, 0);

    assertThat(ExportContents.from(fixture.client(), folder).lines(ExportFile.QUARANTINE))
        .isEqualTo(copy.lines(ExportFile.QUARANTINE));
    assertThat(fixture.get("/v1/search?name=Grace+Hopper").json().path("entities")).isEmpty();
  }

  @Test
  void aServiceWithAcknowledgedMentionsIsNotEmpty() throws Exception {
    fixture.epochsHeld = true;
    fixture.client().ingest(GatewayFixture.mention("first", "Ada King").getBytes(UTF_8));

    assertThatThrownBy(() -> client().restore(List.of(whole.folder()), verifier, 0))
        .hasMessageContaining("not empty");
    assertThatThrownBy(
            () -> fixture.client().post("/v1/restore/mentions", GatewayFixture.mentions(0, 1)))
        .hasMessageContaining("not empty");
    assertThat(fixture.files.blobs().list()).noneMatch(BlobStore.ListedBlob::isStaged);
  }

  private Path copyOfWhole() throws IOException {
    Path copy = Files.createTempDirectory(folder, "copy");
    try (Stream<Path> files = Files.list(whole.folder())) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return copy;
  }
}
