package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.ShardLookup;
import coref.query.index.EntityProfile;

/** The steps from a mention's id to the size of its entity. */
public final class EntitySizeQueries {
  private EntitySizeQueries() {}

  /** An entity's mentions, and the length of its row. */
  public record EntitySize(long mentions, long bytes) {}

  /** {@link EntityIds#NONE} for a mention that is erased or unknown. */
  public record EntityOf(String id) implements ShardQuery.ByMentionId<Long> {
    @Override
    public Kind kind() {
      return Kind.ENTITY_OF_ID;
    }

    static EntityOf readFrom(ByteReader in) {
      return new EntityOf(in.string());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      out.fixed64(Assignment.entityOf(shard.assignment(shard.handleOf(id))));
    }

    @Override
    public Long readAnswer(ByteReader in) {
      return in.fixed64();
    }
  }

  /** How many mentions an entity has. It reads only a short row. */
  public record MentionsOf(long key) implements ShardQuery<Long> {
    @Override
    public Kind kind() {
      return Kind.ENTITY_MENTIONS;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.key(key);
    }

    static MentionsOf readFrom(ByteReader in) {
      return new MentionsOf(in.key());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      out.varint(EntityProfile.sizeOf(shard.rows(), key));
    }

    @Override
    public Long readAnswer(ByteReader in) {
      return in.varint();
    }
  }

  /** Of an entity that exists. */
  public record SizeOf(long key) implements ShardQuery<EntitySize> {
    @Override
    public Kind kind() {
      return Kind.ENTITY_SIZE;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.key(key);
    }

    static SizeOf readFrom(ByteReader in) {
      return new SizeOf(in.key());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      byte[] row = shard.rows().get(shard.tables().entities(), key);
      out.varint(EntityMembers.readFrom(new ByteReader(row)).size()).varint(row.length);
    }

    @Override
    public EntitySize readAnswer(ByteReader in) {
      return new EntitySize(in.varint(), in.varint());
    }
  }
}
