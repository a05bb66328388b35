package coref.query.shard;

import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.ShardLookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.query.index.EntityProfile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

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
    return new EntitiesBySizeQuery(in.fixed64(), in.varint(), in.varint(), in.count(), in.count());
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
