package coref.inference.stages.attach;

import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.superentities.NewMention;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import coref.model.CommonValues;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends each revised mention's old and new summary to its entity, for {@link
 * InitialClusteringStage}.
 *
 * <p>If very many mentions of one entity are revised, only a group of them goes to its home, which
 * keeps the id alive. The others start afresh like new ones, and find it again by their edges.
 *
 * <p>After the model's {@link CommonValues} have changed, each old mention that holds one of them
 * is treated as revised. Finding those takes a scan of all mentions. So is each mention that {@link
 * SubEntityExpander} has marked.
 *
 * @param storedUnder the address of the model under which the entities were stored
 * @param unsealing false to drop the marks, which might be what made an epoch fail
 */
public record SendRevisionsStage(RoundContext context, String storedUnder, boolean unsealing)
    implements Stage {
  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    Model model = context.model();
    Model former = context.models().load(storedUnder);
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    RevisionSender departures = new RevisionSender(lookup, shard, mail, tally);
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          if (!MentionChange.isNew(row)) {
            Summary stored = former.summarize(MentionChange.fromRow(row).replaced());
            departures.revise(handle, stored, model.summarize(lookup.evidence(handle)));
          }
          return true;
        });
    LongSortedSet again =
        unsealing
            ? SubEntityExpander.affordable(shard, lookup, context.settings())
            : new LongRBTreeSet();
    if (!storedUnder.equals(context.modelAddress())) {
      shard.scan(
          InferenceTables.MENTIONS,
          (handle, row) -> {
            if (!lookup.isQuarantined(handle)
                && model
                    .commonValues()
                    .differsFor(ShardLookup.mentionOf(row), former.commonValues())) {
              again.add(handle);
            }
            return true;
          });
    }
    for (long handle : again) {
      if (shard.get(InferenceTables.CHANGES, handle) == null) {
        Mention mention = lookup.evidence(handle);
        departures.revise(handle, former.summarize(mention), model.summarize(mention));
      }
    }
    new HomeShards(departures.afresh, context, shard.sharding()).sendAll(mail);
  }

  /** One shard's revised mentions on their way to be sampled. */
  private static final class RevisionSender {
    final List<NewMention> afresh = new ArrayList<>();
    private final Long2IntOpenHashMap revised = new Long2IntOpenHashMap();
    private final ShardLookup lookup;
    private final Shard shard;
    private final Exchange mail;
    private final Counters tally;

    RevisionSender(ShardLookup lookup, Shard shard, Exchange mail, Counters tally) {
      this.lookup = lookup;
      this.shard = shard;
      this.mail = mail;
      this.tally = tally;
    }

    void revise(long handle, Summary stored, Summary summary) {
      Assignment now = lookup.assignment(handle);
      SummaryRevision.withdraw(
          now, handle, stored.tie(MentionConstraints.release(shard, handle, tally)), mail);
      long most = Math.max(4, HomeShards.GROUP / shard.sharding().shards());
      if (now.page() == EntityIds.NONE || revised.addTo(now.entity(), 1) < most) {
        SummaryRevision.place(now.entity(), handle, summary, mail);
      } else {
        afresh.add(NewMention.held(handle, summary, mail.budget()));
      }
    }
  }
}
