package coref.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReserveTest {
  @Test
  void aBaseOfShortMentionsGetsUpToTwiceTheBacklog() {
    long room = 4L << 30;
    long usual = DiskReserve.mentionsThatFit(room);

    assertThat(DiskReserve.mentionsOfBaseThatFit(room, 100)).isEqualTo(usual * 8 / 5);
    assertThat(DiskReserve.mentionsOfBaseThatFit(room, 2500)).isStrictlyBetween(usual, 2 * usual);
    assertThat(DiskReserve.mentionsOfBaseThatFit(room, 50_000)).isEqualTo(usual);
  }

  @Test
  void aGuardedStreamWritesNothingToADiskWithoutRoom(@TempDir Path folder) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    DiskReserve.guard(folder, file).write(new byte[10]);
    // Java reports no usable space for a folder that does not exist.
    assertThatThrownBy(() -> DiskReserve.guard(folder.resolve("full"), file).write(new byte[10]))
        .hasMessageContaining("kept in reserve");
    assertThat(file.size()).isEqualTo(10);
  }

  @Test
  void aFileThatWouldFitButTakeTheLastOfTheDiskIsRefused(@TempDir Path folder) throws IOException {
    DiskReserve.require(folder, 1 << 20);
    assertThatThrownBy(() -> DiskReserve.require(folder, folder.toFile().getUsableSpace() - 1))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("kept in reserve");
  }
}
