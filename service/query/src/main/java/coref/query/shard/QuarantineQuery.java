package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ShardLookup;
import coref.query.results.QuarantinedMention;
import java.util.ArrayList;
import java.util.List;

/**
 * Up to {@code limit} of one shard's quarantined mentions, from a key on. Each is of bounded size.
 */
public record QuarantineQuery(long key, int limit) implements ShardQuery<QuarantineQuery.Answer> {

  /** {@code next} is the key of the shard's next one, or {@link EntityIds#NONE}. */
  public record Answer(List<QuarantinedMention> mentions, long next) {}

  @Override
  public Kind kind() {
    return Kind.QUARANTINE;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(limit);
  }

  static QuarantineQuery readFrom(ByteReader in) {
    return new QuarantineQuery(in.fixed64(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    int[] listed = {0};
    long[] next = {EntityIds.NONE};
    shard
        .rows()
        .scan(
            InferenceTables.QUARANTINE,
            key,
            Long.MAX_VALUE,
            (handle, row) -> {
              if (listed[0]++ == limit) {
                next[0] = handle;
                return false;
              }
              out.varint(1)
                  .string(ShardLookup.idOf(shard.rows().get(InferenceTables.MENTIONS, handle)));
              out.fixed64(shard.assignment(handle).entity()).bytes(row);
              return true;
            });
    out.varint(0).fixed64(next[0]);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    List<QuarantinedMention> mentions = new ArrayList<>();
    while (in.count() == 1) {
      mentions.add(
          new QuarantinedMention(
              in.string(), EntityIds.format(in.fixed64()), QuarantineEntry.fromRow(in.bytes())));
    }
    return new Answer(mentions, in.fixed64());
  }
}
