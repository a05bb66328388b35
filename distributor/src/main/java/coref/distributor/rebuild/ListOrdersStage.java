package coref.distributor.rebuild;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.decisions.DecisionState;
import coref.model.codec.ByteReader;
import coref.model.mentions.Mention;
import coref.store.Orders;
import coref.store.log.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** Leaves the record's erasures and decisions as notes, each a record of {@link Orders}. */
record ListOrdersStage(long salt) implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    List<LogEntry> entries = new ArrayList<>();
    shard.scan(
        InferenceTables.ERASED,
        (handle, id) ->
            entries.addAll(LogEntry.of(List.of(Mention.tombstone(new ByteReader(id).string())))));
    shard.scan(
        InferenceTables.DECISION_STATES,
        (key, row) -> {
          DecisionState.fromRow(row).events().forEach(event -> entries.add(LogEntry.of(event)));
          return true;
        });
    Orders.recordsOf(entries, salt).forEach(counters::addPayload);
  }
}
