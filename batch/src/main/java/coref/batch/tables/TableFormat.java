package coref.batch.tables;

import java.util.Locale;
import java.util.Optional;

/** The kinds of table. CSV stands for text with any of the usual separators. */
public enum TableFormat {
  CSV,
  PARQUET;

  /** What the file's name says it is, if that is a table. */
  public static Optional<TableFormat> of(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT);
    if (name.endsWith(".parquet")) {
      return Optional.of(PARQUET);
    }
    return name.matches("(?s).*\\.[ct]sv(\\.gz)?") ? Optional.of(CSV) : Optional.empty();
  }
}
