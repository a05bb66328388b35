package coref.inference.stages.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;

/** Fills {@link InferenceTables#AMBIGUOUS_FILINGS} for a record of version 0.2.0 or earlier. */
public record MarkAmbiguousFilingsStage() implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, body) -> {
          if (ShardLookup.mentionOf(body).isInSharedFiling()) {
            shard.put(InferenceTables.AMBIGUOUS_FILINGS, handle, new byte[0]);
          }
          return true;
        });
  }
}
