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
 *
 * <pre>
 * request: the most bytes of answers that the sender takes; then each question's kind and fields
 * reply:   0, and the answers; or else only their size, if they are longer than that
 * </pre>
 */
public final class ShardQueryHandler {
  private static final ShardQuery.Kind[] KINDS = ShardQuery.Kind.values();

  private ShardQueryHandler() {}

  /** The reply, from the rows and the {@link ResolutionState#generation} of the request's epoch. */
  public static byte[] answer(RowReader rows, int generation, byte[] request) {
    ShardLookup shard = new ShardLookup(rows, InferenceTables.of(generation));
    ByteReader in = new ByteReader(request);
    long allowed = in.varint();
    ByteWriter reply = new ByteWriter().varint(0);
    long bytes = 0;
    while (in.hasMore()) {
      int before = reply.size();
      KINDS[in.count()].reader.apply(in).answer(shard, reply);
      bytes += reply.size() - before;
      if (bytes > allowed) {
        reply.clear();
      }
    }
    return (bytes > allowed ? reply.varint(bytes) : reply).toBytes();
  }
}
