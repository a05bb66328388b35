package coref.inference.rounds;

/** The kinds of message. Each is laid out beside the code that reads it. */
final class Channels {
  static final int MENTIONS = 0;
  static final int ARRIVALS = 1;
  static final int REVISIONS = 2;
  static final int POSTINGS = 3;
  static final int PAIRS = 4;
  static final int OFFERS = 5;
  static final int EDGES = 6;
  static final int VISITS = 7;
  static final int ENTITIES = 8;
  static final int ASSIGNMENTS = 9;
  static final int PAGE_REMOVALS = 10;
  static final int PAGE_MOVES = 11;
  static final int REVIVALS = 12;
  static final int USES = 13;
  static final int PAGES_TO_UNSEAL = 14;
  static final int MENTIONS_TO_UNSEAL = 15;
  static final int LIFTED = 22;
  static final int ESCORTS = 23;
  static final int WORDS = 24;
  static final int UNSETTLED = 29;
  static final int HOLDERS = 30;
  static final int SUSPECTS = 31;

  private Channels() {}
}
