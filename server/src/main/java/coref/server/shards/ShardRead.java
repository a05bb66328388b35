package coref.server.shards;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.store.Manifest;
import coref.store.Segment;
import java.util.List;

/**
 * A request to a shard. It names the very segments to read, and segments never change, so a shard
 * server has no idea of the current epoch that could be wrong: whatever its disk holds, and however
 * long it was away, it gives the one right answer or none.
 *
 * @param generation which of the two sets of tables the snapshot uses
 * @param bulk whether it is part of a stream, and so reads only the record and must not delay
 *     queries
 */
public record ShardRead(List<Segment> segments, int generation, boolean bulk, byte[] request) {
  public static ShardRead of(Manifest snapshot, int shard, boolean bulk, byte[] request) {
    List<Segment> segments = bulk ? snapshot.recordOf(shard) : snapshot.segments().get(shard);
    return new ShardRead(segments, snapshot.resolution().generation(), bulk, request);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    Segment.write(segments, out);
    return out.varint(generation).varint(bulk ? 1 : 0).bytes(request).toBytes();
  }

  public static ShardRead fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new ShardRead(Segment.read(in), in.count(), in.varint() == 1, in.bytes());
  }
}
