package coref.inference.stages.attach;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.blocking.BlockingKeyUpdates.Operation;
import coref.inference.blocking.ValueHolders;
import coref.inference.context.RoundContext;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.attach.RouteMentionsStage.PendingMention;
import coref.inference.stages.fitting.NewSourceDetector;
import coref.inference.subentities.MoveUnit;
import coref.inference.superentities.NewMention;
import coref.inference.superentities.SuperEntityWorker;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;

/**
 * Summarizes the new mentions, so that text never moves again. If the epoch {@linkplain
 * RoundContext#attaching attaches first}, each waits here for {@link RouteMentionsStage} and probes
 * the blocking index meanwhile. Otherwise it goes straight to a home chosen by its name.
 *
 * <p>Mentions of a hot name never probe one by one: they may all be of one very large entity, whose
 * shard would have to score each. They are grouped at their homes first.
 */
public record SummarizeMentionsStage(RoundContext context) implements Stage {
  /** What a mention asks the blocking index. */
  private record BlockingProbe(long[] keys, int signature) {}

  @Override
  public Channels channels() {
    return context.attaching()
        ? BlockingKeyUpdates.channels(context)
        : new Channels().sends(NewMention.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Model model = context.model();
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    List<NewMention> newMentions = new ArrayList<>();
    List<BlockingProbe> queries = new ArrayList<>();
    ValueHolders holders = new ValueHolders(context, shard);
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          if (MentionChange.isNew(row)) {
            Mention mention = lookup.effectiveMention(handle);
            Summary summary = holders.summarize(handle, mention);
            NewSourceDetector.count(handle, mention, model, counters);
            newMentions.add(NewMention.chargedTo(handle, summary, exchange.budget()));
            if (context.attaching()) {
              // A short form waits for the rounds, when its document's fuller name has a place.
              long[] keys =
                  summary.followsDocument()
                      ? new long[0]
                      : MoveUnit.newMention(handle, summary).keys();
              queries.add(new BlockingProbe(keys, summary.signature()));
            }
          }
          return true;
        });
    holders.flush();
    HomeShards partitioner = new HomeShards(newMentions, context, shard.sharding());
    if (!context.attaching()) {
      partitioner.sendAll(exchange);
      return;
    }
    for (int i = 0; i < newMentions.size(); i++) {
      NewMention newMention = newMentions.get(i);
      shard.put(
          InferenceTables.PENDING_MENTIONS,
          newMention.handle(),
          new PendingMention(partitioner.of(i), newMention.summary()).toRow());
      if (!partitioner.isHot(i)) {
        BlockingProbe query = queries.get(i);
        new BlockingKeyUpdates(
                context, exchange, newMention.handle(), newMention.handle(), query.signature())
            .sendAll(Operation.LOOKUP, query.keys(), 0, SuperEntityWorker.NO_KEYS);
      }
    }
  }
}
