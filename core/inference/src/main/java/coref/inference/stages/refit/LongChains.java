package coref.inference.stages.refit;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the chains of "same" that a slice of a refit has to leave to a later epoch. A slice
 * rewrites the whole row of each entity that it has mentions of, and a single chain's row may be
 * all that the heap can hold.
 */
final class LongChains {
  private record LongRow(long entity, long bytes) {
    static final Report<LongRow> REPORT =
        Report.of(
            "long_rows",
            (it, out) -> out.fixed64(it.entity).varint(it.bytes),
            in -> new LongRow(in.fixed64(), in.varint()));
  }

  private static final String ASKED = "decided_entities";

  private static final Channel<Void> ROWS_TO_MEASURE = Channel.ofKeys("rows_to_measure");

  private LongChains() {}

  /**
   * The entities that have to wait. There is always another that does not.
   *
   * @param live of the generation in use
   * @param slice null for all mentions, even those that have been rescored
   */
  static Set<Long> thatHaveToWait(Workers workers, RoundContext live, Slice slice) {
    if (workers.run(new FindDecidedEntitiesStage(live.generation(), slice)).get(ASKED) == 0) {
      return Set.of();
    }
    Map<Long, Long> rowBytes = new TreeMap<>();
    workers
        .run(new MeasureRowsStage(live))
        .reports(LongRow.REPORT)
        .forEach(row -> rowBytes.put(row.entity, row.bytes));
    Set<Long> waiting = new HashSet<>();
    long taken = 0;
    for (Map.Entry<Long, Long> row : rowBytes.entrySet()) {
      if (taken > 0 && taken + row.getValue() > live.settings().chainBytes()) {
        waiting.add(row.getKey());
      } else {
        taken += row.getValue();
      }
    }
    return waiting;
  }

  private record FindDecidedEntitiesStage(int generation, Slice slice) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().maySend(ROWS_TO_MEASURE);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup live = new ShardLookup(shard, InferenceTables.of(generation));
      ShardLookup mirror = new ShardLookup(shard, InferenceTables.of(1 - generation));
      LongSet asked = new LongOpenHashSet();
      shard.scan(
          InferenceTables.CONSTRAINTS,
          (handle, row) -> {
            Assignment assignment = live.assignment(handle);
            if (assignment != null
                && (slice == null || (isInSlice(assignment) && mirror.assignment(handle) == null))
                && asked.add(assignment.entity())) {
              exchange.send(ROWS_TO_MEASURE, assignment.entity());
            }
            return true;
          });
      counters.add(ASKED, asked.size());
    }

    private boolean isInSlice(Assignment assignment) {
      long turn = SummarizeForRefitStage.turn(assignment);
      return turn >= slice.first(Long.MAX_VALUE) && turn <= slice.last(Long.MAX_VALUE);
    }
  }

  private record MeasureRowsStage(RoundContext live) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(ROWS_TO_MEASURE);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LongSet measured = new LongOpenHashSet();
      exchange.forEach(
          ROWS_TO_MEASURE,
          (entity, none) -> {
            byte[] row = measured.add(entity) ? shard.get(live.tables().entities(), entity) : null;
            if (row != null && row.length > live.settings().movableBytes()) {
              counters.report(LongRow.REPORT, new LongRow(entity, row.length));
            }
          });
    }
  }
}
