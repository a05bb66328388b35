package coref.inference.stages.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.schema.InferenceTables;
import coref.inference.updates.SubEntityExpander;

/** Gives up the search that earlier passes have left, as when it fails with no other work. */
public record DropCarriedSearchStage() implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SubEntityExpander.clear(shard);
    counters.add(CounterNames.QUEUES_TAKEN, 1);
    shard.clear(InferenceTables.UNSETTLED);
  }
}
