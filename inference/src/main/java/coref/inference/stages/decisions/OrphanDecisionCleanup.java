package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ShardLookup;
import coref.model.Decision;

/**
 * The three stages that delete each decision state on a mention that was lost. A rebuild must
 * follow.
 */
final class OrphanDecisionCleanup {
  private OrphanDecisionCleanup() {}

  record AskForMentionsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          DecisionStore.STATES,
          (key, row) -> {
            for (String id : DecisionState.fromRow(row).decision().mentions()) {
              exchange
                  .send(DecisionStages.TO_LOCATE, ShardLookup.keyOf(id))
                  .string(id)
                  .fixed64(key);
            }
            return true;
          });
    }
  }

  record ReportMissingStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      exchange.forEach(
          DecisionStages.TO_LOCATE,
          (key, in) -> {
            boolean missing =
                shard.get(InferenceTables.MENTIONS, lookup.handleOf(in.string())) == null;
            long verdict = in.fixed64();
            if (missing) {
              exchange.send(DecisionStages.LOCATED, DecisionStore.FIRST_KEY).fixed64(verdict);
            }
          });
    }
  }

  record DeleteOrphansStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LossList lost = new LossList();
      exchange.forEach(
          DecisionStages.LOCATED,
          (home, in) -> {
            long key = in.fixed64();
            byte[] row = shard.get(DecisionStore.STATES, key);
            if (row != null && DecisionState.fromRow(row).isActive()) {
              Decision decision = DecisionState.fromRow(row).decision();
              lost.add("decision", decision.kind().label(), decision.first(), decision.second());
            }
            shard.delete(DecisionStore.STATES, key);
          });
      lost.addTo(counters);
    }
  }
}
