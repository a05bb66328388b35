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

  /** The size of all mentions. */
  static final String BYTES = "mention_bytes";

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
    long[] bytes = {0};
    shard.scan(
        Tables.MENTIONS,
        (handle, row) -> {
          if (shard.get(Tables.QUARANTINE, handle) == null) {
            sample.offer(row);
            bytes[0] += row.length;
          }
          return true;
        });
    tally.add(BYTES, bytes[0]);
    tally.note(sample.toBytes());
  }
}
