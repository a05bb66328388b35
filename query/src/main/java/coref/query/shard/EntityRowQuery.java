package coref.query.shard;

import coref.inference.schema.ShardLookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.util.Optional;

/** An entity's whole row, with its units. Empty if it is retired, or its row is too long. */
public record EntityRowQuery(long key) implements ShardQuery<Optional<byte[]>> {
  /** That is some 50,000 distinct values. */
  private static final int MAX_BYTES = 512 << 10;

  @Override
  public Kind kind() {
    return Kind.ENTITY_ROW;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.key(key);
  }

  static EntityRowQuery readFrom(ByteReader in) {
    return new EntityRowQuery(in.key());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    byte[] row = shard.rows().parse(shard.tables().entities(), key, in -> in.restUpTo(MAX_BYTES));
    out.bytes(row == null ? new byte[0] : row);
  }

  @Override
  public Optional<byte[]> readAnswer(ByteReader in) {
    return Optional.of(in.bytes()).filter(row -> row.length > 0);
  }
}
