package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.factors.Bindings;
import coref.query.index.EntityProfile;
import java.util.Arrays;

/** The steps from a mention's id to the size of its entity. */
public final class EntitySizeQueries {
  private EntitySizeQueries() {}

  /** An entity's mentions, and the length of its row. */
  public record EntitySize(long mentions, long bytes) {}

  /**
   * Where a mention is.
   *
   * @param entity {@link EntityIds#NONE} for a mention that is erased or unknown
   * @param isBound whether a "same" on entities binds it
   */
  public record Membership(long entity, boolean isBound) {}

  /** The first step. */
  public record EntityOf(String id) implements ShardQuery.ByMentionId<Membership> {
    @Override
    public Kind kind() {
      return Kind.ENTITY_OF_ID;
    }

    static EntityOf readFrom(ByteReader in) {
      return new EntityOf(in.string());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      long handle = shard.handleOf(id);
      long[] ends = MentionConstraints.bindings(shard.rows(), handle);
      out.fixed64(Assignment.entityOf(shard.assignment(handle)));
      out.varint(Arrays.stream(ends).anyMatch(Bindings::isOfSame) ? 1 : 0);
    }

    @Override
    public Membership readAnswer(ByteReader in) {
      return new Membership(in.fixed64(), in.varint() == 1);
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

  /** Both are 0 for an id that names no entity. */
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
      out.varint(row == null ? 0 : EntityMembers.readFrom(new ByteReader(row)).size());
      out.varint(row == null ? 0 : row.length);
    }

    @Override
    public EntitySize readAnswer(ByteReader in) {
      return new EntitySize(in.varint(), in.varint());
    }
  }
}
