package coref.inference.blocking;

import coref.inference.schema.Lookup;
import java.util.List;

/** How many entities hold a key, and those of them that the key index lists, the largest first. */
public record Holders(long count, long[] listed) {
  /** Reads the index at the key's shard. */
  public static Holders of(long key, Lookup shard) {
    Block block = Block.of(shard.rows().get(shard.tables().keys(), key), List.of());
    return new Holders(
        block.holders(), block.listed().stream().mapToLong(Postings.Posting::entity).toArray());
  }
}
