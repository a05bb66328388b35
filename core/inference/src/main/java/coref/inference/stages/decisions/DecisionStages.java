package coref.inference.stages.decisions;

import coref.dataflow.Counters;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.model.Decision;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs the stages that bring the {@link DecisionStore} up to date, and names their counters. */
public final class DecisionStages {
  /** The decisions on entities that begin or cease to stand. */
  public static final Report<DecisionEvent> REBINDINGS =
      Report.of("rebindings", DecisionEvent::writeTo, DecisionEvent::readFrom);

  /** The numbers of a batch's decisions on entities. */
  public static final Report<long[]> ON_ENTITIES = Report.ofLongs("decisions_on_entities");

  /** Decision events that the epoch read. */
  public static final String DECISION_EVENTS = "rulings";

  /** Mentions with decisions that the epoch revised. */
  public static final String RELEASED = "released";

  /** Mentions whose decisions are judged again. */
  public static final String RECHECKED = "summoned";

  /**
   * Positive if any {@linkplain InferenceTables#STALE_DECISIONS stale} decisions wait to be
   * rechecked.
   */
  public static final String STALE = "stale_decisions";

  /**
   * Positive if the pass has taken only a {@linkplain RegroupPlan step}, and decisions are still
   * broken. Passes without input have to follow at once, until one leaves this at zero.
   */
  public static final String UNFINISHED = "unfinished_steps";

  /** Decisions on entities that begin or cease to stand. */
  public static final String REBOUND = "entity_decisions";

  /** Positive if the {@link BindingQueue} has decisions to check. */
  public static final String TO_CHECK = "bindings_to_check";

  /** The change in the number of decisions that stand. */
  public static final String ACTIVE = "decisions";

  /** The change in the number of those that are contradicted. */
  public static final String CONTRADICTED = "contradicted";

  /** Decisions that the epoch revoked by itself, since a salvage had given up their mention. */
  public static final String ORPHANED = "orphaned_decisions";

  private DecisionStages() {}

  /** Processes the epoch's decision events and revisions, once every mention has its entity. */
  public static Counters storeDecisions(Workers workers) {
    Counters counters = workers.run(new SendDecisionsStage());
    counters.add(workers.run(new StoreDecisionsStage()));
    return counters;
  }

  /** Counts {@link #STALE} and {@link #TO_CHECK} on one shard. */
  public static void countStale(Shard shard, Counters counters) {
    shard.scan(
        InferenceTables.BINDINGS_TO_CHECK,
        (key, row) -> {
          counters.add(TO_CHECK, 1);
          return false;
        });
    shard.scan(
        InferenceTables.STALE_DECISIONS,
        (key, row) -> {
          counters.add(STALE, 1);
          return false;
        });
  }

  /** Takes the place of {@link #storeDecisions}. */
  public static Counters takeStaleDecisions(Workers workers) {
    return workers.run(new RecheckStaleDecisionsStage());
  }

  /** Derives the mentions' constraints from the decision states, and counts those that stand. */
  public static Counters rebuild(Workers workers, int generation) {
    Counters counters = workers.run(new ConstraintRebuild.SendConstraintsStage());
    workers.run(new ConstraintRebuild.StoreConstraintsStage(generation));
    workers.run(new ConstraintRebuild.MarkBrokenDecisionsStage());
    return counters;
  }

  /**
   * Enters an export's decision states as they are, at the decision store's shard, and returns
   * their highest ticket. A decision on mentions of two slices comes twice, and one with many notes
   * in parts; each is entered once.
   */
  public static long restore(List<DecisionState> states, Shard shard) {
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, new Counters());
    long highest = 0;
    Map<Decision, DecisionState> joined = new LinkedHashMap<>();
    states.forEach(state -> joined.merge(state.decision(), state, DecisionState::joinedWith));
    for (DecisionState state : joined.values()) {
      DecisionState before = writer.stateOf(state.decision());
      writer.put(before, state.joinedWith(before), state.made().ticket());
      highest = Math.max(highest, Math.max(state.lastMade(), state.revoked().ticket()));
    }
    writer.finish();
    return highest;
  }

  /**
   * Enters events that a damaged record may have lost. {@link #dropOrphans} must follow.
   *
   * @param requested by their ids, other decisions of which it is only known whether somebody last
   *     asked that they should stand. The notes list those of which the record says otherwise
   */
  public static Counters repeat(
      Workers workers, List<DecisionEvent> events, Map<String, Boolean> requested) {
    ByteWriter out = new ByteWriter();
    events.stream()
        .sorted(Comparator.comparingLong(event -> event.attribution().ticket()))
        .forEach(event -> event.writeTo(out));
    return workers.run(new RepeatDecisionsStage(out.toBytes(), new TreeMap<>(requested)));
  }

  /** Revokes the decisions on mentions that were lost. The notes are parts of a list of losses. */
  public static Counters dropOrphans(Workers workers, int generation) {
    workers.run(new OrphanDecisionCleanup.AskForMentionsStage());
    workers.run(new OrphanDecisionCleanup.ReportEntitiesStage(generation));
    return workers.run(new OrphanDecisionCleanup.RevokeOrphansStage());
  }
}
