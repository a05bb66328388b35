package coref.inference.stages.refit;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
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
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import java.util.Set;

/**
 * Summarizes mentions under a new model, for the same entities in the other generation's tables:
 * those of one more slice, and those of earlier slices that this epoch changed. After the last
 * slice the two generations hold the same partition, under the same ids.
 *
 * <p>Slices go by entity, so that a small one is built once, and by page within a large one, so
 * that an epoch takes its share of a very large entity and no more.
 *
 * @param context of the generation that is being filled
 * @param dispatched whether the epoch's revisions have reached their entities yet
 * @param advancing whether the slice is taken, or left for a later epoch
 * @param waiting the {@link LongChains} whose part of the slice is left for a later epoch anyway
 */
record SummarizeForRefitStage(
    RoundContext context, Slice slice, boolean dispatched, boolean advancing, Set<Long> waiting)
    implements Stage {
  @Override
  public Channels channels() {
    return new Channels().sends(SummaryRevision.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Model model = context.model();
    ShardLookup live = new ShardLookup(shard, InferenceTables.of(1 - context.generation()));
    ShardLookup mirror = new ShardLookup(shard, context.tables());
    SummaryCombiner combiner = new SummaryCombiner(context, shard, exchange);
    ValueHolders holders = new ValueHolders(context, shard);
    removeErased(model, mirror, shard, exchange);
    long first = slice.first(Long.MAX_VALUE);
    long last = advancing ? slice.last(Long.MAX_VALUE) : first - 1;
    shard.scan(
        live.tables().assignments(),
        (handle, row) -> {
          Assignment assignment = Assignment.fromRow(row);
          long turn = turn(assignment);
          byte[] changed = shard.get(InferenceTables.CHANGES, handle);
          if (changed == null
              && (turn < first || turn > last || waiting.contains(assignment.entity()))) {
            return true;
          }
          Mention replaced = changed == null ? null : MentionChange.fromRow(changed).replaced();
          Assignment mirrored = mirror.assignment(handle);
          long[] oldConstraints =
              changed == null ? null : MentionConstraints.previous(shard, handle);
          if (mirrored == null
              ? turn <= last
              : replaced != null
                  || oldConstraints != null
                  || mirrored.entity() != assignment.entity()) {
            Mention now = replaced == null || dispatched ? live.effectiveMention(handle) : replaced;
            long[] constraints = MentionConstraints.current(shard, handle);
            if (mirrored != null) {
              Summary old = model.summarize(replaced == null ? now : replaced);
              SummaryRevision.sendRemoval(
                  mirrored,
                  handle,
                  old.withConstraints(oldConstraints == null ? constraints : oldConstraints),
                  exchange);
            }
            combiner.add(
                assignment, handle, holders.summarize(handle, now).withConstraints(constraints));
          }
          return true;
        });
    combiner.flush();
    holders.flush();
  }

  private static void removeErased(
      Model model, ShardLookup mirror, Shard shard, Exchange exchange) {
    shard.scan(
        InferenceTables.ERASING,
        (handle, row) -> {
          Assignment mirrored = mirror.assignment(handle);
          if (mirrored != null) {
            Mention old =
                MentionChange.fromRow(shard.get(InferenceTables.CHANGES, handle)).replaced();
            long[] constraints = MentionConstraints.previous(shard, handle);
            Summary summary =
                model
                    .summarize(old)
                    .withConstraints(constraints == null ? new long[0] : constraints);
            SummaryRevision.sendRemoval(mirrored, handle, summary, exchange);
            shard.delete(mirror.tables().assignments(), handle);
          }
          return true;
        });
  }

  static long turn(Assignment assignment) {
    long unit = assignment.page() == EntityIds.NONE ? assignment.entity() : assignment.page();
    return Sharding.key(Hashes.of(unit, 0));
  }
}
