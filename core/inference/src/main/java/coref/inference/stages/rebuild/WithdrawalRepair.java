package coref.inference.stages.rebuild;

import coref.dataflow.Shard;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.Presence;
import coref.inference.schema.Presence.Cover;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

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
      if (withdrawal.presenceWith(stored).isOut(stored.revision()) && !members.contains(handle)) {
        takeOut(handle, withdrawal.with(lookup.bestBody(handle)), shard, lookup);
      } else {
        shard.put(InferenceTables.WITHDRAWALS, handle, withdrawal.with(null).toRow());
      }
    }
  }

  /**
   * If all entities survive, a mention that none lists was not served, and whatever took it out is
   * lost. It stays out until a higher revision or a later command sends it.
   */
  static void withholdUnlisted(
      Shard shard, ShardLookup lookup, LongSet members, Consumer<String> withheld) {
    LongList handles = new LongArrayList();
    shard.scan(
        InferenceTables.MENTIONS, (handle, row) -> members.contains(handle) || handles.add(handle));
    for (long handle : handles) {
      Mention body = lookup.bestBody(handle);
      List<Cover> covers = new ArrayList<>();
      Withdrawal known = Withdrawal.at(shard, handle);
      if (known != null) {
        // Of two covers with one number the lower revision counts, which would leave the body in.
        known.covers().stream()
            .filter(it -> it.number() != Presence.numberOf(body))
            .forEach(covers::add);
      }
      Presence presence =
          new Presence(Presence.numberOf(body), covers)
              .afterWithdrawal(new Cover(body.revision(), Presence.numberOf(body)));
      takeOut(handle, new Withdrawal(body.id(), presence.covers(), body), shard, lookup);
      withheld.accept(body.id());
    }
  }

  private static void takeOut(long handle, Withdrawal withdrawal, Shard shard, ShardLookup lookup) {
    shard.put(InferenceTables.WITHDRAWALS, handle, withdrawal.toRow());
    shard.delete(InferenceTables.MENTIONS, handle);
    shard.delete(lookup.tables().assignments(), handle);
  }
}
