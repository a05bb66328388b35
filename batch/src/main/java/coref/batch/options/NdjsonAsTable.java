package coref.batch.options;

import coref.batch.formats.PartitionedTable;
import coref.batch.tables.ColumnNames;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.model.mentions.BadInputException;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Decides whether a file of NDJSON holds mentions as they are to be stored, or a table's rows. */
final class NdjsonAsTable {
  private NdjsonAsTable() {}

  /**
   * Beside other tables, the options are taken to be for those, unless this file needs them.
   *
   * @param hasOptions whether the user has given options for tables
   */
  static boolean applies(
      InputFile file, MappingOptions mapping, boolean hasOptions, boolean hasOtherTables) {
    boolean partitioned = !PartitionedTable.partitionOf(file).isEmpty();
    if (hasOptions && !hasOtherTables) {
      return true;
    }
    if (!hasOptions && !partitioned) {
      return false;
    }
    if (file.size() == InputFile.UNKNOWN_SIZE) {
      return mapping.concerns(file, new ColumnNames(List.of()));
    }
    try (InputStream stored = file.open(0);
        InputStream in = FileMentionInput.unzipped(file, stored)) {
      LineReader lines = new LineReader(in);
      if (!lines.next()) {
        return false;
      }
      Mention first = lines.mention();
      return (partitioned && first.attrs().isEmpty() && !first.extra().isEmpty())
          || mapping.concerns(file, new ColumnNames(List.copyOf(first.extra().keySet())));
    } catch (BadInputException | IOException noMention) {
      return true;
    }
  }
}
