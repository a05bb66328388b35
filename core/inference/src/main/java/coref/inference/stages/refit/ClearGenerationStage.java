package coref.inference.stages.refit;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.InferenceTables;

/** Empties a generation's tables. */
public record ClearGenerationStage(int generation) implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    InferenceTables tables = InferenceTables.of(generation);
    shard.clear(tables.assignments());
    shard.clear(tables.entities());
    shard.clear(tables.pages());
    shard.clear(tables.keys());
    shard.clear(tables.holders());
  }
}
