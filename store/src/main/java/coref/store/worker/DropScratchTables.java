package coref.store.worker;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Table;
import coref.inference.dataflow.Tally;

/** Ends an epoch whose writes go into no segments, and so stay beneath the next epoch's. */
public record DropScratchTables() implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    ((EpochShard) shard)
        .earlierWrites().stream()
            .flatMap(layer -> layer.tables().stream())
            .filter(table -> table.kind() == Table.Kind.SCRATCH)
            .forEach(shard::clear);
  }
}
