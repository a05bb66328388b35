package coref.cli.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.batch.tables.ColumnMapping;
import coref.batch.tables.TableFormat;
import coref.batch.tables.TableMentionReader;
import coref.inference.batch.LocalFile;
import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Reads a table as {@code coref ingest --skip-bad-rows} does. */
final class TableFixtures {
  private static final ColumnMapping BY_NAME =
      new ColumnMapping(Map.of(), null, List.of(), false, false);

  private TableFixtures() {}

  static void read(byte[] input, TableFormat format) throws IOException {
    Path file = Files.write(Files.createTempFile("coref-fuzz", null), input);
    try (TableMentionReader table =
        TableMentionReader.open(LocalFile.of(file), format, UTF_8, BY_NAME, true, note -> {})) {
      while (table.next()) {
        assertThat(table.mention().name()).isNotEmpty();
      }
    } catch (BadInputException refused) {
      assertThat(refused).hasMessageStartingWith(file.toString());
    } finally {
      Files.delete(file);
    }
  }
}
