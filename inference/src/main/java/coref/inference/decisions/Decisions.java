package coref.inference.decisions;

import coref.inference.stage.Tally;
import coref.inference.stage.Workers;

/** Drives the stages that bring the docket up to date. */
public final class Decisions {
  /** Rulings that the epoch read. */
  public static final String RULINGS = "rulings";

  /** The change in the number of decisions that stand. */
  public static final String STANDING = "decisions";

  /** The change in the number of those that are contradicted. */
  public static final String CONTRADICTED = "contradicted";

  /** Mentions with decisions that the epoch revised. */
  static final String RELEASED = "released";

  /** Mentions whose decisions are judged again. */
  static final String SUMMONED = "summoned";

  // The channels.
  static final int TO_HEAR = 16;
  static final int TO_REHEAR = 17;
  static final int TO_LOCATE = 18;
  static final int LOCATED = 19;
  static final int MENTION_ORDERS = 20;
  static final int ENTITY_ORDERS = 21;

  private Decisions() {}

  /** Whether an epoch that has tallied this so far has anything to {@link #judge}. */
  public static boolean arePending(Tally tally) {
    return tally.get(RULINGS) + tally.get(RELEASED) > 0;
  }

  /**
   * Takes up the epoch's rulings and revisions, once every mention has its entity.
   *
   * @return whether {@link Order}s are on their way to the next stage
   */
  public static boolean judge(Workers workers, int generation, Tally tally) {
    tally.add(workers.run(new Submit()));
    Tally heard = workers.run(new Hear());
    tally.add(heard);
    if (heard.get(SUMMONED) == 0) {
      return false;
    }
    workers.run(new Locate(generation));
    tally.add(workers.run(new Rule()));
    return true;
  }
}
