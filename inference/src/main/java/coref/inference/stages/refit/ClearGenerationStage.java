package coref.inference.stages.refit;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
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
