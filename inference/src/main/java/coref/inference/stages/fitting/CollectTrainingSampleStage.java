package coref.inference.stages.fitting;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.model.SourceClassifier;
import coref.model.TrainingSampleBySource;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;

/** Hands the distributor this shard's share of a bounded sample of each source. */
public final class CollectTrainingSampleStage implements Stage {
  private static final long serialVersionUID = 1;

  /** The size of all mentions. */
  public static final String BYTES = "mention_bytes";

  private final byte[] sources;

  private final int divisor;

  /** The sample is smaller than usual by the divisor. */
  CollectTrainingSampleStage(SourceClassifier sources, int divisor) {
    this.divisor = divisor;
    ByteWriter out = new ByteWriter();
    sources.writeTo(out);
    this.sources = out.toBytes();
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    TrainingSampleBySource sample =
        new TrainingSampleBySource(
            SourceClassifier.read(new ByteReader(sources)), shard.sharding().shards() * divisor);
    long[] bytes = {0};
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, row) -> {
          if (shard.get(InferenceTables.QUARANTINE, handle) == null) {
            sample.offer(row);
            bytes[0] += row.length;
          }
          return true;
        });
    counters.add(BYTES, bytes[0]);
    counters.addPayload(sample.toBytes());
  }
}
