package coref.inference.stages.rebuild;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.Hashes;
import coref.inference.blocking.ValueHolders;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.updates.SummaryCombiner;
import coref.inference.updates.SummaryRevision;
import java.util.Arrays;

/**
 * Summarizes the mentions of one slice of the entities, and sends them to {@link
 * coref.inference.stages.refit.RescoreEntitiesStage}. Slices go by entity, so that most entities
 * are written once. A slice that holds a very large entity or very long mentions is cut short, and
 * its remainder is taken in further passes.
 *
 * @param context of the generation that is being filled. The other has the assignments
 * @param from for each shard, the first handle to look at, or {@link EntityIds#NONE} if it has
 *     finished
 * @param halvings how often a pass of this slice has needed too much memory
 */
record SummarizeForRebuildStage(RoundContext context, Slice slice, long[] from, int halvings)
    implements Stage {
  private static final Report<Long> NEXT_HANDLE = Report.ofLong("next_handle");

  static final String SUMMARIZED = "summarized";

  /** Slices differ in size by chance, and that alone should not cost another pass. */
  private static final double SIZE_TOLERANCE = 1.25;

  @Override
  public Channels channels() {
    return new Channels().sends(SummaryRevision.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    long start = from[shard.index()];
    long next =
        start == EntityIds.NONE ? EntityIds.NONE : summarize(start, shard, exchange, counters);
    counters.report(NEXT_HANDLE, next);
  }

  /** Returns the first handle that was left for another pass, or {@link EntityIds#NONE}. */
  private long summarize(long start, Shard shard, Exchange exchange, Counters counters) {
    ValueHolders holders = new ValueHolders(context, shard);
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    SummaryCombiner combiner = new SummaryCombiner(context, shard, exchange);
    long maxMentions =
        Math.max(1, (long) (SIZE_TOLERANCE * context.settings().sliceMentions()) >> halvings);
    long maxBytes = Math.max(1, context.settings().textBytes() >> halvings);
    long first = slice.first(Long.MAX_VALUE);
    long last = slice.last(Long.MAX_VALUE);
    long[] mentions = {0};
    long[] bytes = {0};
    long[] next = {EntityIds.NONE};
    shard.scan(
        InferenceTables.of(1 - context.generation()).assignments(),
        start,
        Long.MAX_VALUE,
        (handle, row) -> {
          long entity = Assignment.fromRow(row).entity();
          long turn = Sharding.key(Hashes.of(entity, 0));
          byte[] body =
              turn < first || turn > last ? null : shard.get(InferenceTables.MENTIONS, handle);
          if (body == null) {
            return true;
          }
          if (mentions[0] >= maxMentions || bytes[0] >= maxBytes) {
            next[0] = handle;
            return false;
          }
          mentions[0]++;
          bytes[0] += body.length;
          shard.put(InferenceTables.CHANGES, handle, MentionChange.NEW.toRow());
          combiner.add(
              entity,
              handle,
              holders
                  .summarize(handle, lookup.effectiveMention(handle))
                  .withConstraints(MentionConstraints.current(shard, handle)));
          return true;
        });
    combiner.flush();
    holders.flush();
    counters.add(SUMMARIZED, mentions[0]);
    return next[0];
  }

  /**
   * The stage that processes what this one has left of the slice, or null if it has left nothing.
   */
  SummarizeForRebuildStage remainder(Counters counters) {
    long[] next = counters.reports(NEXT_HANDLE).stream().mapToLong(Long::longValue).toArray();
    return Arrays.stream(next).allMatch(handle -> handle == EntityIds.NONE)
        ? null
        : new SummarizeForRebuildStage(context, slice, next, halvings);
  }

  /** The same stage, taking half as much. */
  SummarizeForRebuildStage halved() {
    return new SummarizeForRebuildStage(context, slice, from, halvings + 1);
  }
}
