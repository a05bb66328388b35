package coref.batch.tables;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Rows of text under named columns, read once. What is malformed throws a BadInputException. */
interface InputTable extends Closeable {
  /** How a value that is not text becomes text. */
  enum Reading {
    VALUE,
    /**
     * A midnight in a zone is its instant, and no date. Version 0.1 gave that date to the midnight
     * of UTC, and one row's id must never be what another's was.
     */
    ID,
    /** Loses what version 0.1 lost, for an {@link coref.model.mentions.EarlierReading}. */
    EARLIER
  }

  /**
   * One row.
   *
   * @param cells one for each column, or fewer or more if the row is ragged; "" where it has none
   * @param pairs what Parquet's columns of maps and structs hold, by column
   * @param reread the same row, with its values read for another purpose
   */
  record InputRow(
      List<String> cells, Map<Integer, NestedCell> pairs, Function<Reading, InputRow> reread) {
    /** A row of plain text, which every version reads alike. */
    InputRow(List<String> cells) {
      this(cells, Map.of(), reading -> new InputRow(cells));
    }
  }

  /** The keys and values of a map, or the fields of a struct. They are read only if needed. */
  record NestedCell(boolean isStruct, Supplier<Map<String, String>> entries) {}

  List<String> columns();

  /** The next row, or null at the end. */
  InputRow next() throws IOException;

  /** Where the row last read begins: its line in CSV, and its count from 1 in Parquet. */
  long number();

  /** Whether version 0.1, reading the table as this process does, miscounted that row's line. */
  default boolean hadAnotherNumber() {
    return false;
  }
}
