package coref.inference.schema;

import coref.dataflow.Table;
import coref.dataflow.Table.Kind;
import java.util.List;

/**
 * The tables of the query index. The module {@code query} writes and reads them. They are declared
 * beside {@link InferenceTables} because all tables share one range of ids.
 */
public final class IndexTables {
  /** The counts of those attribute terms of an entity for which its profile has no room. */
  public static final Table OVERFLOW_TERMS = new Table(32, "overflow terms", Kind.PACKED);

  /** Entity id to what search results show of the entity. */
  public static final Table PROFILES = new Table(33, "profiles", Kind.PACKED);

  /** Name to the first part of the list of the entities that have it. */
  public static final Table POSTING_HEADS = new Table(34, "namesakes", Kind.PACKED);

  /** The names, under keys by which similar ones are found. */
  public static final Table FUZZY_NAMES = new Table(35, "lexicon", Kind.GROUPED_TEXT);

  /** The rest of each long list of entities with one name. */
  public static final Table POSTING_TAILS = new Table(36, "more namesakes", Kind.GROUPED);

  /** Attribute term to the positions in a very long list whose entities have it. */
  public static final Table TERM_INDEX = new Table(37, "term index", Kind.GROUPED);

  /** The entities of a long list that have several mentions of its name, the largest first. */
  public static final Table POSTING_RANKS = new Table(38, "ranked namesakes", Kind.GROUPED);

  /** The feed of changes to entities. */
  public static final Table HISTORY = new Table(40, "history", Kind.PACKED);

  /**
   * During an epoch of several passes: handle to one more than the id of the mention's entity
   * before the epoch, or 0 if it is new.
   */
  public static final Table PREVIOUS_ENTITIES = new Table(42, "origins", Kind.PACKED);

  /** During an epoch of several passes: entity id to its size before the epoch. */
  public static final Table PREVIOUS_SIZES = new Table(43, "old sizes", Kind.PACKED);

  /**
   * Between the passes of an epoch: handle to the entity under which this index still has a mention
   * that has moved, or to nothing if it does not have the mention yet. It is empty in every
   * snapshot.
   */
  public static final Table POSTPONED_MENTIONS = new Table(44, "postponed moves", Kind.PACKED);

  /** An identifier, phone, e-mail or address to the first part of the list of its entities. */
  public static final Table VALUE_HEADS = new Table(45, "value heads", Kind.PACKED);

  /** The rest of each long list of entities with one value. */
  public static final Table VALUE_TAILS = new Table(46, "value tails", Kind.GROUPED);

  /** The entities of such a list that have several mentions with its value, the largest first. */
  public static final Table VALUE_RANKS = new Table(47, "value ranks", Kind.GROUPED);

  /** Entity id to the long lists of names and values that have the entity. */
  public static final Table LONG_LISTS = new Table(39, "long lists", Kind.PACKED);

  /** A long list's key to its largest entities, with their sizes. */
  public static final Table SIZE_HEADS = new Table(41, "size heads", Kind.PACKED);

  /** The other entities of each long list, with their sizes. */
  public static final Table SIZE_TAILS = new Table(50, "size tails", Kind.GROUPED);

  /** Those of them that have several mentions, the largest first. */
  public static final Table SIZE_RANKS = new Table(51, "size ranks", Kind.GROUPED);

  /** A filing's id to the handles of its first mentions. */
  public static final Table DOCUMENT_HEADS = new Table(48, "document heads", Kind.PACKED);

  /** The handles of the other mentions of each long filing. */
  public static final Table DOCUMENT_TAILS = new Table(49, "document tails", Kind.GROUPED);

  /** A source's name to how many mentions it has. */
  public static final Table SOURCES = new Table(207, "sources", Kind.PACKED);

  /** The names of an entity's sources that have no room in its profile, a page at a time. */
  public static final Table MORE_SOURCES = new Table(208, "more sources", Kind.PACKED);

  /** A bucket of handles and an epoch to the mentions that changed. */
  public static final Table MENTION_LOG = new Table(58, "mention log", Kind.PACKED);

  /** A bucket of entity ids and an epoch to the mentions that joined or left those entities. */
  public static final Table ENTITY_LOG = new Table(59, "entity log", Kind.PACKED);

  /** Epoch to its time and its running totals of changes. */
  public static final Table EPOCH_SUMMARIES = new Table(60, "epoch summaries", Kind.PACKED);

  /** A bucket of retired ids and an epoch to where those that it redirected had led before. */
  public static final Table REDIRECT_LOG = new Table(53, "redirect log", Kind.PACKED);

  /** A shard's first key to hashes of the keys of its mentions' attributes. */
  public static final Table ATTRIBUTE_KEYS = new Table(200, "attribute keys", Kind.PACKED);

  /** Those that tell of the past. They cannot be made again, so they belong to the record. */
  public static final List<Table> OF_THE_PAST =
      List.of(HISTORY, MENTION_LOG, ENTITY_LOG, EPOCH_SUMMARIES, REDIRECT_LOG);

  private IndexTables() {}
}
