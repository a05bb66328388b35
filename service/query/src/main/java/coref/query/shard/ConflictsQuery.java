package coref.query.shard;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.results.Conflict;
import java.util.ArrayList;
import java.util.List;

/** Up to {@code limit} of one shard's conflicts, from a key on, or until they have enough bytes. */
public record ConflictsQuery(long key, int limit, int bytes)
    implements ShardQuery<ConflictsQuery.Answer> {
  /** {@code next} is the key of the shard's next conflict, or {@link EntityIds#NONE}. */
  public record Answer(List<Conflict> conflicts, int bytes, long next) {}

  @Override
  public Kind kind() {
    return Kind.CONFLICTS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(limit).varint(bytes);
  }

  static ConflictsQuery readFrom(ByteReader in) {
    return new ConflictsQuery(in.fixed64(), in.count(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    int start = out.size();
    int[] listed = {0};
    long[] next = {EntityIds.NONE};
    RowReader rows = shard.rows();
    rows.scan(
        InferenceTables.CONFLICTS,
        key,
        Long.MAX_VALUE,
        (found, rejected) -> {
          if (listed[0]++ == limit || out.size() - start >= bytes) {
            next[0] = found;
            return false;
          }
          long handle = shard.handleOf(ShardLookup.idOf(rejected));
          shard.bestBody(handle).writeTo(out.varint(1));
          out.bytes(rejected).varint(shard.isWithdrawn(handle) ? 1 : 0);
          return true;
        });
    int used = out.size() - start;
    out.varint(0).varint(used).fixed64(next[0]);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    List<Conflict> conflicts = new ArrayList<>();
    while (in.count() == 1) {
      conflicts.add(
          new Conflict(Mention.readFrom(in), ShardLookup.mentionOf(in.bytes()), in.count() == 1));
    }
    return new Answer(conflicts, in.count(), in.fixed64());
  }
}
