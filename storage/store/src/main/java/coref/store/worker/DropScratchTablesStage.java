package coref.store.worker;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;

/** Ends an epoch whose writes go into no segments, and so stay beneath the next epoch's. */
public record DropScratchTablesStage() implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ((EpochShard) shard)
        .earlierWrites().stream()
            .flatMap(layer -> layer.tables().stream())
            .filter(table -> table.kind() == Table.Kind.SCRATCH)
            .forEach(shard::clear);
  }
}
