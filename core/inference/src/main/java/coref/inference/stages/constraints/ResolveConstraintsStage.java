package coref.inference.stages.constraints;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.stages.constraints.ConstraintResolver.Node;
import coref.inference.stages.constraints.LocateMentionsStage.LocatedMention;
import coref.inference.stages.decisions.BindingQueue;
import coref.inference.stages.decisions.ChainSize;
import coref.inference.stages.decisions.DecisionBatch;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.DecisionStoreWriter;
import coref.inference.stages.decisions.MentionRole;
import coref.inference.stages.decisions.RecheckStaleDecisionsStage;
import coref.inference.stages.decisions.RecheckStaleDecisionsStage.Progress;
import coref.model.Decision;
import coref.model.factors.ConstraintFactor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges the decisions of a batch, and requests the next moves towards obeying them: those of a
 * {@link RegroupPlan} if the batch has mentions to regroup, and otherwise those of a {@link
 * GatherPlan}. The batch's decisions on entities are queued again until nothing has to move.
 *
 * <p>If the batch lacks something that its decisions connect, it only asks for a wider one.
 *
 * @param onEntities the numbers of the batch's decisions on entities
 * @param widenings how often the batch has been widened
 */
@SuppressWarnings("ArrayRecordComponent")
record ResolveConstraintsStage(
    long stepBytes, long chainBytes, long[] onEntities, int widenings, boolean mayJudgeAgain)
    implements Stage {
  /** Each takes three stages, so after so many a batch takes in all decisions on entities. */
  private static final int MAX_WIDENINGS = 8;

  /** Steps grow after so many, so that they are certain to end. */
  private static final int STEPS_TO_GROW = 256;

  /** A decision that stands, without the bulk of its decision state. */
  private record ActiveDecision(long key, long ticket, Decision decision, boolean inForce) {}

  @Override
  public Channels channels() {
    return LocatedBatch.CHANNELS
        .reads(LocateMentionsStage.ERASED_IDS, LocateMentionsStage.MISSING_IDS)
        .maySend(MentionRole.LocateRequest.CHANNEL)
        .maySend(RegroupRequest.CHANNEL, RegroupRequest.ENTITY_REQUESTS)
        .maySend(
            SendHoldersStage.ENTITY_TARGETS,
            SendHoldersStage.MENTION_TARGETS,
            SendHoldersStage.EXCLUSIONS);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (!DecisionStore.isAt(shard)) {
      return;
    }
    LocatedBatch batch = new LocatedBatch(onEntities, exchange);
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    endDecisionsOnAbsent(batch, writer, shard, exchange, counters);
    List<ActiveDecision> standing =
        activeOn(
            Stream.concat(
                    batch.mentions.keySet().stream(),
                    Arrays.stream(onEntities).mapToObj(Decision::subjectOf))
                .toList(),
            writer.store());
    List<Decision> decisions = standing.stream().map(ActiveDecision::decision).toList();
    List<LocatedMention> toRegroup = batch.toRegroup();
    Optional<DecisionBatch> wider =
        batch.widened(
            writer.store(),
            toRegroup.isEmpty() ? batch.bystandersInConflict(decisions) : List.of());
    if (wider.isPresent()) {
      if (widenings == MAX_WIDENINGS) {
        writer.store().forEachOnEntities(wider.get()::addOnEntities);
      }
      wider.get().sendToLocate(exchange, counters);
      counters.add(ConstraintStages.WIDENED, 1);
      return;
    }

    Map<Node, Map<Long, Long>> places = batch.places(decisions);
    Set<Decision> excess = new HashSet<>();
    ConstraintResolver resolver = resolve(batch, places, standing, excess);
    List<Decision> pairs = decisions.stream().filter(one -> !one.isOnEntities()).toList();
    ChainSize.store(List.copyOf(batch.mentions.keySet()), pairs, shard);
    if (storeOutcomes(standing, resolver, excess, batch, writer)
        && !excess.isEmpty()
        && mayJudgeAgain) {
      counters.add(ConstraintStages.JUDGED_AGAIN, 1);
      // The chains that are joined now may have values in common, and so room for more.
      RecheckStaleDecisionsStage.markToCheck(batch.mentions.keySet(), shard);
    }
    List<Decision> inForce = without(excess, pairs).stream().filter(resolver::isInForce).toList();
    Map<String, long[]> constraints = constraintsOf(batch, inForce);
    for (LocatedMention mention : batch.mentions.values()) {
      if (mention.role() == MentionRole.CHECKED
          && !mention.quarantined()
          && !mention.has(constraints.get(mention.id()))) {
        RecheckStaleDecisionsStage.markStale(List.of(mention.id()), shard);
      }
    }

    Progress progress = RecheckStaleDecisionsStage.takeProgress(shard);
    boolean checksAgain = true;
    if (!toRegroup.isEmpty()) {
      counters.add(ConstraintStages.REGROUPS, 1);
      regroup(batch, inForce, constraints, progress, shard, exchange, counters);
    } else if (onEntities.length > 0 && !RecheckStaleDecisionsStage.hasStale(shard)) {
      // Only now does every summary have its constraints, by which the sampler keeps groups whole.
      GatherPlan plan =
          new GatherPlan(batch, places, resolver, without(excess, decisions), chainBytes);
      checksAgain = !plan.isEmpty();
      if (checksAgain) {
        counters.add(ConstraintStages.GATHERS, 1);
        counters.add(ConstraintStages.MOVES_LEFT, plan.sendRequests(exchange, counters) ? 0 : 1);
      }
    }
    if (checksAgain && onEntities.length > 0) {
      Arrays.stream(onEntities).forEach(new BindingQueue(shard)::add);
      if (toRegroup.isEmpty()) {
        // No binding leads back to those that QueueBrokenStage has added.
        RecheckStaleDecisionsStage.markToCheck(batch.mentions.keySet(), shard);
      }
    }
    DecisionStages.countStale(shard, counters);
  }

  private static void endDecisionsOnAbsent(
      LocatedBatch batch,
      DecisionStoreWriter writer,
      Shard shard,
      Exchange exchange,
      Counters counters) {
    exchange.forEach(LocateMentionsStage.ERASED_IDS, (storeKey, id) -> writer.deleteAllOn(id));
    exchange.forEach(
        LocateMentionsStage.MISSING_IDS, (storeKey, id) -> revokeAllOn(id, writer, counters));
    if (counters.get(DecisionStages.ACTIVE) < 0) {
      // A bystander that no decision names any more returns to its class.
      batch.bystanders.values().stream()
          .flatMapToLong(one -> Arrays.stream(one.bindings()))
          .distinct()
          .forEach(new BindingQueue(shard)::add);
    }
  }

  /** Adds the decisions that give way to the heap to {@code excess}. Those overrule no other. */
  private ConstraintResolver resolve(
      LocatedBatch batch,
      Map<Node, Map<Long, Long>> places,
      List<ActiveDecision> standing,
      Set<Decision> excess) {
    Set<Decision> inForce =
        standing.stream()
            .filter(ActiveDecision::inForce)
            .map(ActiveDecision::decision)
            .collect(Collectors.toSet());
    List<Decision> left = standing.stream().map(ActiveDecision::decision).toList();
    while (true) {
      ConstraintResolver resolver = new ConstraintResolver(places.keySet(), left);
      List<Decision> upheld =
          left.stream().filter(one -> !one.isOnEntities() && resolver.isInForce(one)).toList();
      Set<Decision> further = ChainCapacity.excess(batch, upheld, inForce, stepBytes, chainBytes);
      if (further.isEmpty() && onEntities.length > 0) {
        further = new GatherPlan(batch, places, resolver, left, chainBytes).excess();
      }
      if (!excess.addAll(further)) {
        return resolver;
      }
      left = without(excess, left);
    }
  }

  private static List<Decision> without(Set<Decision> excess, List<Decision> decisions) {
    return decisions.stream().filter(one -> !excess.contains(one)).toList();
  }

  /** Returns whether any decision has come into force, or gone out of it. */
  private static boolean storeOutcomes(
      List<ActiveDecision> standing,
      ConstraintResolver resolver,
      Set<Decision> excess,
      LocatedBatch batch,
      DecisionStoreWriter writer) {
    EntityOutcomes outcomes = new EntityOutcomes(batch);
    boolean changed = false;
    for (ActiveDecision one : standing) {
      Decision decision = one.decision;
      DecisionState before = writer.store().state(one.key);
      DecisionState after =
          decision.isOnEntities()
              ? outcomes.update(before, resolver.against(decision))
              : before.withOutcome(
                  resolver.isInForce(decision) && !excess.contains(decision),
                  resolver.against(decision));
      if (!after.inForce() && decision.mentions().stream().anyMatch(batch::isWithdrawn)) {
        after = after.asWaiting();
      }
      changed |= after.inForce() != before.inForce();
      if (decision.isOnEntities() && outcomes.bindsNone(decision)) {
        if (before.extent().erased()) {
          writer.delete(one.key, before);
        } else {
          // A salvage has given up its mentions while it waited in the log.
          writer.replace(one.key, before, before.orphaned());
        }
      } else if (!after.equals(before)) {
        writer.replace(one.key, before, after);
      }
    }
    writer.finish();
    return changed;
  }

  /** What the summary of each of the batch's mentions has to carry. */
  private static Map<String, long[]> constraintsOf(LocatedBatch batch, List<Decision> inForce) {
    Map<String, LongArrayList> ends = new HashMap<>();
    for (Decision pair : inForce) {
      pair.mentions()
          .forEach(
              id ->
                  ends.computeIfAbsent(id, absent -> new LongArrayList(1))
                      .add(pair.constraintEnd(id)));
    }
    Map<String, long[]> constraints = new HashMap<>();
    batch.mentions.forEach(
        (id, mention) ->
            constraints.put(
                id,
                ConstraintFactor.withBindings(
                    ends.getOrDefault(id, new LongArrayList(0)).toLongArray(),
                    mention.bindings())));
    return constraints;
  }

  private void regroup(
      LocatedBatch batch,
      List<Decision> inForce,
      Map<String, long[]> constraints,
      Progress progress,
      Shard shard,
      Exchange exchange,
      Counters counters) {
    List<LocatedMention> mentions = batch.toRegroup();
    List<long[]> ends = mentions.stream().map(one -> constraints.get(one.id())).toList();
    // A step can show that a finished chain has room for more.
    boolean reopened =
        mentions.stream()
            .anyMatch(
                one ->
                    progress.finished().contains(one.id()) && !one.has(constraints.get(one.id())));
    Set<String> finished = reopened ? Set.of() : progress.finished();
    long bytes = stepBytes * (1 + progress.steps() / STEPS_TO_GROW);
    RegroupPlan plan = new RegroupPlan(mentions, ends, inForce, finished, bytes, chainBytes);
    plan.sendRequests(exchange);
    if (!plan.isLastStep()) {
      RecheckStaleDecisionsStage.markUnfinished(
          mentions.stream().map(LocatedMention::id).toList(),
          new Progress(progress.steps() + 1, plan.finished()),
          shard);
      counters.add(DecisionStages.UNFINISHED, 1);
    }
    Map<String, Long> anchors = plan.anchors();
    anchors.keySet().removeAll(finished);
    Map<String, Long> bystanders =
        Stream.concat(batch.bystanders.values().stream(), batch.mentions.values().stream())
            .filter(one -> one.role() != MentionRole.REGROUPED || finished.contains(one.id()))
            .collect(Collectors.toMap(LocatedMention::id, LocatedMention::entity));
    markBrokenByAnchors(inForce, anchors, bystanders, shard);
  }

  /**
   * A mention may be put into the entity of a bystander. A later batch has both, and parts them.
   */
  private static void markBrokenByAnchors(
      List<Decision> decisions,
      Map<String, Long> anchors,
      Map<String, Long> bystanders,
      Shard shard) {
    for (Decision decision : decisions) {
      for (String id : decision.mentions()) {
        if (decision.kind() == Decision.Kind.DIFFERENT
            && anchors.containsKey(id)
            && anchors.get(id).equals(bystanders.get(decision.other(id)))) {
          RecheckStaleDecisionsStage.markStale(decision.mentions(), shard);
        }
      }
    }
  }

  /** No export would verify while a decision stands on a mention that it does not have. */
  private static void revokeAllOn(String missing, DecisionStoreWriter writer, Counters counters) {
    for (ActiveDecision one : activeOn(List.of(missing), writer.store())) {
      DecisionState before = writer.store().state(one.key);
      writer.replace(one.key, before, before.orphaned());
      counters.add(DecisionStages.ORPHANED, 1);
    }
  }

  /** The oldest first. */
  private static List<ActiveDecision> activeOn(List<String> subjects, DecisionStore store) {
    Map<Long, ActiveDecision> found = new LinkedHashMap<>();
    for (String subject : subjects) {
      store
          .statesOn(subject)
          .forEach(
              (key, state) -> {
                if (state.isActive()) {
                  found.putIfAbsent(
                      key,
                      new ActiveDecision(
                          key, state.made().ticket(), state.decision(), state.inForce()));
                }
              });
    }
    List<ActiveDecision> standing = new ArrayList<>(found.values());
    standing.sort(Comparator.comparingLong(ActiveDecision::ticket));
    return standing;
  }
}
