package coref.store.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileBytesTest {
  @Test
  void whenDescriptorsAreScarceASmallFileTakesNoneAndOutlastsItsDeletion(@TempDir Path folder)
      throws IOException {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    Path path = Files.write(folder.resolve("small"), new byte[] {1, 2, 3});
    long before = system.getOpenFileDescriptorCount();
    List<FileBytes> files = new ArrayList<>();
    while (files.size() < 500) {
      files.add(new FileBytes(path, /* plentyOfFiles= */ 0));
    }
    Files.delete(path);

    assertThat(system.getOpenFileDescriptorCount()).isLessThan(before + 250);
    byte[] read = new byte[2];
    files.get(0).read(1, 2, read);
    assertThat(read).containsExactly(2, 3);
    assertThatThrownBy(() -> files.get(0).read(2, 2, read))
        .isInstanceOf(CorruptSegmentException.class);

    files.forEach(FileBytes::close);
    assertThatThrownBy(() -> files.get(0).read(0, 1, read))
        .isInstanceOf(CorruptSegmentException.class);
  }
}
