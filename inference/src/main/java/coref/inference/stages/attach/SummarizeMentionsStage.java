package coref.inference.stages.attach;

import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.blocking.BlockingKeyUpdates.Operation;
import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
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
 * the key index meanwhile. Otherwise it goes straight to a home chosen by its name.
 *
 * <p>Mentions of a hot name never probe one by one: they may all be of one very large entity, whose
 * shard would have to score each. They are grouped at their homes first.
 */
public record SummarizeMentionsStage(RoundContext context) implements Stage {
  /** What a mention asks the key index. */
  private record BlockingProbe(long[] keys, int signature) {}

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    Model model = context.model();
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    List<NewMention> arrivals = new ArrayList<>();
    List<BlockingProbe> queries = new ArrayList<>();
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          if (MentionChange.isNew(row)) {
            Mention mention = lookup.evidence(handle);
            Summary summary = model.summarize(mention);
            NewSourceDetector.count(handle, mention, model, tally);
            arrivals.add(NewMention.held(handle, summary, mail.budget()));
            if (context.attaching()) {
              queries.add(
                  new BlockingProbe(MoveUnit.arrival(handle, summary).keys(), summary.signature()));
            }
          }
          return true;
        });
    HomeShards homes = new HomeShards(arrivals, context, shard.sharding());
    if (!context.attaching()) {
      homes.sendAll(mail);
      return;
    }
    for (int i = 0; i < arrivals.size(); i++) {
      NewMention arrival = arrivals.get(i);
      shard.put(
          InferenceTables.ARRIVALS,
          arrival.handle(),
          new PendingMention(homes.of(i), arrival.summary()).toRow());
      if (!homes.isHot(i)) {
        BlockingProbe query = queries.get(i);
        new BlockingKeyUpdates(context, mail, arrival.handle(), arrival.handle(), query.signature())
            .tell(Operation.LOOKS, query.keys(), 0, SuperEntityWorker.ALL_KEYS);
      }
    }
  }
}
