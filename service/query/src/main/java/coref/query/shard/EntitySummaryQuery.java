package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.ShardLookup;
import coref.query.index.EntityPreview;
import coref.query.index.EntityProfile;
import java.util.Optional;

/** An entity that is not retired, with its summary unless that has more bytes than are allowed. */
public record EntitySummaryQuery(long key, int allowed)
    implements ShardQuery<Optional<EntitySummaryQuery.Answer>> {
  /** {@code head} is as little of the entity's row as gives its summary, or empty if too long. */
  public record Answer(EntityPreview entity, byte[] head) {}

  @Override
  public Kind kind() {
    return Kind.ENTITY_SUMMARY;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(allowed);
  }

  static EntitySummaryQuery readFrom(ByteReader in) {
    return new EntitySummaryQuery(in.fixed64(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    byte[] head =
        shard.rows().parse(shard.tables().entities(), key, row -> StoredEntity.head(row, allowed));
    out.varint(head == null ? 0 : 1);
    if (head != null) {
      new EntityProfile(shard.rows(), key).preview().writeTo(out);
      out.bytes(head);
    }
  }

  @Override
  public Optional<Answer> readAnswer(ByteReader in) {
    return in.count() == 0
        ? Optional.empty()
        : Optional.of(new Answer(EntityPreview.readFrom(in), in.bytes()));
  }
}
