package coref.inference.stages.fitting;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Tables;
import coref.model.SampleBySource;
import coref.model.Sources;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;

/** Hands the distributor this shard's share of a bounded sample of each source. */
public final class Survey implements Stage {
  private static final long serialVersionUID = 1;

  /** The size of all mentions. */
  public static final String BYTES = "mention_bytes";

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
