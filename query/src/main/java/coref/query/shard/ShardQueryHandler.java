package coref.query.shard;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;

/**
 * A shard's side of {@link coref.query.SnapshotReader}. Each request costs a bounded number of
 * reads.
 */
public final class ShardQueryHandler {
  private static final ShardQuery.Kind[] KINDS = ShardQuery.Kind.values();

  private ShardQueryHandler() {}

  /** The reply, from the rows and the {@link ResolutionState#generation} of the request's epoch. */
  public static byte[] answer(RowReader rows, int generation, byte[] request) {
    ShardLookup shard = new ShardLookup(rows, InferenceTables.of(generation));
    ByteWriter reply = new ByteWriter();
    for (ByteReader in = new ByteReader(request); in.hasMore(); ) {
      KINDS[in.count()].reader.apply(in).answer(shard, reply);
    }
    return reply.toBytes();
  }
}
