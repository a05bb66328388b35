package coref.inference.stages.bindings;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.context.RoundContext;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.factors.ConstraintFactor;

/**
 * Gives the mentions that this pass has released their bindings back, wherever the search has put
 * them. That is far cheaper than to regroup each, which is left for those that a decision names.
 */
record RestoreBindingsStage(RoundContext context) implements Stage {
  @Override
  public Channels channels() {
    return RebindEntitiesStage.Sender.CHANNELS;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    // A refit summarizes a released mention anew in any case.
    RebindEntitiesStage.Sender sender =
        new RebindEntitiesStage.Sender(context, null, shard, exchange);
    shard.scan(
        InferenceTables.PREVIOUS_CONSTRAINTS,
        (handle, row) -> {
          long[] bindings = MentionConstraints.bindings(shard, handle);
          if (bindings.length > 0
              && lookup.assignment(handle) != null
              && !lookup.isQuarantined(handle)
              && !BoundMentions.isNamed(
                  ConstraintFactor.withBindings(new ByteReader(row).longs(), bindings))) {
            sender.rebindInPlace(handle, bindings);
          }
          return true;
        });
    sender.flush();
  }
}
