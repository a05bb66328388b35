package coref.query.shard;

import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Quarantined;
import coref.inference.schema.Tables;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.query.results.QuarantinedMention;
import java.util.ArrayList;
import java.util.List;

/**
 * Up to {@code limit} of one shard's quarantined mentions, from a key on. Each is of bounded size.
 */
public record QuarantinedFrom(long key, int limit)
    implements ShardQuestion<QuarantinedFrom.Answer> {

  /** {@code next} is the key of the shard's next one, or {@link Ids#NONE}. */
  public record Answer(List<QuarantinedMention> mentions, long next) {}

  @Override
  public Kind kind() {
    return Kind.QUARANTINED_FROM;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(limit);
  }

  static QuarantinedFrom readFrom(ByteReader in) {
    return new QuarantinedFrom(in.fixed64(), in.count());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    int[] listed = {0};
    long[] next = {Ids.NONE};
    shard
        .rows()
        .scan(
            Tables.QUARANTINE,
            key,
            Long.MAX_VALUE,
            (handle, row) -> {
              if (listed[0]++ == limit) {
                next[0] = handle;
                return false;
              }
              out.varint(1).string(Lookup.idOf(shard.rows().get(Tables.MENTIONS, handle)));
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
              in.string(), Ids.format(in.fixed64()), Quarantined.fromRow(in.bytes())));
    }
    return new Answer(mentions, in.fixed64());
  }
}
