package coref.batch.formats;

import coref.batch.registers.Edge;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Rows of text under named columns, read once. What is malformed throws a BadInputException. */
public interface InputTable extends Closeable {
  /** How a value that is not text becomes text. */
  enum Reading {
    VALUE,
    /** Refuses a float that is too large to be exact, since it may stand for several filings. */
    DOC,
    /** Refuses what has no one spelling, since an id must never be read otherwise. */
    ID,
    /**
     * As an id, but it only has to differ from others, so any exact float or truth value will do.
     */
    LABEL;

    boolean isKey() {
      return this == ID || this == LABEL;
    }
  }

  /**
   * One row.
   *
   * @param cells one for each column, or fewer or more if the row is ragged; "" where it has none
   * @param pairs what the columns of maps and structs hold, by column
   * @param reread the same row, with its values read for another purpose
   */
  record InputRow(
      List<String> cells, Map<Integer, NestedCell> pairs, Function<Reading, InputRow> reread) {
    /** A row of text, which is the same for every purpose. */
    InputRow(List<String> cells, Map<Integer, NestedCell> pairs) {
      this(cells, pairs, reading -> new InputRow(cells, pairs));
    }

    InputRow(List<String> cells) {
      this(cells, Map.of());
    }

    /** Whether all its cells are text already, and so do not depend on the table's state. */
    public boolean isPlainText() {
      return !(cells instanceof LazyCells) && pairs.isEmpty();
    }
  }

  /** The keys and values of a map, or the fields of a struct. They are read only if needed. */
  record NestedCell(boolean isStruct, Supplier<Map<String, String>> entries) {}

  List<String> columns();

  /** The next row, or null at the end. */
  InputRow next() throws IOException;

  /** Where the row last read begins: its line or its row, and in Parquet its count from 1. */
  long number();

  /** Whether the row last read has only formulas, and nothing that was typed. */
  default boolean isComputed() {
    return false;
  }

  /** Whether its format has records of other things too, such as vessels, under their own types. */
  default boolean hasOtherKinds() {
    return false;
  }

  /** Why the row last read makes no mention, if its format tells more than its cells do. */
  default Optional<String> flaw(boolean hasDefaultType) {
    return Optional.empty();
  }

  /** The id that the row last read says is gone, if it is the deletion of a delta file. */
  default Optional<String> deletedId() {
    return Optional.empty();
  }

  /** Whether the file has changes to an earlier one. It reads only the first record. */
  default boolean isDelta() throws IOException {
    return false;
  }

  /** By their ids, the relations that a delta file adds or changes. */
  default Map<String, List<Edge>> changedRelations() throws IOException {
    return Map.of();
  }

  /** For the user: which parts of the file are not read as rows. */
  default List<String> omissions() throws IOException {
    return List.of();
  }
}
