package coref.inference.schema;

/** The kinds of message. Each is laid out beside the code that reads it. */
public final class MessageChannels {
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
  public static final int REDIRECT_REMOVALS = 12;
  public static final int VALUE_SKETCHES = 13;
  public static final int PAGES_TO_EXPAND = 14;
  public static final int MENTIONS_TO_EXPAND = 15;
  public static final int EXTRACTED_MENTIONS = 22;
  public static final int EXTRACTED_ENTITIES = 23;
  public static final int WORDS = 24;
  public static final int PENDING_PROBES = 29;
  public static final int BLOCK_MEMBERS = 30;
  public static final int SUSPECTS = 31;

  private MessageChannels() {}
}
