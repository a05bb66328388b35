package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Workers;
import java.util.List;

/** Runs the stages that bring the docket up to date, and names what they tally. */
public final class DecisionStages {
  /** Rulings that the epoch read. */
  public static final String RULINGS = "rulings";

  /** Mentions with decisions that the epoch revised. */
  public static final String RELEASED = "released";

  /** Mentions whose decisions are judged again. */
  public static final String SUMMONED = "summoned";

  /** The change in the number of decisions that stand. */
  public static final String STANDING = "decisions";

  /** The change in the number of those that are contradicted. */
  public static final String CONTRADICTED = "contradicted";

  /** How many an epoch can summon. One ruling concerns two circles, which always fit. */
  public static final int MOST_SUMMONED = 3 * MustLinkComponents.MOST_ENDS / 2;

  // The channels.
  static final int TO_HEAR = 16;
  static final int TO_REHEAR = 17;
  static final int TO_LOCATE = 18;
  static final int LOCATED = 19;
  static final int MENTION_ORDERS = 20;
  static final int ENTITY_ORDERS = 21;
  static final int QUARANTINED = 25;
  static final int MISSING = 26;
  static final int TIES = 31;

  private DecisionStages() {}

  /** Takes up the epoch's rulings and revisions, once every mention has its entity. */
  public static Counters hear(Workers workers) {
    Counters tally = workers.run(new SendDecisionsStage());
    tally.add(workers.run(new StoreDecisionsStage()));
    return tally;
  }

  /**
   * Judges the mentions that {@link #hear} summoned, and sends the next stage their {@link
   * RegroupRequest}s.
   */
  public static Counters rule(Workers workers, int generation) {
    workers.run(new LocateMentionsStage(generation));
    return workers.run(new ResolveConstraintsStage());
  }

  /** Derives the mentions' ties from the verdicts, and counts those that stand. */
  public static Counters rebuild(Workers workers) {
    Counters tally = workers.run(new ConstraintRebuild.SendConstraintsStage());
    workers.run(new ConstraintRebuild.StoreConstraintsStage());
    return tally;
  }

  /**
   * Enters an export's verdicts as they are, at the docket's shard, and returns their highest
   * ticket. A decision on mentions of two slices comes twice, and is entered once.
   */
  public static long restore(List<DecisionState> verdicts, Shard shard) {
    DecisionStoreWriter clerk = new DecisionStoreWriter(shard, new Counters());
    long highest = 0;
    for (DecisionState verdict : verdicts) {
      clerk.enter(clerk.verdictOn(verdict.decision()), verdict, verdict.made().ticket());
      highest = Math.max(highest, Math.max(verdict.lastMade(), verdict.revoked().ticket()));
    }
    clerk.finish();
    return highest;
  }

  /** Deletes the verdicts on mentions that were lost. The notes are parts of a list of losses. */
  public static Counters dropOrphans(Workers workers) {
    workers.run(new OrphanDecisionCleanup.AskForMentionsStage());
    workers.run(new OrphanDecisionCleanup.ReportMissingStage());
    return workers.run(new OrphanDecisionCleanup.DeleteOrphansStage());
  }
}
