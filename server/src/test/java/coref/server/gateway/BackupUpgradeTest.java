package coref.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.DurableFiles;
import coref.store.backup.Backup;
import coref.store.backup.BackupState;
import coref.store.export.ExportFile;
import coref.store.local.LocalStorage;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A target from before there were catalogs. The fixture is in src/test/resources/backups, with the
 * script that made it. Its first backup has 60 mentions, and its second 79.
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
  private void adjustPaths() throws IOException {
    try (LocalStorage storage = LocalStorage.open(folder.resolve("data"), 2)) {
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

  private BackupFixture oldService() throws IOException {
    adjustPaths();
    return new BackupFixture(folder.resolve("data"), 2);
  }

  @Test
  void itIsRestoredWholeAndLeftAsItIs() throws Exception {
    List<Path> files = BackupFixture.filesIn(target);
    try (BackupFixture fresh = emptyService()) {
      fresh.restore(target, null);

      ExportContents restored = fresh.export();
      for (ExportFile kind : ExportFile.values()) {
        assertThat(restored.lines(kind)).as(kind.label()).isEqualTo(export.lines(kind));
      }
      assertThat(fresh.client.get("/v1/users").findValuesAsText("name")).containsExactly("ana");
    }
    assertThat(BackupFixture.filesIn(target)).isEqualTo(files);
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
  void itsServiceContinuesItAfterHavingForgottenIt() throws Exception {
    adjustPaths();
    try (LocalStorage storage = LocalStorage.open(folder.resolve("data"), 2)) {
      var unused = BackupState.update(storage.pointer().requests(), it -> it.without(any -> true));
    }

    try (BackupFixture service = new BackupFixture(folder.resolve("data"), 2)) {
      service.backUp(target);
    }

    assertThat(Backup.open(target.toString()).catalog().points()).hasSize(3);
  }

  @Test
  void aTuningThatOnlyAnOlderModelHoldsOutlastsBothRestoresAndAnUpgrade() throws Exception {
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

    try (BackupFixture ofBackup = emptyService();
        BackupFixture ofExport = emptyService();
        BackupFixture upgraded = new BackupFixture(data, 2)) {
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
