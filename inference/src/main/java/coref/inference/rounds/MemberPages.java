package coref.inference.rounds;

import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.ByteWriter;
import coref.model.Hashes;

/** Writes the pages that list a sealed sub-entity's mentions. */
final class MemberPages {
  private MemberPages() {}

  /** Stores the handles under a free id beside a key of this shard, and returns the id. */
  static long write(long[] handles, long beside, Context context, Shard shard) {
    Table pages = context.tables().pages();
    long page = Sharding.beside(beside, Hashes.of(handles[0], context.epoch()));
    while (shard.get(pages, page) != null) {
      page = Sharding.beside(page, page + 1);
    }
    shard.put(pages, page, new ByteWriter().longs(handles).toBytes());
    return page;
  }
}
