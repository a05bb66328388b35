package coref.query.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.sources.SourceCount;
import coref.store.compression.WireCompression;
import java.util.ArrayList;
import java.util.List;

/** What a shard can say about sources. */
public final class SourceQueries {
  private SourceQueries() {}

  /** Up to {@code limit} of the sources whose keys lie from {@code key} to {@code last}. */
  public record Counts(long key, long last, int limit) implements ShardQuery<List<SourceCount>> {
    @Override
    public Kind kind() {
      return Kind.SOURCE_COUNTS;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key).fixed64(last).varint(limit);
    }

    static Counts readFrom(ByteReader in) {
      return new Counts(in.fixed64(), in.fixed64(), in.count());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      List<byte[]> rows = new ArrayList<>();
      shard
          .rows()
          .scan(IndexTables.SOURCES, key, last, (at, row) -> rows.add(row) && rows.size() < limit);
      out.varint(rows.size());
      rows.forEach(row -> out.raw(row, 0, row.length));
    }

    @Override
    public List<SourceCount> readAnswer(ByteReader in) {
      List<SourceCount> counts = new ArrayList<>();
      for (int left = in.count(); left > 0; left--) {
        counts.add(SourceCount.readFrom(in));
      }
      return counts;
    }
  }

  /**
   * The start of a slice, on one shard, as the ids and revisions of one source's mentions.
   *
   * @param before unless it is 0, a mention is left out if its revision came after this ticket
   */
  public record Ids(HandleRange slice, long shardEnd, String source, long before)
      implements ShardQuery<LineChunk> {
    private static final int CHUNK_BYTES = 128 << 10;

    /** They take about as long to pass over as a chunk of an export takes to write. */
    private static final int SCANNED_BYTES = 512 << 10;

    @Override
    public Kind kind() {
      return Kind.IDS_OF_SOURCE;
    }

    @Override
    public long key() {
      return slice.first();
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(slice.first())
          .fixed64(slice.last())
          .fixed64(shardEnd)
          .string(source)
          .varint(before);
    }

    static Ids readFrom(ByteReader in) {
      return new Ids(
          new HandleRange(in.fixed64(), in.fixed64()), in.fixed64(), in.string(), in.varint());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      String prefix = source + ":";
      StringBuilder lines = new StringBuilder();
      int[] scanned = {0};
      long[] covered = {Math.min(slice.last(), shardEnd)};
      shard
          .rows()
          .scan(
              InferenceTables.MENTIONS,
              slice.first(),
              covered[0],
              (handle, row) -> {
                String id = ShardLookup.idOf(row);
                if (id.startsWith(prefix)
                    && (before == 0 || ShardLookup.mentionOf(row).afterTicket() < before)) {
                  JsonStringEncoder.getInstance().quoteAsString(id, lines.append("{\"id\":\""));
                  long revision = Mention.revisionOf(new ByteReader(row));
                  lines.append("\",\"seen_revision\":").append(revision).append("}\n");
                }
                scanned[0] += row.length;
                boolean isFull = scanned[0] >= SCANNED_BYTES || lines.length() >= CHUNK_BYTES;
                if (isFull) {
                  covered[0] = handle;
                }
                return !isFull;
              });
      WireCompression.write(lines.toString().getBytes(UTF_8), out).fixed64(covered[0]);
    }

    @Override
    public LineChunk readAnswer(ByteReader in) {
      return LineChunk.of(WireCompression.read(in), slice, in.fixed64());
    }
  }
}
