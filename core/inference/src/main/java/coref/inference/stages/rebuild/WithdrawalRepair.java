package coref.inference.stages.rebuild;

import coref.dataflow.Shard;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;

/** After the loss of a segment, a mention's row and that of its withdrawals may disagree. */
final class WithdrawalRepair {
  private WithdrawalRepair() {}

  /** A mention that an entity still lists has returned, whatever an older row says. */
  static void apply(Shard shard, ShardLookup lookup, LongSet members) {
    LongList handles = new LongArrayList();
    shard.scan(InferenceTables.WITHDRAWALS, (handle, row) -> handles.add(handle));
    for (long handle : handles) {
      Withdrawal withdrawal = Withdrawal.at(shard, handle);
      Mention stored = lookup.mention(handle);
      if (stored == null) {
        continue;
      }
      boolean isOut =
          withdrawal.presenceWith(stored).isOut(stored.revision()) && !members.contains(handle);
      Mention body = isOut ? lookup.bestBody(handle) : null;
      shard.put(InferenceTables.WITHDRAWALS, handle, withdrawal.with(body).toRow());
      if (isOut) {
        shard.delete(InferenceTables.MENTIONS, handle);
        shard.delete(lookup.tables().assignments(), handle);
      }
    }
  }
}
