package coref.query.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import coref.inference.dataflow.Table;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Quarantined;
import coref.inference.schema.Tables;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.mentions.MentionJson;
import coref.query.results.Chunk;
import coref.query.results.HandleRange;
import coref.store.export.ExportFile;
import java.io.ByteArrayOutputStream;

/** The start of a slice, on one shard, as the lines of one kind of an export's files. */
public record LinesOf(HandleRange slice, long shardEnd, ExportFile file)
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
    out.fixed64(slice.first()).fixed64(slice.last()).fixed64(shardEnd).string(file.label());
  }

  static LinesOf readFrom(ByteReader in) {
    return new LinesOf(
        new HandleRange(in.fixed64(), in.fixed64()),
        in.fixed64(),
        ExportFile.withLabel(in.string()));
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    long[] covered = {Math.min(slice.last(), shardEnd)};
    shard
        .rows()
        .scan(
            table(),
            slice.first(),
            covered[0],
            (handle, row) -> {
              lines.writeBytes(line(shard, handle, row));
              lines.write('\n');
              if (lines.size() >= CHUNK_BYTES) {
                covered[0] = handle;
              }
              return lines.size() < CHUNK_BYTES;
            });
    out.bytes(lines.toByteArray()).fixed64(covered[0]);
  }

  private Table table() {
    return switch (file) {
      case MENTIONS, ASSIGNMENTS -> Tables.MENTIONS;
      case REDIRECTS -> Tables.REDIRECTS;
      case CONFLICTS -> Tables.CONFLICTS;
      case SUPERSEDED -> Tables.SUPERSEDED;
      case QUARANTINE -> Tables.QUARANTINE;
      case DECISIONS -> throw new IllegalArgumentException("decisions are not divided by key");
    };
  }

  private byte[] line(Lookup shard, long key, byte[] row) {
    return switch (file) {
      case ASSIGNMENTS -> columns(Lookup.idOf(row), shard.assignment(key).entity());
      case REDIRECTS -> columns(Ids.format(key), shard.successor(key));
      case QUARANTINE ->
          JsonNodeFactory.instance
              .objectNode()
              .put("id", Lookup.idOf(shard.rows().get(Tables.MENTIONS, key)))
              .put("error", Quarantined.fromRow(row).error())
              .toString()
              .getBytes(UTF_8);
      default -> MentionJson.toBytes(Lookup.mentionOf(row));
    };
  }

  private static byte[] columns(String id, long entity) {
    return (id + '\t' + Ids.format(entity)).getBytes(UTF_8);
  }

  @Override
  public Chunk readAnswer(ByteReader in) {
    byte[] lines = in.bytes();
    long covered = in.fixed64();
    return new Chunk(
        lines, covered == slice.last() ? null : new HandleRange(covered + 1, slice.last()));
  }
}
