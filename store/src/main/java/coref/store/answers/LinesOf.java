package coref.store.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.inference.rows.Ids;
import coref.inference.rows.Lookup;
import coref.inference.rows.Tables;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.MentionJson;
import coref.store.answers.SnapshotReader.Chunk;
import java.io.ByteArrayOutputStream;

/** The start of a slice, on one shard: its assignment as TSV, or its mentions as NDJSON. */
record LinesOf(HandleRange slice, long shardEnd, boolean assignments)
    implements ShardQuestion<Chunk> {
  /** A chunk ends with the line that reaches this: a few milliseconds, which queries can wait. */
  private static final int CHUNK_BYTES = 128 << 10;

  @Override
  public Kind kind() {
    return Kind.LINES_OF;
  }

  @Override
  public long key() {
    return slice.first();
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(slice.first()).fixed64(slice.last()).fixed64(shardEnd).varint(assignments ? 1 : 0);
  }

  static LinesOf readFrom(ByteReader in) {
    return new LinesOf(new HandleRange(in.fixed64(), in.fixed64()), in.fixed64(), in.count() == 1);
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    long[] covered = {Math.min(slice.last(), shardEnd)};
    shard
        .rows()
        .scan(
            Tables.MENTIONS,
            slice.first(),
            covered[0],
            (handle, row) -> {
              lines.writeBytes(
                  assignments
                      ? assignment(shard, handle, row)
                      : MentionJson.toBytes(Lookup.mentionOf(row)));
              lines.write('\n');
              if (lines.size() >= CHUNK_BYTES) {
                covered[0] = handle;
              }
              return lines.size() < CHUNK_BYTES;
            });
    out.bytes(lines.toByteArray()).fixed64(covered[0]);
  }

  private static byte[] assignment(Lookup shard, long handle, byte[] row) {
    return (Lookup.idOf(row) + '\t' + Ids.format(shard.assignment(handle).entity()))
        .getBytes(UTF_8);
  }

  @Override
  public Chunk readAnswer(ByteReader in) {
    byte[] lines = in.bytes();
    long covered = in.fixed64();
    return new Chunk(
        lines, covered == slice.last() ? null : new HandleRange(covered + 1, slice.last()));
  }
}
