package coref.inference.stages.erasure;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.stages.attach.InitialClusteringStage;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.EntityUpdates;
import coref.inference.updates.SummaryRevision;

/** Samples each entity that has lost a mention again, since that may have held it together. */
public record ResampleAfterErasureStage(RoundContext context) implements Stage {
  @Override
  public Channels channels() {
    return SuperEntityWorker.channels(context)
        .sends(EntityUpdates.PAGE_REMOVALS)
        .reads(SummaryRevision.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    exchange.forEachKey(
        SummaryRevision.CHANNEL,
        (entity, removals) ->
            InitialClusteringStage.revise(worker.load(entity), removals, worker, exchange));
    worker.report(counters);
  }
}
