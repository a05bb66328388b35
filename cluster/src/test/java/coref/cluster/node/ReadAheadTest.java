package coref.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ReadAheadTest {
  private static final String RANDOM_READS = " rr";

  @Test
  void theKernelIsToldThatReadsAreRandom(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("mapped"), new byte[10_000]);
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
      try {
        assertThat(flagsOf(file)).doesNotContain(RANDOM_READS);
        ReadAhead.turnOff(mapping);
        assertThat(flagsOf(file)).contains(RANDOM_READS);
      } finally {
        Reference.reachabilityFence(mapping);
      }
    }
  }

  private static String flagsOf(Path file) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/smaps")).stream()
        .dropWhile(line -> !line.endsWith(file.toString()))
        .filter(line -> line.startsWith("VmFlags"))
        .findFirst()
        .orElseThrow();
  }
}
