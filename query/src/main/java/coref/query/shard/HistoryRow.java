package coref.query.shard;

import coref.inference.schema.Lookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.query.index.History;

/** One row of the {@link History}, which is empty if there is none, and whether another follows. */
public record HistoryRow(long key) implements ShardQuestion<HistoryRow.Answer> {
  public record Answer(byte[] row, boolean more) {}

  @Override
  public Kind kind() {
    return Kind.HISTORY_ROW;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static HistoryRow readFrom(ByteReader in) {
    return new HistoryRow(in.fixed64());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    byte[] row = shard.rows().get(History.TABLE, key);
    boolean more = row != null && shard.rows().get(History.TABLE, key + 1) != null;
    out.bytes(row == null ? new byte[0] : row).varint(more ? 1 : 0);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    return new Answer(in.bytes(), in.varint() == 1);
  }
}
