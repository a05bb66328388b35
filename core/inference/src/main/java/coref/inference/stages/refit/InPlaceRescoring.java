package coref.inference.stages.refit;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.blocking.ValueHolders;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.stages.rounds.BlockingStage;
import coref.inference.subentities.MoveUnit;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.EntityUpdates;
import coref.inference.updates.SummaryCombiner;
import coref.inference.updates.SummaryRevision;
import coref.model.Model;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Exchanges a model for one that summarizes the mentions of only a few entities otherwise. Those
 * are built again as a refit would build them, but in the tables in use, so it needs next to no
 * room. Nothing is moved, and the next epoch searches from them.
 */
final class InPlaceRescoring {
  private static final Report<Long> CHANGED = Report.ofLong("entities_to_rescore");

  private InPlaceRescoring() {}

  /** Both contexts are for rescoring, and of the generation in use. Returns the gain of score. */
  static long run(Workers workers, RoundContext before, RoundContext after, Counters totals) {
    long[] entities =
        workers.run(new FindChangedStage(before, after)).reports(CHANGED).stream()
            .mapToLong(Long::longValue)
            .distinct()
            .sorted()
            .toArray();
    long gain = workers.run(new RemoveStage(before, entities)).get(CounterNames.GAIN);
    workers.run(new BlockingStage(before, false));
    workers.run(new SummarizeStage(after, entities));
    gain += workers.run(new RescoreEntitiesStage(after)).get(CounterNames.GAIN);
    workers.run(new BlockingStage(after, false));
    totals.add(CounterNames.UNSETTLED, entities.length);
    return gain;
  }

  /** Whether an entity's row has the size that calls for a refit. */
  static boolean anyOutgrown(Workers workers, RoundContext context) {
    return workers.run(new CountOutgrownStage(context)).get(CounterNames.OUTGROWN) > 0;
  }

  private record CountOutgrownStage(RoundContext context) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          context.tables().entities(),
          (id, row) -> {
            if (row.length >= context.settings().prolificBytes()) {
              counters.add(CounterNames.OUTGROWN, 1);
            }
            return true;
          });
    }
  }

  private static void forEachMember(
      long[] entities, RoundContext context, Shard shard, BiConsumer<Long, Assignment> consumer) {
    shard.scan(
        context.tables().assignments(),
        (handle, row) -> {
          Assignment assignment = Assignment.fromRow(row);
          if (Arrays.binarySearch(entities, assignment.entity()) >= 0) {
            consumer.accept(handle, assignment);
          }
          return true;
        });
  }

  private record FindChangedStage(RoundContext before, RoundContext after) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, before.tables());
      Model former = before.model();
      Model model = after.model();
      LongSet found = new LongOpenHashSet();
      shard.scan(
          before.tables().assignments(),
          (handle, row) -> {
            long entity = Assignment.fromRow(row).entity();
            if (!found.contains(entity)
                && differs(lookup.effectiveMention(handle), former, model)) {
              found.add(entity);
              counters.report(CHANGED, entity);
            }
            return true;
          });
    }

    private static boolean differs(Mention mention, Model one, Model other) {
      return !Arrays.equals(
          MoveUnit.pack(one.summarize(mention)), MoveUnit.pack(other.summarize(mention)));
    }
  }

  /** Removes their rows, pages and keys. The assignments go on naming them. */
  @SuppressWarnings("ArrayRecordComponent")
  private record RemoveStage(RoundContext context, long[] entities) implements Stage {
    @Override
    public Channels channels() {
      return SuperEntityWorker.channels(context).sends(EntityUpdates.PAGE_REMOVALS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
      for (long id : entities) {
        if (shard.sharding().shardOf(id) == shard.index()) {
          StoredEntity entity = worker.load(id);
          worker.subtractScore(entity);
          worker.storeUnchanged(
              new SuperEntity(id, List.of(entity), List.of(), true, SuperEntityWorker.NO_KEYS));
          shard.put(InferenceTables.UNSETTLED, id, new byte[0]);
        }
      }
      worker.report(counters);
      forEachMember(
          entities,
          context,
          shard,
          (handle, assignment) -> {
            if (assignment.page() != EntityIds.NONE) {
              EntityUpdates.removeFromPage(assignment.page(), handle, exchange);
            }
          });
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record SummarizeStage(RoundContext context, long[] entities) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(SummaryRevision.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ValueHolders holders = new ValueHolders(context, shard);
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      SummaryCombiner combiner = new SummaryCombiner(context, shard, exchange);
      // The combiner writes assignments, which it must not while they are scanned.
      Long2ObjectMap<Assignment> members = new Long2ObjectLinkedOpenHashMap<>();
      forEachMember(entities, context, shard, members::put);
      members.forEach(
          (handle, assignment) ->
              combiner.add(
                  assignment,
                  handle,
                  holders
                      .summarize(handle, lookup.effectiveMention(handle))
                      .withConstraints(MentionConstraints.current(shard, handle))));
      combiner.flush();
      holders.flush();
    }
  }
}
