package coref.inference.stages.erasure;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LongMentions;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.stages.quarantine.UpdateQuarantineStage;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import coref.model.Summary;
import coref.model.mentions.Mention;

/**
 * Deletes every row of the mentions that this pass erases, and tells their entities to take them
 * out. A withdrawn mention leaves in the same way, but keeps its bodies and its decisions. It runs
 * after the search, so no stage before it has to know of erasures.
 *
 * @param retryRequests as the quarantine counts them
 */
public record RemoveErasedMentionsStage(RoundContext context, long retryRequests) implements Stage {
  /** The mentions that were stored, and are no longer. */
  public static final String REMOVED = "removed";

  @Override
  public Channels channels() {
    return new Channels().sends(SummaryRevision.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    ErasedBodies bodies = new ErasedBodies(shard, counters, context.settings());
    shard.scan(
        InferenceTables.ERASING,
        (handle, row) -> {
          boolean isErased = lookup.isErased(handle);
          // It may be withdrawn, or a salvage may have given it up since its erasure was
          // acknowledged.
          if (lookup.assignment(handle) != null) {
            removeFromEntity(handle, isErased, lookup, shard, exchange);
            deleteRows(handle, lookup, shard, counters);
          } else {
            MentionConstraints.replace(shard, handle, new long[0]); // Its decisions go too.
          }
          if (isErased) {
            bodies.deleteAllOf(handle);
          }
          return true;
        });
  }

  private void removeFromEntity(
      long handle, boolean isErased, ShardLookup lookup, Shard shard, Exchange exchange) {
    Mention mention = lookup.effectiveMention(handle);
    Assignment assignment = lookup.assignment(handle);
    // One shard stores all decisions, so it hears only of the withdrawals that concern any.
    long[] constraints =
        isErased || shard.get(InferenceTables.CONSTRAINTS, handle) != null
            ? MentionConstraints.replace(shard, handle, new long[0])
            : new long[0];
    Summary summary = context.model().summarize(mention).withConstraints(constraints);
    SummaryRevision.sendRemoval(assignment, handle, summary, exchange);

    byte[] row = shard.get(InferenceTables.CHANGES, handle);
    MentionChange change =
        row == null ? new MentionChange(assignment, null) : MentionChange.fromRow(row);
    if (change.before() == null) {
      shard.delete(InferenceTables.CHANGES, handle); // It is new, so no index has it yet.
    } else if (change.replaced() == null) {
      shard.put(
          InferenceTables.CHANGES, handle, new MentionChange(change.before(), mention).toRow());
    }
  }

  private void deleteRows(long handle, ShardLookup lookup, Shard shard, Counters counters) {
    Mention mention = lookup.mention(handle);
    counters.add(REMOVED, 1);
    LongMentions.count(shard.get(InferenceTables.MENTIONS, handle), -1, counters);
    counters.add(CounterNames.COMPANIES, mention.type() == Mention.Type.COMPANY ? -1 : 0);
    UpdateQuarantineStage.remove(handle, retryRequests, shard, counters);
    SubEntityExpander.unmark(handle, shard);
    shard.delete(context.tables().assignments(), handle);
    shard.delete(InferenceTables.MENTIONS, handle);
  }
}
