package coref.inference.stages.bindings;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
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
  /** Has the decision store queue the decision of an end. */
  private static final Channel<Long> ENDS_TO_CHECK = Channel.ofLong("ends_to_check");

  /** The mention with this handle, or those on this page, gain or lose an end. */
  private record Target(int generation, long entity, long handleOrPage, long end) {}

  private record Delta(int generation, long handleOrPage, long end, long mentions) {
    static final Channel<Delta> CHANNEL =
        Channel.of(
            "binding_deltas",
            (it, out) ->
                out.varint(it.generation)
                    .fixed64(it.handleOrPage)
                    .fixed64(it.end)
                    .signed(it.mentions),
            in -> new Delta(in.count(), in.fixed64(), in.fixed64(), in.signed()));
  }

  /** See {@link Sender#recheck}. */
  private record Recheck(String id, long batch, boolean always) {
    static final Channel<Recheck> CHANNEL =
        Channel.of(
            "rebound_mentions",
            (it, out) -> out.string(it.id).fixed64(it.batch).varint(it.always ? 1 : 0),
            in -> new Recheck(in.string(), in.fixed64(), in.varint() == 1));
  }

  /** Adds up the changes of one shard's mentions. */
  static final class Sender {
    /** What a stage that makes an instance has to declare. */
    static final Channels CHANNELS =
        new Channels().sends(Delta.CHANNEL, Recheck.CHANNEL, ENDS_TO_CHECK);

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
      String id = generations.get(live).idAt(handle);
      exchange.send(Recheck.CHANNEL, DecisionStore.FIRST_KEY, new Recheck(id, batch, always));
    }

    void flush() {
      toCheck.forEach((long end) -> exchange.send(ENDS_TO_CHECK, DecisionStore.FIRST_KEY, end));
      deltas.forEach(
          (target, mentions) ->
              exchange.send(
                  Delta.CHANNEL,
                  target.entity,
                  new Delta(target.generation, target.handleOrPage, target.end, mentions)));
    }
  }

  @Override
  public Channels channels() {
    return new Channels()
        .reads(Delta.CHANNEL, Recheck.CHANNEL, ENDS_TO_CHECK, ErasedBindings.REPORTS)
        .maySend(ResampleFreedStage.Freed.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    exchange.forEachKey(
        Delta.CHANNEL,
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
    exchange.forEach(ENDS_TO_CHECK, (storeKey, end) -> new BindingQueue(shard).add(end));
    DecisionStages.countStale(shard, counters);
  }

  private static void markToRegroup(Shard shard, Exchange exchange) {
    Map<Long, List<String>> batches = new LinkedHashMap<>();
    exchange.forEach(
        Recheck.CHANNEL,
        (storeKey, mention) -> {
          if (mention.always || new DecisionStore(shard).keysOn(mention.id).length > 0) {
            batches.computeIfAbsent(mention.batch, absent -> new ArrayList<>()).add(mention.id);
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
