package coref.store.answers;

import coref.inference.rows.Lookup;
import coref.inference.rows.Resolution;
import coref.inference.rows.Tables;
import coref.inference.stage.Rows;
import coref.model.ByteReader;
import coref.model.ByteWriter;

/** A shard's side of {@link SnapshotReader}. Each request costs a bounded number of reads. */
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
