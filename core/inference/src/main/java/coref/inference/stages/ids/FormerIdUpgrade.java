package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionState;
import coref.model.Decision;
import coref.model.factors.Bindings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Gives the ids of a record from before format 10 their histories, and renames none. {@link
 * FormerIds} reads what formats 7 to 9 have noted. The log of changed mentions gives the exact
 * snapshots of the epochs that it covers. Before format 8, the analysts' merges give the rest.
 */
public final class FormerIdUpgrade {
  private static final Report<Decision> MERGES =
      Report.of("standing_merges", Decision::writeTo, Decision::readFrom);
  private static final Report<String> MOVED = Report.ofString("moved_mention_ids");

  /** The inferred snapshots of pairs are numbered from here, above those of entities. */
  private static final long FIRST_PAIR = 1L << 32;

  private FormerIdUpgrade() {}

  /** The log of changed mentions has every epoch after {@code loggedSince}, if it has any. */
  public static void run(
      Workers workers, int generation, boolean hasMergeSides, OptionalLong loggedSince) {
    loggedSince.ifPresent(since -> workers.run(new NoteLoggedIdsStage(generation, since)));
    if (!hasMergeSides) {
      inferFromMerges(workers, generation);
    }
    IdHistoryRecount.run(workers, generation, loggedSince.orElse(IdHistoryRecount.NO_LOG));
    if (InheritedIds.keepWithTheirEntities(workers, generation)) {
      IdHistoryRecount.run(workers, generation);
    }
  }

  /**
   * A merge of entities still binds the mentions that each id had. Of a pair, nothing says which
   * mention had the id unless one is known to have moved. So each becomes a snapshot of its own,
   * and the id is ambiguous if they part.
   */
  private static void inferFromMerges(Workers workers, int generation) {
    Map<Long, FormerId> sides = new HashMap<>();
    List<List<String>> pairs = new ArrayList<>();
    for (Decision merge : workers.run(new ListMergesStage()).reports(MERGES)) {
      if (!merge.isOnEntities()) {
        pairs.add(merge.mentions());
      } else if (merge.entities().size() == 2) {
        sides.put(merge.number(), sideOf(merge, 0));
        sides.put(Bindings.otherSide(merge.number()), sideOf(merge, 1));
      }
    }
    if (sides.isEmpty() && pairs.isEmpty()) {
      return;
    }
    Map<String, Long> paired = new HashMap<>();
    pairs.forEach(pair -> pair.forEach(id -> paired.putIfAbsent(id, FIRST_PAIR + paired.size())));
    Set<String> moved =
        new HashSet<>(
            workers
                .run(new FindMovedStage(generation, new HashSet<>(paired.keySet())))
                .reports(MOVED));
    Set<String> doubtful = new HashSet<>();
    pairs.stream().filter(pair -> Collections.disjoint(pair, moved)).forEach(doubtful::addAll);
    paired.keySet().retainAll(doubtful);
    workers.run(new NoteInferredIdsStage(generation, sides, paired));
  }

  private static FormerId sideOf(Decision merge, int side) {
    return FormerId.inferred(EntityIds.parse(merge.entities().get(side)), merge.epoch());
  }

  private static boolean isHere(String mention, Shard shard) {
    return shard.sharding().shardOf(ShardLookup.keyOf(mention)) == shard.index();
  }

  /** Reports each "same" that stands. */
  private record ListMergesStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.clear(InferenceTables.OBSOLETE);
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            DecisionState state = DecisionState.fromRow(row);
            if (state.isActive() && state.decision().kind() == Decision.Kind.SAME) {
              counters.report(MERGES, state.decision());
            }
            return true;
          });
    }
  }

  /** Reports those of the mentions that the log has seen leave an id. */
  private record FindMovedStage(int generation, Set<String> mentions) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      for (String id : mentions) {
        if (isHere(id, shard)
            && FormerIds.of(shard, lookup.handleOf(id)).periods().stream()
                .anyMatch(period -> period.until() > 1)) {
          counters.report(MOVED, id);
        }
      }
    }
  }

  private record NoteInferredIdsStage(
      int generation, Map<Long, FormerId> sides, Map<String, Long> paired) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.BINDINGS,
          (handle, row) -> {
            for (long end : new ByteReader(row).longs()) {
              if (sides.containsKey(end)) {
                note(sides.get(end), handle, shard);
              }
            }
            return true;
          });
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      paired.forEach(
          (id, number) -> {
            Assignment now = isHere(id, shard) ? lookup.assignment(lookup.handleOf(id)) : null;
            if (now != null) {
              note(FormerId.inferred(now.entity(), number), lookup.handleOf(id), shard);
            }
          });
    }

    private static void note(FormerId period, long handle, Shard shard) {
      FormerIds ids = FormerIds.of(shard, handle);
      if (!ids.periods().contains(period)) {
        ids.plus(period).store(shard, handle);
      }
    }
  }
}
