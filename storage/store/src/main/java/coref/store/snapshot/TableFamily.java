package coref.store.snapshot;

import coref.dataflow.Table;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tables that share files. Those that are outdated together are kept together, so that they are
 * deleted as whole files, and clearing out one family never rewrites another.
 */
public enum TableFamily {
  /**
   * What cannot be made again: mentions, their entity ids, decisions, and the history of changes.
   * The other families are derived from it, and an export reads nothing else.
   */
  RECORD,
  /**
   * The summaries, the blocking index and the holders of values under one model. A refit fills the
   * other generation.
   */
  GENERATION_0,
  GENERATION_1,
  /** What finds and describes entities for analysts. */
  DIRECTORY;

  private static final int FIRST_OF_DIRECTORY = 32;
  private static final long FURTHER_OF_RECORD =
      Stream.concat(IndexTables.OF_THE_PAST.stream(), InferenceTables.FURTHER_OF_RECORD.stream())
          .mapToLong(table -> 1L << table.id())
          .sum();
  private static final List<TableFamily> ALL = List.of(values());

  /** The family of the table with this id. */
  public static TableFamily of(int table) {
    if (table >= FIRST_OF_DIRECTORY && (FURTHER_OF_RECORD >>> table & 1) == 0) {
      return DIRECTORY;
    }
    return isOfGeneration(table, 0)
        ? GENERATION_0
        : isOfGeneration(table, 1) ? GENERATION_1 : RECORD;
  }

  private static boolean isOfGeneration(int table, int generation) {
    InferenceTables tables = InferenceTables.of(generation);
    return table == tables.entities().id()
        || table == tables.pages().id()
        || table == tables.keys().id()
        || table == tables.holders().id();
  }

  public boolean isGeneration() {
    return this == GENERATION_0 || this == GENERATION_1;
  }

  /** One bit for each of its tables. */
  public long tables() {
    long tables = 0;
    for (int table = 0; table < Table.MAX_TABLES; table++) {
      tables |= of(table) == this ? 1L << table : 0;
    }
    return tables;
  }

  /** What manifests call it. */
  int code() {
    return ALL.indexOf(this);
  }

  static TableFamily withCode(int code) {
    return ALL.get(code);
  }
}
