package coref.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import coref.batch.formats.TableFormat;
import coref.batch.formats.TableSyntax;
import coref.batch.tables.ColumnMapping;
import coref.batch.tables.TableMentionReader;
import coref.batch.tables.TableSource;
import coref.common.BadInputException;
import coref.inference.batch.LocalFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a table as {@code coref ingest --skip-bad-rows} does. */
final class TableFixtures {
  private TableFixtures() {}

  static void read(byte[] input, TableFormat format) throws IOException {
    Path file = Files.write(Files.createTempFile("coref-fuzz", null), input);
    try (TableMentionReader table =
        TableMentionReader.open(
                TableSource.of(LocalFile.of(file), TableSyntax.of(format), ColumnMapping.BY_NAME),
                true,
                note -> {})
            .profiled()) {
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
