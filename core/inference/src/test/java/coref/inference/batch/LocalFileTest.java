package coref.inference.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LocalFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "_delta_log/00000000000000000000.json, Delta",
    "people/_delta_log/00000000000000000000.json, Delta",
    ".hoodie/hoodie.properties, Hudi",
    "metadata/00001-7f3a.metadata.json, Iceberg",
    "metadata/v2.metadata.json.gz, Iceberg"
  })
  void aTableThatKeepsDeletedRowsIsRefused(String log, String kind) throws IOException {
    Files.writeString(folder.resolve("part-0.parquet"), "rows");
    assertThat(LocalFile.list(folder)).hasSize(1);

    Files.createDirectories(folder.resolve(log).getParent());
    Files.writeString(folder.resolve(log), "{}");
    assertThatThrownBy(() -> LocalFile.list(folder)).hasMessageContaining(kind + " table");

    Path partition = Files.createDirectories(folder.resolve("data/country=GB"));
    Files.writeString(partition.resolve("part-1.parquet"), "rows");
    if (!log.startsWith("people/")) {
      assertThatThrownBy(() -> LocalFile.list(partition)).hasMessageContaining(kind + " table");
    }
  }
}
