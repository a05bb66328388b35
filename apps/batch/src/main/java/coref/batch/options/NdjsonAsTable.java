package coref.batch.options;

import coref.batch.formats.PartitionedTable;
import coref.batch.tables.ColumnNames;
import coref.common.BadInputException;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.model.mentions.FilingJson;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.ZipException;

/** Decides whether a file of NDJSON holds mentions as they are to be stored, or a table's rows. */
final class NdjsonAsTable {
  private static final int MAX_BAD_LINES = 100;

  private NdjsonAsTable() {}

  /**
   * Beside other tables, the options are taken to be for those, unless this file needs them. So are
   * the columns in its folders' names.
   *
   * @param lines the file, unpacked if it has to be
   * @param hasOptions whether the user has given options for tables
   */
  static boolean applies(
      InputFile file,
      InputFile lines,
      MappingOptions mapping,
      boolean hasOptions,
      boolean hasOtherTables)
      throws IOException {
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
    try (InputStream stored = lines.open(0);
        InputStream in = FileMentionInput.unzipped(lines, stored)) {
      Mention first =
          firstMention(new LineReader(in).truncatingLongLines(), hasOptions ? 0 : MAX_BAD_LINES);
      return first != null
          && mapping.concerns(file, new ColumnNames(List.copyOf(first.extra().keySet())));
    } catch (BadInputException | ZipException | EOFException noMention) {
      return true;
    }
  }

  /** Null if the file is empty or holds filings. Throws if it has only bad lines at its start. */
  private static Mention firstMention(LineReader lines, int maxBadLines) throws IOException {
    BadInputException last = null;
    for (int bad = 0; lines.next(); bad++) {
      try {
        return FilingJson.parse(lines.bytes(), 0, lines.length()).isPresent()
            ? null
            : lines.mention();
      } catch (BadInputException e) {
        if (bad == maxBadLines) {
          throw e;
        }
        last = e;
      }
    }
    if (last != null) {
      throw last;
    }
    return null;
  }
}
