package coref.inference.stages.attach;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.blocking.ValueHolders;
import coref.inference.context.RoundContext;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.fitting.NewSourceDetector;
import coref.inference.superentities.NewMention;
import coref.model.Model;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Summarizes the new mentions, so that text never moves again. If the epoch {@linkplain
 * RoundContext#attaching attaches first}, each waits here for {@link RouteMentionsStage} and probes
 * the blocking index meanwhile. Otherwise it goes straight to a home chosen by its name.
 *
 * <p>Mentions of a hot name never probe one by one: they may all be of one very large entity, whose
 * shard would have to take each. They are grouped at their homes first.
 *
 * @param amendment what has led to the context's model in this pass, or null
 */
public record SummarizeMentionsStage(RoundContext context, ModelAmendment amendment)
    implements Stage {
  @Override
  public Channels channels() {
    return context.attaching()
        ? new Channels().sends(LookUpKeysStage.Lookup.CHANNEL)
        : new Channels().sends(NewMention.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Model model = amendment == null ? context.model() : amendment.applyIn(context.models());
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    List<NewMention> newMentions = new ArrayList<>();
    List<PendingMention.Query> queries = new ArrayList<>();
    ValueHolders holders = new ValueHolders(context, shard);
    EarlySummaries.Source early = EarlySummaries.sourceFor(context, amendment);
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          if (MentionChange.isNew(row)) {
            SummarizedMention one = summarize(handle, lookup, model, early, counters);
            for (long value : one.values()) {
              holders.list(handle, value);
            }
            newMentions.add(one.mention().chargedTo(exchange.budget()));
            if (context.attaching()) {
              queries.add(one.query());
            }
          }
          return true;
        });
    holders.flush();
    HomeShards partitioner = new HomeShards(newMentions, context, shard.sharding());
    if (context.attaching()) {
      PendingMention.storeAll(newMentions, queries, partitioner, shard, exchange);
    } else {
      partitioner.sendAll(exchange);
    }
  }

  private SummarizedMention summarize(
      long handle,
      ShardLookup lookup,
      Model model,
      EarlySummaries.Source early,
      Counters counters) {
    byte[] body =
        lookup.isQuarantined(handle) ? null : lookup.rows().get(InferenceTables.MENTIONS, handle);
    Supplier<Mention> mention =
        () -> body == null ? lookup.placeholder(handle) : ShardLookup.mentionOf(body);
    if (NewSourceDetector.isSampled(handle)) {
      NewSourceDetector.count(handle, mention.get(), model, counters);
    }
    SummarizedMention found = body == null ? null : early.take(handle, body);
    return found != null
        ? found
        : SummarizedMention.of(handle, mention.get(), model, context.attaching());
  }
}
