package coref.store.snapshot;

import coref.dataflow.TableSet;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import java.util.List;

/**
 * Tables that share files. Those that are outdated together are kept together, so that they are
 * deleted as whole files, and clearing out one family never rewrites another.
 *
 * <p>Files name tables by their ids alone, so the id decides the family:
 *
 * <pre>
 *   0 to  63  mixed, and all taken
 *  64 to 127  the record
 * 128 to 159  generation 0
 * 160 to 191  generation 1
 * 192 to 223  the directory
 * 224 to 255  scratch tables, which reach no file
 * </pre>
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
  private static final int FIRST_IN_RANGES = 64;
  private static final int IDS_PER_RANGE = 32;
  private static final List<TableFamily> RANGES =
      List.of(RECORD, RECORD, GENERATION_0, GENERATION_1, DIRECTORY, RECORD);
  private static final TableSet FURTHER_OF_RECORD =
      TableSet.of(IndexTables.OF_THE_PAST).union(TableSet.of(InferenceTables.FURTHER_OF_RECORD));
  private static final List<TableFamily> ALL = List.of(values());
  private static final List<TableSet> TABLES =
      ALL.stream()
          .map(family -> TableSet.ofIds(TableSet.ALL.ids().filter(id -> of(id) == family)))
          .toList();

  /** The family of the table with this id. */
  public static TableFamily of(int table) {
    if (table >= FIRST_IN_RANGES) {
      return RANGES.get((table - FIRST_IN_RANGES) / IDS_PER_RANGE);
    }
    if (table >= FIRST_OF_DIRECTORY && !FURTHER_OF_RECORD.contains(table)) {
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

  public TableSet tables() {
    return TABLES.get(ordinal());
  }

  /** What manifests call it. */
  int code() {
    return ALL.indexOf(this);
  }

  static TableFamily withCode(int code) {
    return ALL.get(code);
  }
}
