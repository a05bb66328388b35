package coref.store.backup.writing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.FolderIdentity;
import coref.store.backup.AccessArchive;
import coref.store.backup.Backup;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.BackupState;
import coref.store.backup.TargetState;
import coref.store.local.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessArchiveTest {
  @TempDir Path folder;

  private BackupWriter writerOf(LocalStorage storage) throws IOException {
    Files.createDirectories(folder.resolve("data/epochs"));
    String address = folder.resolve("backup").toString();
    var unused =
        BackupState.update(
            storage.pointer().requests(), it -> it.with(TargetState.unused(address)));
    return new BackupWriter(
        address,
        storage,
        "owner",
        new FolderIdentity.LocalFolder(folder.resolve("data")),
        "issuer");
  }

  private static List<String> recordsIn(Backup backup) throws IOException {
    AccessArchive archive = new AccessArchive(backup);
    List<String> records = new ArrayList<>();
    for (AccessArchive.RecordRange range : archive.ranges(0)) {
      archive
          .read(range)
          .records()
          .forEach(it -> records.add(new String(it.bytes(), UTF_8).strip()));
    }
    return records;
  }

  @Test
  void aLongTrailIsKeptOnceInFewFilesAndAMissingFileIsNoticedAndWrittenAgain() throws IOException {
    List<String> appended = new ArrayList<>();
    try (LocalStorage storage = LocalStorage.open(folder.resolve("data"), 1)) {
      BackupWriter writer = writerOf(storage);
      Backup backup = writer.open(true);
      for (int i = 0; i < 25; i++) {
        writer.followAccess();
        appended.add("entry " + i);
        storage.access().appendAudit(("entry " + i + " ".repeat(110_000)).getBytes(UTF_8));
      }
      writer.followAccess();
      assertThat(recordsIn(backup)).isEqualTo(appended);
      assertThat(backup.names("access/")).hasSize(3);

      backup.target().delete(List.of(backup.catalog().access().get(1).file()));
      assertThatThrownBy(() -> recordsIn(backup)).isInstanceOf(BackupRefusedException.class);

      assertThat(writer.updateAccess(backup, false).bytes()).isPositive();
      assertThat(recordsIn(backup)).isEqualTo(appended);
    }
  }

  @Test
  void anotherTrailDoesNotContinueItHoweverLongThatIs() throws IOException {
    Backup backup;
    try (LocalStorage own = LocalStorage.open(folder.resolve("own"), 1);
        LocalStorage other = LocalStorage.open(folder.resolve("other"), 1)) {
      own.access().appendAudit("own".getBytes(UTF_8));
      BackupWriter writer = writerOf(own);
      backup = writer.open(true);
      writer.followAccess();
      for (int i = 0; i < 3; i++) {
        assertThatThrownBy(
                () ->
                    new AccessUpdate(backup, other, "issuer", true)
                        .run(backup.catalog().access(), range -> true))
            .hasMessageContaining("old copy");
        other.access().appendAudit("other".getBytes(UTF_8));
      }
    }
    assertThat(recordsIn(backup)).containsExactly("own");
  }
}
