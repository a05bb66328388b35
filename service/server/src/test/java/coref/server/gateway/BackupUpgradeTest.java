package coref.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.backup.BackupClient;
import coref.common.DurableFiles;
import coref.store.FolderIdentity;
import coref.store.backup.Backup;
import coref.store.backup.BackupState;
import coref.store.backup.timeline.RestorePlan;
import coref.store.export.ExportFile;
import coref.store.local.LocalStorage;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.StagedChunk;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A target of 0.2.0, from before there were catalogs, and those of 0.3.0 and 0.4.0. The fixtures
 * are in src/test/resources/backups, with the script that made them. The first backup of each has
 * 60 mentions, and the second 79, or with a withdrawal 78.
 */
@Timeout(600)
@Tag("slow")
class BackupUpgradeTest {
  @TempDir Path folder;
  private Path target;
  private ExportContents export;

  @BeforeEach
  void unpack() throws IOException {
    export = UpgradeTest.unpack(Path.of("src/test/resources/backups/format-1.zip"), folder);
    target = folder.toRealPath().resolve("backup");
  }

  private String answer(String name) throws IOException {
    return Files.readString(folder.resolve("answers/" + name)).strip();
  }

  private BackupFixture emptyService() throws IOException {
    return new BackupFixture(Files.createTempDirectory(folder, "new"), 2);
  }

  /** The service and its target name each other's paths, which were others when they were made. */
  private static void adjustPaths(Path unpacked) throws IOException {
    Path target = unpacked.toRealPath().resolve("backup");
    try (LocalStorage storage = LocalStorage.open(unpacked.resolve("data"), 2)) {
      OperatorRequests requests = storage.pointer().requests();
      String then =
          Path.of(BackupState.read(requests).targets().get(0).address()).getParent().toString();
      String now = target.getParent().toString();
      byte[] state = requests.backups();
      assertThat(
              requests.replaceBackups(
                  state, new String(state, UTF_8).replace(then, now).getBytes(UTF_8)))
          .isTrue();
      Path marker = target.resolve(Backup.MARKER);
      Files.writeString(marker, Files.readString(marker).replace(then, now));
    }
  }

  /** The unpacked folder is a copy, so it is recorded as the one that has made the backups. */
  private BackupFixture oldService() throws IOException {
    adjustPaths(folder);
    var catalog = Backup.open(target.toString()).catalog().id();
    Set<Long> folders = new FolderIdentity.LocalFolder(folder.resolve("data")).read();
    try (LocalStorage storage = LocalStorage.open(folder.resolve("data"), 2)) {
      var unused =
          BackupState.update(
              storage.pointer().requests(),
              all -> all.changing(target.toString(), it -> it.at(catalog, folders)));
    }
    return new BackupFixture(folder.resolve("data"), 2);
  }

  @Test
  void itIsRestoredWholeAndLeftAsItIs() throws Exception {
    List<Path> files = BackupFixture.filesIn(target);
    try (BackupFixture fresh = emptyService()) {
      fresh.restore(target, null);

      ExportContents restored = fresh.export();
      assertHasTheLinesOf(export, restored);
      assertThat(restored.lastingLines(ExportFile.FORMER_IDS))
          .as("from the log of changes")
          .containsExactly("m2\te0d4d6e576");
      assertThat(fresh.client.get("/v1/users").findValuesAsText("name")).containsExactly("ana");
      assertThat(fresh.client.get("/v1/users").findValue("rights"))
          .map(JsonNode::asText)
          .contains("read", "export");
    }
    assertThat(BackupFixture.filesIn(target)).isEqualTo(files);
  }

  @Test
  void aBackupWithACatalogOfRelease030IsRestoredWholeAndToATime() throws Exception {
    Path later = folder.resolve("later");
    ExportContents old =
        UpgradeTest.unpack(Path.of("src/test/resources/backups/format-2.zip"), later);
    String time = Files.readString(later.resolve("answers/time")).strip();

    try (BackupFixture then = emptyService();
        BackupFixture now = emptyService()) {
      now.restore(later.resolve("backup"), null);
      assertHasTheLinesOf(old, now.export());
      assertThat(now.client.get("/v1/users").findValuesAsText("name")).containsExactly("ana");
      assertThat(then.restore(later.resolve("backup"), time).path("mentions").asLong())
          .isEqualTo(69);
    }
  }

