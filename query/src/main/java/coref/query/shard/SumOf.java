package coref.query.shard;

import coref.inference.entities.StoredEntity;
import coref.inference.schema.Lookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.query.index.Entity;
import coref.query.index.EntityProfile;
import java.util.Optional;

/** An entity that is not retired, with its summary unless that has more bytes than are allowed. */
public record SumOf(long key, int allowed) implements ShardQuestion<Optional<SumOf.Answer>> {
  /** {@code head} is as little of the entity's row as gives its summary, or empty if too long. */
  public record Answer(Entity entity, byte[] head) {}

  @Override
  public Kind kind() {
    return Kind.SUM_OF;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(allowed);
  }

  static SumOf readFrom(ByteReader in) {
    return new SumOf(in.fixed64(), in.count());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    byte[] head =
        shard.rows().parse(shard.tables().entities(), key, row -> StoredEntity.head(row, allowed));
    out.varint(head == null ? 0 : 1);
    if (head != null) {
      new EntityProfile(shard.rows(), key).describe().writeTo(out);
      out.bytes(head);
    }
  }

  @Override
  public Optional<Answer> readAnswer(ByteReader in) {
    return in.count() == 0
        ? Optional.empty()
        : Optional.of(new Answer(Entity.readFrom(in), in.bytes()));
  }
}
