package coref.inference.updates;

import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.context.RoundContext;

/** Writes the pages that list a collapsed sub-entity's mentions. */
public final class MemberPageWriter {
  private MemberPageWriter() {}

  /** Stores the handles under a free id beside a key of this shard, and returns the id. */
  public static long write(long[] handles, long beside, RoundContext context, Shard shard) {
    Table pages = context.tables().pages();
    long page = Sharding.colocatedKey(beside, Hashes.of(handles[0], context.epoch()));
    while (shard.get(pages, page) != null) {
      page = Sharding.colocatedKey(page, page + 1);
    }
    shard.put(pages, page, new ByteWriter().longs(handles).toBytes());
    return page;
  }
}
