package coref.query.shard;

import coref.inference.schema.IndexTables;
import coref.inference.schema.ShardLookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.query.index.ChangeHistory;

/**
 * One row of the {@link ChangeHistory}, which is empty if there is none, and whether another
 * follows.
 */
public record ChangeHistoryQuery(long key) implements ShardQuery<ChangeHistoryQuery.Answer> {
  public record Answer(byte[] row, boolean more) {}

  @Override
  public Kind kind() {
    return Kind.CHANGE_HISTORY;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static ChangeHistoryQuery readFrom(ByteReader in) {
    return new ChangeHistoryQuery(in.fixed64());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    byte[] row = shard.rows().get(IndexTables.HISTORY, key);
    boolean more = row != null && shard.rows().get(IndexTables.HISTORY, key + 1) != null;
    out.bytes(row == null ? new byte[0] : row).varint(more ? 1 : 0);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    return new Answer(in.bytes(), in.varint() == 1);
  }
}
