package coref.server.shards;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.snapshot.SegmentStacks;
import coref.store.snapshot.StackDelta;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a shard server a stack that it is about to be asked for, as the changes to one that it is
 * likely to have open.
 *
 * @param name see {@link SegmentStacks#name}
 * @param hash of the stack
 * @param base the hash of the stack to which the changes apply
 */
public record ShardLoadRequest(long name, long hash, long base, StackDelta changes) {
  /** One that any server can follow. */
  public static ShardLoadRequest whole(SegmentStacks stacks, int shard) {
    StackDelta all = StackDelta.between(List.of(), stacks.segments().get(shard));
    return new ShardLoadRequest(stacks.name(shard), stacks.hash(shard), SegmentStacks.EMPTY, all);
  }

  public static ShardLoadRequest between(SegmentStacks before, SegmentStacks after, int shard) {
    if (before.shards() != after.shards()) {
      return whole(after, shard);
    }
    StackDelta changes =
        StackDelta.between(before.segments().get(shard), after.segments().get(shard));
    return new ShardLoadRequest(after.name(shard), after.hash(shard), before.hash(shard), changes);
  }

  /** All of one node's requests take one call. */
  public static byte[] toBytes(List<ShardLoadRequest> requests) {
    ByteWriter out = new ByteWriter();
    for (ShardLoadRequest request : requests) {
      request.changes.writeTo(
          out.fixed64(request.name).fixed64(request.hash).fixed64(request.base));
    }
    return out.toBytes();
  }

  public static List<ShardLoadRequest> listOf(byte[] bytes) {
    List<ShardLoadRequest> requests = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      requests.add(
          new ShardLoadRequest(in.fixed64(), in.fixed64(), in.fixed64(), StackDelta.read(in)));
    }
    return requests;
  }
}
