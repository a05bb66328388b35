package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Takes as many {@linkplain InferenceTables#STALE_DECISIONS stale} decisions as can be rechecked at
 * one time, and hands their mentions to {@link LocateMentionsStage}. It counts those that are left.
 */
record RecheckStaleDecisionsStage() implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    MustLinkComponents components = new MustLinkComponents(new DecisionStore(shard));
    LongList keys = new LongArrayList();
    shard.scan(InferenceTables.STALE_DECISIONS, (key, row) -> keys.add(key));
    for (long key : keys) {
      if (components.hasRoom()) {
        byte[] row = shard.get(InferenceTables.DECISION_STATES, key);
        if (row != null) {
          DecisionState.fromRow(row).decision().mentions().forEach(components::add);
        }
        shard.delete(InferenceTables.STALE_DECISIONS, key);
      }
    }
    components.sendToLocate(exchange);
    DecisionStages.countStale(shard, counters);
  }
}
