package coref.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderIdentityTest {
  @Test
  void aFolderHasExistedSinceItsFileWasMadeWhateverItsDateSays(@TempDir Path folder)
      throws IOException {
    Path file = Files.createFile(folder.resolve("file"));
    long made = Files.getLastModifiedTime(file).toMillis();
    FolderIdentity.Source source = new FolderIdentity.LocalFolder(folder);
    assertThat(source.existedAt(made + 1000)).isTrue();

    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assertThat(source.existedAt(1000)).as("a copy that keeps the dates").isFalse();
  }
}
