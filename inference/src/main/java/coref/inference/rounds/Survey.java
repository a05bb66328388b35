package coref.inference.rounds;

import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.Sample;

/** Hands the distributor this shard's share of a bounded sample, to fit a model on. */
record Survey() implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Sample sample = new Sample(shard.sharding().shards());
    shard.scan(
        Tables.MENTIONS,
        (handle, row) -> {
          sample.offer(row);
          return true;
        });
    tally.note(sample.toBytes());
  }
}
