package coref.store.local;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchService;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalPrivacyTest {
  @TempDir Path folder;

  @Test
  void noOtherAccountCanEnterTheFoldersNotEvenThoseOfAnOlderVersion() throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectory(folder.resolve("log")), PosixFilePermissions.fromString("rwxr-xr-x"));
    LocalStorage.open(folder, 1).close();
    for (String name : List.of("access", "blobs", "epochs", "log")) {
      assertThat(Files.getPosixFilePermissions(folder.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void whatAKillLeavesOfABlobIsInTheFolderAndGoesAtTheNextStart() throws Exception {
    Path blobs = folder.resolve("blobs");
    Path temporary;
    try (LocalStorage storage = LocalStorage.open(folder, 1);
        WatchService watch = folder.getFileSystem().newWatchService()) {
      blobs.register(watch, ENTRY_CREATE);
      storage.blobs().delete(storage.blobs().write(new byte[] {1}, 1));
      temporary = blobs.resolve((Path) watch.poll(1, MINUTES).pollEvents().get(0).context());
    }
    Files.writeString(temporary, "Ada King");
    LocalStorage.open(folder, 1).close();
    assertThat(temporary).doesNotExist();
  }
}
