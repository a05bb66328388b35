package coref.store.snapshot;

import coref.model.Model;
import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;

/**
 * The versions of all that a snapshot stores. A build rebuilds the derived tables of any snapshot
 * whose format is not its own, and refuses one that is newer. See docs/upgrading.md.
 *
 * @param record of the log, the segment files and the tables of {@link TableFamily#RECORD}. These
 *     are never derived again, so a build has to read every older version of them
 * @param tables of the layout and meaning of the derived tables: the higher of {@code generations}
 *     and {@code directory}
 * @param model of the model's bytes, features, summaries and keys
 * @param words a fingerprint of the normal form under which the query index files names and values
 * @param generations what {@code tables} was raised to when the summaries or the blocking index
 *     last changed
 * @param directory the same for {@link TableFamily#DIRECTORY}
 */
public record FormatVersions(
    int record, int tables, int model, long words, int generations, int directory)
    implements Serializable {
  private static final int RECORD = 11;

  /**
   * The version of admission's rule for strangers: the model format that came with its last change.
   * Backups name the model format of each epoch. {@code RuleVersionTest} keeps it true.
   */
  private static final int STRANGER_RULE_SINCE_MODEL = 37;

  // When a derived table changes, set its family's number to one above the higher of these two.
  private static final int GENERATIONS = 16;
  private static final int DIRECTORY = 18;

  /** {@code SearchNameTest} keeps it true. It changes with ICU's transliterations, too. */
  private static final long WORDS = -1641794256829684097L;

  public static final FormatVersions CURRENT =
      new FormatVersions(
          RECORD, Math.max(GENERATIONS, DIRECTORY), Model.format(), WORDS, GENERATIONS, DIRECTORY);

  /** That of the snapshots which name none. They have the history of changes in the directory. */
  public static final FormatVersions FIRST = new FormatVersions(1, 0, 0, 0);

  /** A manifest before version 5 has one number for all derived tables. */
  public FormatVersions {
    generations = generations == 0 ? tables : generations;
    directory = directory == 0 ? tables : directory;
  }

  public FormatVersions(int record, int tables, int model, long words) {
    this(record, tables, model, words, tables, tables);
  }

  /** The families that this build writes otherwise. */
  public List<TableFamily> outdated() {
    return Arrays.stream(TableFamily.values()).filter(family -> !isCurrent(family)).toList();
  }

  /** Whether a derived family is among them. */
  public boolean needsRebuild() {
    return outdated().stream().anyMatch(family -> family != TableFamily.RECORD);
  }

  /**
   * Whether this build can look up and search. Those read the directory and the entities' members,
   * but neither the model nor a summary.
   */
  public boolean isSearchable() {
    return generations == CURRENT.generations && isCurrent(TableFamily.DIRECTORY);
  }

  /** Whether the record says which mentions each id has named in each snapshot. */
  public boolean hasIdHistories() {
    return record >= 10;
  }

  /**
   * Whether gaps among the numbers of a filing's parties are noted block by block, and no party is
   * guessed to be an erased one.
   */
  public static boolean numbersPartiesAsToday(int model) {
    return model > 37;
  }

  /** Whether a source's name went in front of its filings too, unless the sender shared them. */
  public static boolean namesSourcesOfFilings(int model) {
    return model > 32;
  }

  /** Whether it says which mentions an id named before the merges that it has survived. */
  public boolean hasMergeSides() {
    return record >= 8;
  }

  /** Whether it tells corrections from strangers as this build does. */
  public boolean judgesRowsAsToday() {
    return judgesRowsAsToday(model);
  }

  public static boolean judgesRowsAsToday(int model) {
    return model >= STRANGER_RULE_SINCE_MODEL;
  }

  private boolean isCurrent(TableFamily family) {
    return switch (family) {
      case RECORD -> record == CURRENT.record;
      case GENERATION_0, GENERATION_1 ->
          generations == CURRENT.generations && model == CURRENT.model;
      case DIRECTORY -> directory == CURRENT.directory && words == CURRENT.words;
    };
  }

  /** The data was written by a newer build. */
  public static final class FormatTooNewException extends IOException {
    private static final long serialVersionUID = 1L;

    public FormatTooNewException(String found, String readable) {
      super(
          ("the data was written by a newer version of coref (format %s; this version reads up to"
                  + " %s). Run that version, or a later one. Nothing was changed")
              .formatted(found, readable));
    }
  }

  /** Fails if any part is newer than this build's. */
  public void requireReadable() throws FormatTooNewException {
    if (record > CURRENT.record || tables > CURRENT.tables || model > CURRENT.model) {
      throw new FormatTooNewException(label(), CURRENT.label());
    }
  }

  /** As operators see it. */
  public String label() {
    return record + "." + tables + "." + model;
  }
}
