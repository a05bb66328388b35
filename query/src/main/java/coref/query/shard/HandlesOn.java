package coref.query.shard;

import coref.inference.schema.Lookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.util.Arrays;

/** A stretch of the handles on one of a large entity's pages. */
public record HandlesOn(long key, int from, int to) implements ShardQuestion<long[]> {
  @Override
  public Kind kind() {
    return Kind.HANDLES_ON;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(from).varint(to);
  }

  static HandlesOn readFrom(ByteReader in) {
    return new HandlesOn(in.fixed64(), in.count(), in.count());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    out.longs(Arrays.copyOfRange(shard.page(key), from, to));
  }

  @Override
  public long[] readAnswer(ByteReader in) {
    return in.longs();
  }
}
