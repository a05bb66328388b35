package coref.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void aCheckedFileWithAnyByteChangedCountsAsAbsent(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("voters");
    assertThat(DurableFiles.readChecked(file)).isEmpty();
    DurableFiles.replaceChecked(file, "version=1\n");
    assertThat(DurableFiles.readChecked(file)).contains("version=1\n");

    byte[] whole = Files.readAllBytes(file);
    for (int i = 0; i < whole.length; i++) {
      byte[] damaged = whole.clone();
      damaged[i] ^= 1;
      assertThat(DurableFiles.readChecked(Files.write(file, damaged))).as("byte %d", i).isEmpty();
    }
  }
}
