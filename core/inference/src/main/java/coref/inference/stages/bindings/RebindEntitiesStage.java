package coref.inference.stages.bindings;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.BindingQueue;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.ErasedBindings;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.stages.decisions.RecheckStaleDecisionsStage;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Model;
import coref.model.Summary;
import coref.model.factors.Bindings;
import coref.model.factors.ConstraintFactor;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Changes the counts of bindings in the entities' summaries, in place. No mention is read or moved.
 * The decision store has the mentions that are set apart regrouped, as it has those of any other
 * decision.
 *
 * @param rescoring of the generation that a refit is filling, or null
 */
record RebindEntitiesStage(RoundContext context, RoundContext rescoring) implements Stage {
  /** The mention with this handle, or those on this page, gain or lose an end. */
  private record Target(int generation, long entity, long handleOrPage, long end) {}

  private record Delta(int generation, long handleOrPage, long end, long mentions) {
    static Delta read(ByteReader in) {
      return new Delta(in.count(), in.fixed64(), in.fixed64(), in.signed());
    }
  }

  /** Adds up the changes of one shard's mentions. */
  static final class Sender {
    private final Map<Target, Long> deltas = new LinkedHashMap<>();
    private final Map<Integer, ShardLookup> generations = new TreeMap<>();
    private final LongSet toCheck = new LongLinkedOpenHashSet();
    private final int live;
    private final Shard shard;
    private final Exchange exchange;

    Sender(RoundContext context, RoundContext rescoring, Shard shard, Exchange exchange) {
      this.live = context.generation();
      this.shard = shard;
      this.exchange = exchange;
      generations.put(live, new ShardLookup(shard, context.tables()));
      if (rescoring != null) {
        generations.put(rescoring.generation(), new ShardLookup(shard, rescoring.tables()));
      }
    }

    /** Gives the mention's summary these bindings. */
    void rebind(long handle, long[] bindings) {
      if (MentionConstraints.previous(shard, handle) != null) {
        // This pass has released it, so it gets its constraints by being regrouped.
        recheck(
            handle, handle, bindings.length + MentionConstraints.current(shard, handle).length > 0);
      } else {
        rebindInPlace(handle, bindings);
      }
    }

    void rebindInPlace(long handle, long[] bindings) {
      long[] constraints = MentionConstraints.current(shard, handle);
      MentionConstraints.put(shard, handle, ConstraintFactor.withBindings(constraints, bindings));
      long[] before = ConstraintFactor.bindingsIn(constraints);
      count(handle, bindings, LongList.of(before), 1);
      count(handle, before, LongList.of(bindings), -1);
      toCheck.addAll(LongList.of(bindings));
      if (ConstraintFactor.pairEnds(constraints).length > 0
          && !LongList.of(bindings).containsAll(LongList.of(before))) {
        recheck(handle, handle, true); // The decision that has ended may have contradicted its own.
      }
    }

    private void count(long handle, long[] ends, LongList except, long sign) {
      for (long end : ends) {
        if (except.contains(end)) {
          continue;
        }
        generations.forEach(
            (generation, lookup) -> {
              Assignment at = lookup.assignment(handle);
              if (at != null) {
                long place = at.page() == EntityIds.NONE ? handle : at.page();
                deltas.merge(new Target(generation, at.entity(), place, end), sign, Long::sum);
              }
            });
        if (Bindings.isSetApart(end)) {
          recheck(handle, end, sign > 0);
        }
      }
    }

    /**
     * Has the mention regrouped.
     *
     * @param batch alike for those that are to be regrouped together
     * @param always false to pass it over unless a decision names it, which may have been overruled
     */
    private void recheck(long handle, long batch, boolean always) {
      exchange
          .send(MessageChannels.MENTIONS_TO_RECHECK, DecisionStore.FIRST_KEY)
          .string(generations.get(live).idAt(handle))
          .fixed64(batch)
          .varint(always ? 1 : 0);
    }

    void flush() {
      toCheck.forEach(
          (long end) ->
              exchange.send(MessageChannels.CONSTRAINTS, DecisionStore.FIRST_KEY).fixed64(end));
      deltas.forEach(
          (target, mentions) ->
              exchange
                  .send(MessageChannels.BOUND_MENTIONS, target.entity)
                  .varint(target.generation)
                  .fixed64(target.handleOrPage)
                  .fixed64(target.end)
                  .signed(mentions));
    }
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    exchange.forEachKey(
        MessageChannels.BOUND_MENTIONS,
        Delta::read,
        (entity, deltas) -> {
          List<Delta> live =
              deltas.stream().filter(it -> it.generation == context.generation()).toList();
          deltas.removeIf(it -> it.generation == context.generation());
          if (!live.isEmpty()) {
            counters.add(CounterNames.GAIN, rewrite(entity, live, context, shard, exchange));
          }
          if (!deltas.isEmpty()) {
            counters.add(
                BindingStages.RESCORED_GAIN, rewrite(entity, deltas, rescoring, shard, exchange));
          }
        });
    ErasedBindings.apply(shard, exchange, counters);
    markToRegroup(shard, exchange);
    exchange.forEach(
        MessageChannels.CONSTRAINTS, (storeKey, in) -> new BindingQueue(shard).add(in.fixed64()));
    DecisionStages.countStale(shard, counters);
  }

  private static void markToRegroup(Shard shard, Exchange exchange) {
    Map<Long, List<String>> batches = new LinkedHashMap<>();
    exchange.forEach(
        MessageChannels.MENTIONS_TO_RECHECK,
        (storeKey, in) -> {
          String id = in.string();
          long batch = in.fixed64();
          if (in.varint() == 1 || new DecisionStore(shard).keysOn(id).length > 0) {
            batches.computeIfAbsent(batch, absent -> new ArrayList<>()).add(id);
          }
        });
    batches.values().forEach(ids -> RecheckStaleDecisionsStage.markStale(ids, shard));
  }

  /** Returns the change in its score. */
  private static long rewrite(
      long id, List<Delta> deltas, RoundContext context, Shard shard, Exchange exchange) {
    Model model = context.model();
    StoredEntity entity = context.load(id, shard, model);
    long before = entity.summary().score();
    Map<Long, List<Delta>> byPlace =
        deltas.stream().collect(Collectors.groupingBy(Delta::handleOrPage));
    List<MoveUnit> units = new ArrayList<>();
    for (MoveUnit unit : entity.units()) {
      Summary summary = unit.summary();
      Map<Long, Long> changes = new TreeMap<>();
      for (long place : placesOf(unit)) {
        byPlace
            .getOrDefault(place, List.of())
            .forEach(delta -> changes.merge(delta.end, delta.mentions, Long::sum));
      }
      changes.forEach(
          (end, mentions) -> {
            summary.bind(end, mentions);
            if (mentions < 0 && !context.rescoring()) {
              new ResampleFreedStage.Freed(placesOf(unit)[0], end, -mentions).send(id, exchange);
            }
          });
      // A mention's unit may keep its summary as it was packed.
      units.add(
          unit.isCollapsed()
              ? unit
              : MoveUnit.mention(id, unit.handle(), summary, unit.unpublished()));
    }
    Summary sum = UnpackedEntity.of(units, model).summary();
    shard.put(
        context.tables().entities(),
        id,
        StoredEntity.row(units, sum, entity.published(), context.epoch()));
    return sum.score() - before;
  }

  /** Its handle, or else its pages. */
  static long[] placesOf(MoveUnit unit) {
    return unit.isCollapsed()
        ? unit.pages().stream().mapToLong(EntityMembers.MemberPage::id).toArray()
        : new long[] {unit.handle()};
  }
}
