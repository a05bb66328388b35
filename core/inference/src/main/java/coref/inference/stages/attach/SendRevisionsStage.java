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
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.superentities.NewMention;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import coref.model.CommonValues;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/**
 * Sends each revised mention's old and new summary to its entity, for {@link
 * InitialClusteringStage}.
 *
 * <p>If very many mentions of one entity are revised, only a group of them goes to its home shard,
 * which keeps the id alive. The others are resolved like new mentions, and find it again as a
 * candidate. Those of an expansion all go there, since their number is bounded.
 *
 * <p>After the model's {@link CommonValues} have changed, each old mention that holds one of them
 * is treated as revised. {@link ValueHolders} finds those. Each mention that {@link
 * SubEntityExpander} has marked is treated as revised too.
 *
 * @param storedUnder the address of the model under which the entities were stored
 * @param expanding false to leave the marks, which might be what made an epoch fail
 */
public record SendRevisionsStage(RoundContext context, String storedUnder, boolean expanding)
    implements Stage {
  @Override
  public Channels channels() {
    return new Channels().sends(SummaryRevision.CHANNEL, NewMention.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Model model = context.model();
    Model former = context.models().load(storedUnder);
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    RevisionSender sender = new RevisionSender(lookup, shard, exchange, counters);
    ValueHolders holders = new ValueHolders(context, shard);
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          if (!MentionChange.isNew(row)) {
            Summary stored = former.summarize(MentionChange.fromRow(row).replaced());
            sender.revise(
                handle, stored, holders.summarize(handle, lookup.effectiveMention(handle)), false);
          }
          return true;
        });
    LongSortedSet again =
        expanding
            ? SubEntityExpander.markedWithinBudget(
                shard,
                lookup,
                context.settings(),
                handle -> !RevisionSender.waitsForLastStep(handle, shard))
            : new LongRBTreeSet();
    LongSortedSet reweighed = reweighed(model, former, lookup);
    again.addAll(reweighed);
    for (long handle : again) {
      if (shard.get(InferenceTables.CHANGES, handle) == null) {
        Mention mention = lookup.effectiveMention(handle);
        // A name is cut to its stem again once the identifier beside it is no longer common.
        Summary summary =
            reweighed.contains(handle)
                ? holders.summarize(handle, mention)
                : model.summarize(mention);
        Summary stored = isSameModel() ? summary : former.summarize(mention);
        sender.revise(handle, stored, summary, expanding);
      }
    }
    holders.flush();
    DecisionStages.countStale(shard, counters);
    new HomeShards(sender.restarted, context, shard.sharding()).sendAll(exchange);
  }

  private boolean isSameModel() {
    return storedUnder.equals(context.modelAddress());
  }

  /** The old mentions that the two models weigh differently. */
  private LongSortedSet reweighed(Model model, Model former, ShardLookup lookup) {
    LongSortedSet handles = new LongRBTreeSet();
    if (!isSameModel()) {
      long[] values = model.commonValues().differences(former.commonValues());
      for (long handle : ValueHolders.find(values, lookup.rows(), lookup.tables())) {
        if (!lookup.isQuarantined(handle)
            && model.weighsDifferently(lookup.mention(handle), former)) {
          handles.add(handle);
        }
      }
    }
    return handles;
  }
}
