package coref.query.shard;

import coref.inference.dataflow.Rows;
import coref.inference.schema.Lookup;
import coref.inference.schema.Resolution;
import coref.inference.schema.Tables;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;

/**
 * A shard's side of {@link coref.query.SnapshotReader}. Each request costs a bounded number of
 * reads.
 */
public final class ShardAnswers {
  private static final ShardQuestion.Kind[] KINDS = ShardQuestion.Kind.values();

  private ShardAnswers() {}

  /** The reply, from the rows and the {@link Resolution#generation} of the request's epoch. */
  public static byte[] answer(Rows rows, int generation, byte[] request) {
    Lookup shard = new Lookup(rows, Tables.of(generation));
    ByteWriter reply = new ByteWriter();
    for (ByteReader in = new ByteReader(request); in.hasMore(); ) {
      KINDS[in.count()].reader.apply(in).answer(shard, reply);
    }
    return reply.toBytes();
  }
}