  @Test
  void aBackupOfRelease040IsRestoredWholeAndItsLogIsJudgedAsThen() throws Exception {
    Path later = folder.resolve("later");
    ExportContents old =
        UpgradeTest.unpack(Path.of("src/test/resources/backups/format-2-of-0.4.0.zip"), later);
    String time = Files.readString(later.resolve("answers/time")).strip();

    try (BackupFixture then = emptyService();
        BackupFixture now = emptyService()) {
      now.restore(later.resolve("backup"), null);
      assertHasTheLinesOf(old, now.export());

      assertThat(then.restore(later.resolve("backup"), time).path("mentions").asLong())
          .isEqualTo(68);
      ExportContents replayed = then.export();
      for (ExportFile kind :
          List.of(ExportFile.CONFLICTS, ExportFile.SUPERSEDED, ExportFile.WITHDRAWALS)) {
        assertThat(replayed.lines(kind)).as(kind.label()).hasSize(1).isEqualTo(old.lines(kind));
      }
    }
  }

  /** An upgrade converts the notes of ids. */
  private static void assertHasTheLinesOf(ExportContents old, ExportContents restored)
      throws IOException {
    for (ExportFile kind : ExportFile.values()) {
      if (kind != ExportFile.FORMER_IDS && kind != ExportFile.ID_HISTORIES) {
        assertThat(restored.lines(kind)).as(kind.label()).isEqualTo(old.lines(kind));
      }
    }
  }

  @Test
  void itsServiceContinuesItAndItsTimesStay() throws Exception {
    try (BackupFixture service = oldService()) {
      service.resolve(80, 10);
      service.backUp(Map.of("to", target.toString(), "check", true));
    }

    assertThat(target.resolve(Backup.CATALOG)).exists();
    try (BackupFixture then = emptyService();
        BackupFixture now = emptyService()) {
      assertThat(then.restore(target, answer("time")).path("mentions").asLong()).isEqualTo(69);
      assertThat(now.restore(target, null).path("mentions").asLong()).isEqualTo(89);
    }
  }

  @Test
  void aCopyOfItsServiceIsRefusedUntilItHasForgottenIt() throws Exception {
    adjustPaths(folder);
    List<Path> files = BackupFixture.filesIn(target);

    try (BackupFixture copy = new BackupFixture(folder.resolve("data"), 2)) {
      assertThatThrownBy(() -> copy.backUp(target)).hasMessageContaining("copied or moved");
      assertThat(BackupFixture.filesIn(target)).isEqualTo(files);

      new BackupClient(copy.client, line -> {}).forget(target.toString());
      copy.backUp(target);
    }

    assertThat(Backup.open(target.toString()).catalog().points()).hasSize(3);
  }

  @Test
  void itsServiceContinuesItAfterHavingForgottenIt() throws Exception {
    adjustPaths(folder);
    try (LocalStorage storage = LocalStorage.open(folder.resolve("data"), 2)) {
      var unused = BackupState.update(storage.pointer().requests(), it -> it.without(any -> true));
    }

    try (BackupFixture service = new BackupFixture(folder.resolve("data"), 2)) {
      service.backUp(target);
    }

    assertThat(Backup.open(target.toString()).catalog().points()).hasSize(3);
  }

