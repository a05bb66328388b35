package coref.store.epoch;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Table;
import coref.inference.stage.Tally;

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
