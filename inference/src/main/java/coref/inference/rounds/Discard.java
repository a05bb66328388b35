package coref.inference.rounds;

import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;

/** Empties a generation's tables. */
record Discard(int generation) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Tables tables = Tables.of(generation);
    shard.clear(tables.assignments());
    shard.clear(tables.entities());
    shard.clear(tables.pages());
    shard.clear(tables.keys());
  }
}
