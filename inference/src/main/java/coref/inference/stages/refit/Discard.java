package coref.inference.stages.refit;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Tables;

/** Empties a generation's tables. */
public record Discard(int generation) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Tables tables = Tables.of(generation);
    shard.clear(tables.assignments());
    shard.clear(tables.entities());
    shard.clear(tables.pages());
    shard.clear(tables.keys());
  }
}
