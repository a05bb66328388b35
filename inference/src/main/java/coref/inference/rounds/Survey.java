package coref.inference.rounds;

import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.SampleBySource;
import coref.model.Sources;

/** Hands the distributor this shard's share of a bounded sample of each source. */
final class Survey implements Stage {
  private static final long serialVersionUID = 1;

  private final byte[] sources;

  Survey(Sources sources) {
    ByteWriter out = new ByteWriter();
    sources.writeTo(out);
    this.sources = out.toBytes();
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    SampleBySource sample =
        new SampleBySource(Sources.read(new ByteReader(sources)), shard.sharding().shards());
    shard.scan(
        Tables.MENTIONS,
        (handle, row) -> {
          sample.offer(row);
          return true;
        });
    tally.note(sample.toBytes());
  }
}
