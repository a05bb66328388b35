package coref.server.shards;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.inference.rows.Resolution;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.store.Manifest;
import coref.store.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A request to a shard. It names the very segments to read, and segments never change, so a shard
 * server has no idea of the current epoch that could be wrong: whatever its disk holds, and however
 * long it was away, it gives the one right answer or none.
 *
 * @param bulk whether it is part of a stream, and so must not delay queries
 */
public record ShardRead(
    List<Segment> segments, Resolution resolution, boolean bulk, byte[] request) {

  private static final ObjectMapper JSON = new ObjectMapper();

  public static ShardRead of(Manifest snapshot, int shard, boolean bulk, byte[] request) {
    return new ShardRead(snapshot.segments().get(shard), snapshot.resolution(), bulk, request);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    Segment.write(segments, out);
    try {
      out.bytes(JSON.writeValueAsBytes(resolution));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.varint(bulk ? 1 : 0).bytes(request).toBytes();
  }

  public static ShardRead fromBytes(byte[] bytes) throws IOException {
    ByteReader in = new ByteReader(bytes);
    return new ShardRead(
        Segment.read(in),
        JSON.readValue(in.bytes(), Resolution.class),
        in.varint() == 1,
        in.bytes());
  }
}
