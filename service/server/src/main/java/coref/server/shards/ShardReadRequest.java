package coref.server.shards;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.SegmentStacks;

/**
 * A request to a shard. It names the very segments to read, and segments never change, so a shard
 * server has no idea of the current epoch that could be wrong: whatever its disk holds, and however
 * long it was away, it gives the one right answer or none.
 *
 * @param stack the segments' {@linkplain SegmentStacks#name name}. A server that does not know it
 *     looks the segments up by the epoch and the shard
 * @param generation which of the two sets of tables the snapshot uses
 * @param bulk whether it is part of a stream, and so reads only the record and must not delay
 *     queries
 */
public record ShardReadRequest(
    long stack, long epoch, int shard, int generation, boolean bulk, byte[] request) {

  public static ShardReadRequest of(Manifest snapshot, int shard, boolean bulk, byte[] request) {
    return new ShardReadRequest(
        snapshot.stacks().name(shard),
        snapshot.epoch(),
        shard,
        snapshot.resolution().generation(),
        bulk,
        request);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().fixed64(stack).varint(epoch).varint(shard);
    return out.varint(generation).varint(bulk ? 1 : 0).bytes(request).toBytes();
  }

  public static ShardReadRequest fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new ShardReadRequest(
        in.fixed64(), in.varint(), in.count(), in.count(), in.varint() == 1, in.bytes());
  }
}
