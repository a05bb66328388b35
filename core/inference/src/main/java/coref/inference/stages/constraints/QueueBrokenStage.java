package coref.inference.stages.constraints;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.stages.decisions.BindingQueue;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.RecheckStaleDecisionsStage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds each "different" that {@link GatherBoundStage} has broken to the batch's next check. The
 * next {@link GatherPlan} then knows both sides, and parts them.
 */
@SuppressWarnings("ArrayRecordComponent")
record QueueBrokenStage(long[] numbers) implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    LongSet broken = new LongOpenHashSet(numbers);
    List<String> mentions = new ArrayList<>();
    new DecisionStore(shard)
        .forEachActive(
            decision -> {
              if (broken.contains(decision.number())) {
                mentions.addAll(decision.mentions());
                if (decision.isOnEntities()) {
                  new BindingQueue(shard).add(decision.number());
                }
              }
            });
    RecheckStaleDecisionsStage.markToCheck(mentions, shard);
  }
}
