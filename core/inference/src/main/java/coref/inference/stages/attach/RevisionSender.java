package coref.inference.stages.attach;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.inference.context.CounterNames;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.superentities.NewMention;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** One shard's revised mentions on their way to be sampled. */
final class RevisionSender {
  final List<NewMention> restarted = new ArrayList<>();
  private final Long2IntOpenHashMap revised = new Long2IntOpenHashMap();
  private final ShardLookup lookup;
  private final Shard shard;
  private final Exchange exchange;
  private final Counters counters;

  RevisionSender(ShardLookup lookup, Shard shard, Exchange exchange, Counters counters) {
    this.lookup = lookup;
    this.shard = shard;
    this.exchange = exchange;
    this.counters = counters;
  }

  /** The two summaries may be one object. */
  void revise(long handle, Summary stored, Summary summary, boolean mayTransfer) {
    Assignment now = lookup.assignment(handle);
    long target = mayTransfer ? SubEntityExpander.targetOf(handle, shard) : EntityIds.NONE;
    boolean transfers =
        target != EntityIds.NONE
            && target != now.entity()
            && !summary.isPlaceholder()
            && !waitsForLastStep(handle, shard);
    if (transfers) {
      counters.add(CounterNames.TRANSFERRED, 1);
    }
    SummaryRevision.sendRemoval(
        now,
        handle,
        stored.withConstraints(MentionConstraints.release(shard, handle, counters)),
        exchange);
    stored.withConstraints(new long[0]);
    long most = Math.max(4, HomeShards.GROUP / shard.sharding().shards());
    if (transfers) {
      SummaryRevision.sendTransfer(target, handle, summary, exchange);
    } else if (now.page() == EntityIds.NONE
        || (mayTransfer && SubEntityExpander.isMarked(handle, shard))
        || revised.addTo(now.entity(), 1) < most) {
      SummaryRevision.sendAddition(now.entity(), handle, summary, exchange);
    } else {
      restarted.add(NewMention.of(handle, summary).chargedTo(exchange.budget()));
    }
  }

  /** For a mention that may have been revised earlier in this pass, and so released already. */
  void expand(long handle, Summary summary) {
    Assignment now = lookup.assignment(handle);
    long[] held = MentionConstraints.current(shard, handle);
    var unused = MentionConstraints.release(shard, handle, counters);
    SummaryRevision.sendRemoval(now, handle, summary.withConstraints(held), exchange);
    SummaryRevision.sendAddition(
        now.entity(), handle, summary.withConstraints(new long[0]), exchange);
  }

  /** A decided mention stays with those that it is tied to. */
  static boolean waitsForLastStep(long handle, Shard shard) {
    return SubEntityExpander.targetOf(handle, shard) != EntityIds.NONE
        && MentionConstraints.current(shard, handle).length > 0;
  }
}
