package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.blocking.BlockMembers;
import coref.inference.schema.ShardLookup;

/** The entities that the search's blocking index lists under a key. */
public record BlockMembersQuery(long key) implements ShardQuery<BlockMembers> {
  @Override
  public Kind kind() {
    return Kind.BLOCK_MEMBERS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static BlockMembersQuery readFrom(ByteReader in) {
    return new BlockMembersQuery(in.fixed64());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    BlockMembers block = BlockMembers.of(key, shard);
    out.varint(block.count()).longs(block.listed());
  }

  @Override
  public BlockMembers readAnswer(ByteReader in) {
    return new BlockMembers(in.varint(), in.longs());
  }
}
