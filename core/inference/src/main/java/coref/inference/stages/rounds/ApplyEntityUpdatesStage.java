package coref.inference.stages.rounds;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.blocking.Candidate;
import coref.inference.blocking.CandidatePairs;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.updates.EntityUpdates;

/**
 * Applies the last round's {@link EntityUpdates}.
 *
 * @param carry whether the pairs that no round has scored are kept for the next epoch
 */
record ApplyEntityUpdatesStage(RoundContext context, boolean carry) implements Stage.MailDriven {
  @Override
  public Channels channels() {
    return carry ? EntityUpdates.APPLYING.reads(CandidatePairs.CHANNEL) : EntityUpdates.APPLYING;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    EntityUpdates.apply(context, shard, exchange);
    if (carry) {
      exchange.forEachKey(
          CandidatePairs.CHANNEL,
          (entity, pairs) -> {
            if (shard.get(context.tables().entities(), entity) != null) {
              long[] keys =
                  Candidate.best(pairs).stream().mapToLong(best -> best.keys()[0]).toArray();
              EntityUpdates.leaveUnsettled(entity, keys, shard);
              counters.add(CounterNames.UNSETTLED, 1);
            }
          });
    }
  }
}
