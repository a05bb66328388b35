package coref.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReserveTest {
  @Test
  void aFileThatWouldFitButTakeTheLastOfTheDiskIsRefused(@TempDir Path folder) throws IOException {
    DiskReserve.require(folder, 1 << 20);
    assertThatThrownBy(() -> DiskReserve.require(folder, folder.toFile().getUsableSpace() - 1))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("kept in reserve");
  }
}
