package coref.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.local.LocalStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessArchiveTest {
  @TempDir Path folder;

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
    Backup backup = Backup.claim(folder.resolve("backup").toString(), "owner");
    AccessArchive archive = new AccessArchive(backup);
    List<String> appended = new ArrayList<>();
    try (LocalStorage storage = LocalStorage.open(folder.resolve("data"), 1)) {
      for (int i = 0; i < 25; i++) {
        archive.follow(storage, "issuer");
        appended.add("entry " + i);
        storage.access().appendAudit(("entry " + i + " ".repeat(110_000)).getBytes(UTF_8));
      }
      archive.follow(storage, "issuer");
      assertThat(recordsIn(backup)).isEqualTo(appended);
      assertThat(backup.names("access/")).hasSize(3);

      backup.target().delete(List.of(archive.ranges(0).get(1).file()));
      assertThatThrownBy(() -> recordsIn(backup)).isInstanceOf(BackupRefusedException.class);

      assertThat(archive.update(storage, "issuer", false)).isPositive();
      assertThat(recordsIn(backup)).isEqualTo(appended);
    }
  }

  @Test
  void anotherTrailDoesNotContinueItHoweverLongThatIs() throws IOException {
    Backup backup = Backup.claim(folder.resolve("backup").toString(), "owner");
    try (LocalStorage own = LocalStorage.open(folder.resolve("own"), 1);
        LocalStorage other = LocalStorage.open(folder.resolve("other"), 1)) {
      own.access().appendAudit("own".getBytes(UTF_8));
      new AccessArchive(backup).follow(own, "issuer");
      for (int i = 0; i < 3; i++) {
        assertThatThrownBy(() -> new AccessArchive(backup).follow(other, "issuer"))
            .hasMessageContaining("old copy");
        other.access().appendAudit("other".getBytes(UTF_8));
      }
    }
    assertThat(recordsIn(backup)).containsExactly("own");
  }
}
