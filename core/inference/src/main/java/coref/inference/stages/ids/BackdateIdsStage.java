package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.IdHistory.View;
import coref.inference.schema.InferenceTables;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * For a restore that renumbers the epochs: lowers every epoch in the histories of ids by the same
 * amount, so that the snapshots to come follow those of the export.
 */
public record BackdateIdsStage(int generation, long epochs) implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    // A mention without a row has had its id since epoch 0, which is lowered too.
    for (long handle : keysOf(InferenceTables.of(generation).assignments(), shard)) {
      FormerIds ids = FormerIds.of(shard, handle);
      List<FormerId> periods =
          ids.periods().stream()
              .map(
                  it -> new FormerId(it.id(), it.since() - epochs, it.until() - epochs, it.party()))
              .toList();
      new FormerIds(ids.since() - epochs, periods).store(shard, handle);
    }
    for (long id : keysOf(InferenceTables.ID_HISTORIES, shard)) {
      IdHistory history = IdHistory.of(shard, id);
      history.views().replaceAll(view -> new View(view.start() - epochs, view.size()));
      history.store(shard);
    }
  }

  private static LongList keysOf(Table table, Shard shard) {
    LongList keys = new LongArrayList();
    shard.scan(table, (key, row) -> keys.add(key));
    return keys;
  }
}
