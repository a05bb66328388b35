package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.ShardLookup;
import coref.query.index.EntityProfile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Optional;

/** What confidences and suggestions ask of a shard. */
public final class ConfidenceQueries {
  private ConfidenceQueries() {}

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

  /**
   * Up to {@code limit} of one shard's entities that have from {@code least} to {@code most}
   * mentions, from a key on. It looks at no more than {@code rows} entities.
   */
  public record EntitiesBySizeQuery(long key, long least, long most, int limit, int rows)
      implements ShardQuery<EntitiesBySizeQuery.Answer> {
    /** {@code next} is the first entity that it did not look at, or {@link EntityIds#NONE}. */
    public record Answer(long[] entities, int rows, long next) {}

    @Override
    public Kind kind() {
      return Kind.ENTITIES_BY_SIZE;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key).varint(least).varint(most).varint(limit).varint(rows);
    }

    static EntitiesBySizeQuery readFrom(ByteReader in) {
      return new EntitiesBySizeQuery(
          in.fixed64(), in.varint(), in.varint(), in.count(), in.count());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      LongList found = new LongArrayList();
      int[] seen = {0};
      long[] next = {EntityIds.NONE};
      shard
          .rows()
          .scan(
              IndexTables.PROFILES,
              key,
              Long.MAX_VALUE,
              (entity, row) -> {
                if (found.size() == limit || seen[0] == rows) {
                  next[0] = entity;
                  return false;
                }
                seen[0]++;
                long size = EntityProfile.sizeIn(row);
                if (size >= least && size <= most) {
                  found.add(entity);
                }
                return true;
              });
      out.longs(found.toLongArray()).varint(seen[0]).fixed64(next[0]);
    }

    @Override
    public Answer readAnswer(ByteReader in) {
      return new Answer(in.longs(), in.count(), in.fixed64());
    }
  }

  /** Where a stored mention is listed within its entity. */
  public record MemberPlaceQuery(String id)
      implements ShardQuery.ByMentionId<MemberPlaceQuery.Answer> {
    /** The page is that of its {@link Assignment}. */
    public record Answer(long handle, long page) {}

    @Override
    public Kind kind() {
      return Kind.MEMBER_PLACE;
    }

    static MemberPlaceQuery readFrom(ByteReader in) {
      return new MemberPlaceQuery(in.string());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      long handle = shard.handleOf(id);
      out.fixed64(handle).fixed64(shard.assignment(handle).page());
    }

    @Override
    public Answer readAnswer(ByteReader in) {
      return new Answer(in.fixed64(), in.fixed64());
    }
  }

  /** The id of the mention with a handle that an entity lists. */
  public record MentionIdQuery(long key) implements ShardQuery<String> {
    @Override
    public Kind kind() {
      return Kind.MENTION_ID;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key);
    }

    static MentionIdQuery readFrom(ByteReader in) {
      return new MentionIdQuery(in.fixed64());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      out.string(shard.idAt(key));
    }

    @Override
    public String readAnswer(ByteReader in) {
      return in.string();
    }
  }
}
