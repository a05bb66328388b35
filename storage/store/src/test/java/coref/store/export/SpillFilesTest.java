package coref.store.export;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.codec.ByteReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpillFilesTest {
  @Test
  void aFlippedBitInARecordIsNoticed(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("bucket");
    SpillFiles spill = new SpillFiles(1, bucket -> file);
    spill.add(0, out -> out.fixed64(42));
    spill.finish();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> SpillFiles.read(file, ByteReader::fixed64))
        .isInstanceOf(InvalidExportException.class);
  }
}
