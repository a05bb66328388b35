package coref.inference.stages.attach;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.schema.ShardLookup;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import coref.model.Model;

/**
 * Sends the mentions that this pass's own search has marked for expansion to their entities, for a
 * round's sampling or a further {@link InitialClusteringStage}. None of the marks may be that of a
 * transfer.
 */
public record SendExpansionsStage(RoundContext context) implements Stage {
  @Override
  public Channels channels() {
    return new Channels().sends(SummaryRevision.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Model model = context.model();
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    RevisionSender sender = new RevisionSender(lookup, shard, exchange, counters);
    for (long handle :
        SubEntityExpander.markedWithinBudget(shard, lookup, context.settings(), any -> true)) {
      sender.expand(handle, model.summarize(lookup.effectiveMention(handle)));
    }
    SubEntityExpander.clearDone(shard);
  }
}
