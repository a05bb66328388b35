package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The two stages that derive the docket's indexes and each mention's ties from the verdicts.
 * Nothing is judged again.
 */
final class ConstraintRebuild {
  private ConstraintRebuild() {}

  /** Counts and indexes the verdicts, and tells the mentions of each that stands. */
  record SendConstraintsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange mail, Counters tally) {
      shard.clear(DecisionStore.DECIDED);
      shard.clear(DecisionStore.CONTRADICTED);
      DecisionStoreWriter clerk = new DecisionStoreWriter(shard, tally);
      shard.scan(
          DecisionStore.VERDICTS,
          (key, row) -> {
            DecisionState verdict = DecisionState.fromRow(row);
            clerk.index(key, verdict);
            if (verdict.stands()) {

              verdict.decision().mentions().forEach(id -> send(id, verdict, mail));
            }
            return true;
          });
      clerk.finish();
    }

    /** Without a tie the mention still gets a row, by which a revision has it judged again. */
    private static void send(String id, DecisionState verdict, Exchange mail) {
      long[] ties = verdict.inForce() ? new long[] {verdict.decision().tie(id)} : new long[0];
      mail.post(DecisionStages.TIES, ShardLookup.keyOf(id)).string(id).longs(ties);
    }
  }

  record StoreConstraintsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange mail, Counters tally) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      Long2ObjectMap<LongArrayList> ties = new Long2ObjectRBTreeMap<>();
      mail.each(
          DecisionStages.TIES,
          (key, in) ->
              ties.computeIfAbsent(lookup.handleOf(in.string()), absent -> new LongArrayList(1))
                  .addAll(LongArrayList.wrap(in.longs())));
      MentionConstraints.replaceAll(shard, ties);
    }
  }
}
