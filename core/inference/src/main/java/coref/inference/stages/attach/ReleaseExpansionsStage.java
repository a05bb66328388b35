package coref.inference.stages.attach;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.updates.SubEntityExpander;

/** Takes expansions out of their queue, for this pass's {@link SendRevisionsStage}. */
public record ReleaseExpansionsStage(int generation) implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    counters.add(CounterNames.QUEUED, SubEntityExpander.release(lookup, shard));
    counters.add(CounterNames.QUEUES_TAKEN, 1);
  }
}
