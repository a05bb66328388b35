package coref.inference.schema;

/**
 * Every kind of message between stages. To find the stage that sends one and the stage that reads
 * it, look for the uses of its constant. The numbers are below 128, and are never stored.
 */
public final class MessageChannels {
  // Admitting, attaching and the rounds.
  public static final int MENTIONS = 0;
  public static final int NEW_MENTIONS = 1;
  public static final int REVISIONS = 2;
  public static final int KEY_UPDATES = 3;
  public static final int CANDIDATE_PAIRS = 4;
  public static final int SCORE_REQUESTS = 5;
  public static final int EDGES = 6;
  public static final int SUPER_ENTITY_MEMBERS = 7;
  public static final int ENTITIES = 8;
  public static final int ASSIGNMENTS = 9;
  public static final int PAGE_REMOVALS = 10;
  public static final int PAGE_MOVES = 11;
  public static final int PAGES_TO_EXPAND = 13;
  public static final int MENTIONS_TO_EXPAND = 14;
  public static final int PENDING_PROBES = 15;

  // Fitting the model.
  public static final int VALUE_SKETCHES = 16;
  public static final int WORDS = 17;

  // The idle search.
  public static final int BLOCK_MEMBERS = 18;
  public static final int SUSPECTS = 19;

  // Decisions.
  public static final int DECISION_EVENTS = 20;
  public static final int MENTIONS_TO_RECHECK = 21;
  public static final int MENTIONS_TO_LOCATE = 22;
  public static final int LOCATED_MENTIONS = 23;
  public static final int MENTION_REQUESTS = 24;
  public static final int ENTITY_REQUESTS = 25;
  public static final int QUARANTINED_MENTIONS = 26;
  public static final int MISSING_MENTIONS = 27;
  public static final int ERASED_MENTIONS = 28;
  public static final int CONSTRAINTS = 29;
  public static final int EXTRACTED_MENTIONS = 30;
  public static final int EXTRACTED_ENTITIES = 31;

  // Decisions on entities.
  public static final int BOUND_MENTIONS = 54;
  public static final int BINDING_REPORTS = 55;

  // The query index.
  public static final int PROFILE_DELTAS = 32;
  public static final int POSTING_DELTAS = 33;
  public static final int INDEXED_NAMES = 34;
  public static final int MENTION_FLOWS = 35;
  public static final int CHANGE_LISTS = 59;
  public static final int LOGGED_MENTIONS = 58;
  public static final int SHARED_TERMS = 49;
  public static final int TERM_REQUESTS = 50;
  public static final int VALUE_DELTAS = 51;
  public static final int DOCUMENT_DELTAS = 52;
  public static final int LONG_LISTS = 64;
  public static final int SIZE_DELTAS = 65;

  // Restoring an export.
  public static final int IMPORTED_ASSIGNMENTS = 36;
  public static final int IMPORTED_REDIRECTS = 37;
  public static final int IMPORTED_DECISION_STATES = 38;
  public static final int IMPORTED_QUARANTINE = 39;

  // Repairing the record after a loss.
  public static final int REPAIR_PAGES = 40;
  public static final int REPAIR_MEMBERS = 41;
  public static final int REPAIR_TYPES = 42;
  public static final int REPAIR_LOST = 43;
  public static final int REPAIR_VERDICTS = 44;
  public static final int REPAIR_NOT_ALONE = 45;
  public static final int REPAIR_CHANGES = 63;

  // Looking for false merges after a batch job.
  public static final int SAMPLED_PAGES = 46;
  public static final int SAMPLED_HANDLES = 47;
  public static final int SAMPLED_BODIES = 48;

  // Giving each mention a confidence after a batch job.
  public static final int CONFIDENCES = 56;

  // Finding the prolific entities.
  public static final int SAMPLED_VALUES = 57;

  // Refitting.
  public static final int ROWS_TO_MEASURE = 53;

  // Settling the ids, and keeping their histories.
  public static final int SHARE_MOVES = 60;
  public static final int ID_CLAIMS = 61;
  public static final int RENAMED_ENTITIES = 62;
  public static final int ARRIVALS = 100;
  public static final int ID_CHOICES = 101;
  public static final int ID_ALIASES = 102;
  public static final int ID_PERIODS = 103;
  public static final int LEFT_IDS = 104;
  public static final int IMPORTED_FORMER_IDS = 105;
  public static final int IMPORTED_ID_HISTORIES = 106;

  private MessageChannels() {}
}
