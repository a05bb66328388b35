package coref.store.answers;

import coref.inference.rows.Ids;
import coref.inference.rows.Lookup;
import coref.inference.rows.Tables;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.store.answers.SnapshotReader.Conflict;
import java.util.ArrayList;
import java.util.List;

/** Up to {@code limit} of one shard's conflicts, from a key on. */
record ConflictsFrom(long key, int limit) implements Question<ConflictsFrom.Answer> {
  /** {@code next} is the key of the shard's next conflict, or {@link Ids#NONE}. */
  record Answer(List<Conflict> conflicts, long next) {}

  @Override
  public Kind kind() {
    return Kind.CONFLICTS_FROM;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(limit);
  }

  static ConflictsFrom readFrom(ByteReader in) {
    return new ConflictsFrom(in.fixed64(), in.count());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    List<byte[]> rejected = new ArrayList<>();
    long[] next = {Ids.NONE};
    shard
        .rows()
        .scan(
            Tables.CONFLICTS,
            key,
            Long.MAX_VALUE,
            (found, row) -> {
              if (rejected.size() == limit) {
                next[0] = found;
                return false;
              }
              return rejected.add(row);
            });
    out.varint(rejected.size());
    for (byte[] row : rejected) {
      out.bytes(shard.rows().get(Tables.MENTIONS, shard.handleOf(Lookup.idOf(row)))).bytes(row);
    }
    out.fixed64(next[0]);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    List<Conflict> conflicts = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      conflicts.add(new Conflict(Lookup.mentionOf(in.bytes()), Lookup.mentionOf(in.bytes())));
    }
    return new Answer(conflicts, in.fixed64());
  }
}
