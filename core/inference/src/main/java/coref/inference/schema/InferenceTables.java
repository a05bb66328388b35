package coref.inference.schema;

import coref.dataflow.Table;
import coref.dataflow.Table.Kind;
import java.util.List;

/**
 * The tables of inference. Those that depend on the model come in two generations, so that a refit
 * can fill one while epochs go on in the other.
 *
 * @param assignments handle to {@link Assignment}
 * @param entities entity id to the entity's members and summaries
 * @param pages page id to the handles of up to a few thousand members of a large entity
 * @param keys the blocking index: key to the entities that hold it
 * @param holders short hashes of each mention's name and identifier, packed by bucket and pass
 */
public record InferenceTables(
    Table assignments, Table entities, Table pages, Table keys, Table holders) {
  /** Handle to the mention that is resolved under its id. */
  public static final Table MENTIONS = new Table(0, "mentions", Kind.TEXT);

  /** The winning body of each revision that a higher one replaced. */
  public static final Table SUPERSEDED = new Table(1, "superseded", Kind.TEXT);

  /**
   * Each body that lost to another with the same id and revision, or to another party. A {@link
   * ConflictCause} may follow it.
   */
  public static final Table CONFLICTS = new Table(2, "conflicts", Kind.TEXT);

  /**
   * Retired entity id to its {@link Redirect}. If the id has no history, its successor may be
   * retired in turn.
   */
  public static final Table REDIRECTS = new Table(3, "redirects", Kind.PACKED);

  /**
   * Handle to {@link MentionChange}, for each mention that this epoch added, revised or reassigned,
   * or erased. An erased one has a replaced body, and no assignment any more.
   */
  public static final Table CHANGES = new Table(4, "changes", Kind.SCRATCH);

  /**
   * Entity id to the keys by which it has candidates that no round has scored yet. An empty row has
   * it sampled again, and stands for all of its keys.
   */
  public static final Table UNSETTLED = new Table(5, "restless", Kind.PACKED);

  /** The summary of each new mention, while its keys are being looked up. */
  public static final Table PENDING_MENTIONS = new Table(6, "arrivals", Kind.SCRATCH);

  /** Handle to {@link QuarantineEntry}, for each mention that is resolved as a placeholder. */
  public static final Table QUARANTINE = new Table(7, "quarantine", Kind.PACKED);

  /** Handle to the {@link ErasedId} of each mention that was erased. It is kept for good. */
  public static final Table ERASED = new Table(24, "erased", Kind.PACKED);

  /**
   * The handles of the mentions that this pass erases. A row is empty unless its mention had been
   * withdrawn before.
   */
  public static final Table ERASING = new Table(25, "erasing", Kind.SCRATCH);

  /**
   * Between the passes of an epoch: the handles of the erased ids that still have conflicts or old
   * revisions, with empty rows. It is empty in every snapshot.
   */
  public static final Table ERASED_WITH_BODIES = new Table(27, "erased with bodies", Kind.PACKED);

  /** The state of each decision, newest first. */
  public static final Table DECISION_STATES = new Table(8, "verdicts", Kind.PACKED);

  /** The keys of the contradicted decisions, with empty rows. */
  public static final Table CONTRADICTED_DECISIONS = new Table(9, "contradicted", Kind.PACKED);

  /** A hash of a mention's id to the keys of the decisions on it. Two mentions may share a row. */
  public static final Table DECISIONS_BY_MENTION = new Table(10, "decided", Kind.PACKED);

  /**
   * What is still to be rechecked. After a rebuild: the keys of decisions, with empty rows. For
   * further batches of this pass: rows of mentions' ids. A pass rechecks all, since the score is
   * inexact until then.
   */
  public static final Table STALE_DECISIONS = new Table(26, "stale decisions", Kind.PACKED);

  /**
   * A hash of a mention's id to the size of its chain of "same", as it was last judged. Only the
   * refusal of further decisions depends on it, so a row may be missing.
   */
  public static final Table CHAIN_SIZES = new Table(28, "chain sizes", Kind.PACKED);

  /** Handle to constraints, for each mention that was ever decided on. */
  public static final Table CONSTRAINTS = new Table(11, "ties", Kind.PACKED);

  /** Handle to its constraints in the snapshot before, if this epoch changed them. */
  public static final Table PREVIOUS_CONSTRAINTS = new Table(12, "retied", Kind.SCRATCH);

  /** The mail of a day's earlier parts, until its last part has been read. */
  public static final Table HELD_MAIL = new Table(230, "held mail", Kind.SCRATCH);

  /** The epoch's decision events, until they are sent to the shard that stores decisions. */
  public static final Table PENDING_DECISIONS = new Table(13, "rulings", Kind.SCRATCH);

  /** Value to a sketch of who has it. No score depends on it, so it may be lost or cleared. */
  public static final Table VALUE_SKETCHES = new Table(14, "bearers", Kind.PACKED);

  /** The identifiers among those that many entities share, with empty rows. It may be lost too. */
  public static final Table SHARED_IDENTIFIERS = new Table(31, "shared identifiers", Kind.PACKED);

  /** The handles of the mentions whose sub-entities the next epoch takes apart. */
  public static final Table MENTIONS_TO_EXPAND = new Table(15, "unsealing", Kind.PACKED);

  /** After a batch job: handle to a mention's confidence, in hundredths. No file ever has it. */
  public static final Table CONFIDENCES = new Table(57, "confidences", Kind.SCRATCH);

  /** Handle to its ends of the decisions on entities that stand. */
  public static final Table BINDINGS = new Table(54, "bindings", Kind.PACKED);

  /** The numbers of the decisions on entities that this epoch has still to check, under a hash. */
  public static final Table BINDINGS_TO_CHECK = new Table(55, "bindings to check", Kind.PACKED);

  /** Only records before format 7 have rows in it, which an upgrade deletes. */
  public static final Table OBSOLETE = new Table(56, "obstructed", Kind.PACKED);

  /** Handle to the mention's {@link FormerIds}. */
  public static final Table FORMER_IDS = new Table(61, "former ids", Kind.PACKED);

  /** Entity id, live or retired, to its {@link IdHistory}. */
  public static final Table ID_HISTORIES = new Table(62, "id shares", Kind.PACKED);

  /** Handle to the {@link Withdrawal} of each id that has had one. */
  public static final Table WITHDRAWALS = new Table(72, "withdrawals", Kind.TEXT);

  /**
   * The handles of the mentions whose filing may be that of another source too, with empty rows. Up
   * to version 0.2.0 a source's name went only in front of ids. A row ends when its mention is sent
   * again in that filing.
   */
  public static final Table AMBIGUOUS_FILINGS = new Table(73, "ambiguous filings", Kind.PACKED);

  /**
   * From a restore to a time until its first epoch: the ids that skipped snapshots have made
   * ambiguous, each with the epoch before those.
   */
  public static final Table IDS_IN_DOUBT = new Table(80, "ids in doubt", Kind.PACKED);

  /** They belong to the record, though their ids lie among those of the query index. */
  public static final List<Table> FURTHER_OF_RECORD =
      List.of(BINDINGS, BINDINGS_TO_CHECK, OBSOLETE, FORMER_IDS, ID_HISTORIES);

  private static final List<InferenceTables> GENERATIONS = List.of(declare(0), declare(1));

  /** The two generations have the ids 16 to 23, 29 and 30. */
  public static InferenceTables of(int generation) {
    return GENERATIONS.get(generation);
  }

  private static InferenceTables declare(int generation) {
    int first = 16 + 4 * generation;
    return new InferenceTables(
        new Table(first, "assignments", Kind.PACKED),
        new Table(first + 1, "entities", Kind.PACKED),
        new Table(first + 2, "pages", Kind.PACKED),
        new Table(first + 3, "keys", Kind.PACKED),
        new Table(29 + generation, "value holders", Kind.PACKED));
  }
}