  private Path unpackTuned() throws IOException {
    Path tuned = folder.resolve("tuned");
    var unused =
        UpgradeTest.unpack(Path.of("src/test/resources/backups/format-1-tuned.zip"), tuned);
    Path data = tuned.resolve("data");
    // A service that the older version has restored has no request for its tuning.
    List<String> requests = DurableFiles.names(data.resolve("epochs"), "tuning.*");
    assertThat(requests).isNotEmpty();
    for (String name : requests) {
      Files.delete(data.resolve("epochs/" + name));
    }
    return tuned;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTuningOfALostModelComesFromTheBackup(boolean isCorrupt) throws Exception {
    Path tuned = unpackTuned();
    adjustPaths(tuned);
    assertThatTheStrictnessOutlastsTheModel(tuned.resolve("data"), isCorrupt);
  }

  @Test
  void withoutABackupTheStrictnessOfALostModelComesFromTheAuditTrail() throws Exception {
    Path data = unpackTuned().resolve("data");
    try (LocalStorage storage = LocalStorage.open(data, 2)) {
      var unused = BackupState.update(storage.pointer().requests(), it -> it.without(any -> true));
    }
    assertThatTheStrictnessOutlastsTheModel(data, /* isCorrupt= */ false);
  }

  private static void assertThatTheStrictnessOutlastsTheModel(Path data, boolean isCorrupt)
      throws Exception {
    long blob;
    try (LocalStorage storage = LocalStorage.open(data, 2)) {
      blob = Manifest.blobOfModel(storage.newest().resolution().model().address());
    }
    Path blobs = data.resolve("blobs");
    Path model = blobs.resolve(DurableFiles.names(blobs, blob + "-.*").get(0));
    if (isCorrupt) {
      Files.write(model, new byte[(int) Files.size(model)]);
    } else {
      Files.delete(model);
    }

    try (BackupFixture upgraded = new BackupFixture(data, 2)) {
      upgraded.resolve(80, 1);
      assertThat(upgraded.client.get("/v1/tuning").at("/in_force/strictness").asInt()).isEqualTo(6);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreThatTheOlderVersionHasStagedIsFinishedUnderTheSameName(boolean toATime)
      throws Exception {
    Backup backup = Backup.open(target.toString());
    long time = toATime ? Instant.parse(answer("time")).toEpochMilli() : RestorePlan.NEWEST;
    RestorePlan plan = RestorePlan.of(backup, time);
    ObjectNode fields = new ObjectMapper().valueToTree(plan);
    byte[] old =
        fields.retain("address", "base", "log", "newest", "time").toString().getBytes(UTF_8);
    byte[] requester = "{\"importer\":{},\"issuer\":\"x\"}".getBytes(UTF_8);
    try (LocalStorage storage = LocalStorage.open(folder.resolve("new"), 2)) {
      RestoreStaging staging = new RestoreStaging(storage.blobs());
      List<StagedChunk> chunks =
          List.of(
              staging.upload(StagedChunk.BACKUP, old),
              staging.upload(StagedChunk.REQUESTER, requester));
      staging.submit(
          new RestoreSubmission(backup.point(plan.base()).snapshot(), 0, 1, 1000, chunks));
    }

    try (BackupFixture upgraded = new BackupFixture(folder.resolve("new"), 2)) {
      GatewayFixture.await(() -> upgraded.client.latest().path("mentions").asLong() > 0);
      assertThat(upgraded.client.latest().path("mentions").asLong()).isEqualTo(toATime ? 69 : 79);
    }
    assertThat(plan.toBytes()).as("what names a repeated request").isEqualTo(old);
  }

  @Test
  void aTuningThatOnlyAnOlderModelHoldsOutlastsBothRestoresAndAnUpgrade() throws Exception {
    Path tuned = unpackTuned();

    try (BackupFixture ofBackup = emptyService();
        BackupFixture ofExport = emptyService();
        BackupFixture upgraded = new BackupFixture(tuned.resolve("data"), 2)) {
      ofBackup.restore(tuned.resolve("backup"), null);
      ofExport.restoreExport(tuned.resolve("export"));
      for (BackupFixture service : List.of(ofBackup, ofExport, upgraded)) {
        service.resolve(80, 1);
        assertThat(service.client.get("/v1/tuning").at("/in_force/strictness").asInt())
            .isEqualTo(6);
      }
    }
  }

  @Test
  void withoutItsNewestPointItIsNeitherRestoredNorPruned() throws Exception {
    Files.delete(BackupFixture.filesIn(target.resolve("points")).get(1));
    List<Path> files = BackupFixture.filesIn(target);

    try (BackupFixture service = oldService();
        BackupFixture fresh = emptyService()) {
      assertThatThrownBy(() -> fresh.restore(target, null)).hasMessageContaining("is missing");
      assertThatThrownBy(() -> service.backUp(target)).hasMessageContaining("is missing");
    }
    assertThat(BackupFixture.filesIn(target)).isEqualTo(files);
  }
}
