package coref.inference.schema;

/** The kinds of message. Each is laid out beside the code that reads it. */
public final class MessageChannels {
  public static final int MENTIONS = 0;
  public static final int ARRIVALS = 1;
  public static final int REVISIONS = 2;
  public static final int POSTINGS = 3;
  public static final int PAIRS = 4;
  public static final int OFFERS = 5;
  public static final int EDGES = 6;
  public static final int VISITS = 7;
  public static final int ENTITIES = 8;
  public static final int ASSIGNMENTS = 9;
  public static final int PAGE_REMOVALS = 10;
  public static final int PAGE_MOVES = 11;
  public static final int REVIVALS = 12;
  public static final int USES = 13;
  public static final int PAGES_TO_UNSEAL = 14;
  public static final int MENTIONS_TO_UNSEAL = 15;
  public static final int LIFTED = 22;
  public static final int ESCORTS = 23;
  public static final int WORDS = 24;
  public static final int UNSETTLED = 29;
  public static final int HOLDERS = 30;
  public static final int SUSPECTS = 31;

  private MessageChannels() {}
}
