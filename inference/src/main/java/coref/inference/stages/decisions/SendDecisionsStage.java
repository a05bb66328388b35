package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Table;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.codec.ByteWriter;

/** Sends the docket the epoch's rulings, and the ids of the decided mentions that it revised. */
public record SendDecisionsStage() implements Stage {
  private static final Table WAITING = new Table(13, "rulings", Table.Kind.SCRATCH);

  /** Keeps a ruling at the shard that read it, until the search is over. */
  public static void keep(DecisionEvent ruling, Shard shard, Counters tally) {
    ByteWriter row = new ByteWriter();
    ruling.writeTo(row);
    long key = shard.sharding().firstKey(shard.index()) + tally.get(DecisionStages.RULINGS);
    shard.put(WAITING, key, row.toBytes());
    tally.add(DecisionStages.RULINGS, 1);
  }

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    shard.scan(
        WAITING,
        (key, row) -> {
          mail.post(DecisionStages.TO_HEAR, DecisionStore.HOME).raw(row, 0, row.length);
          return true;
        });
    shard.scan(
        MentionConstraints.RETIED,
        (handle, row) -> {
          String id = ShardLookup.idOf(shard.get(InferenceTables.MENTIONS, handle));
          mail.post(DecisionStages.TO_REHEAR, DecisionStore.HOME).string(id);
          return true;
        });
  }
}
