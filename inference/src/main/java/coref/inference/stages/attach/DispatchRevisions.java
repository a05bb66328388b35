package coref.inference.stages.attach;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Assignment;
import coref.inference.schema.Change;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.inference.stages.decisions.Tied;
import coref.inference.superentities.Arrival;
import coref.inference.updates.Revision;
import coref.inference.updates.Unsealing;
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
 * Sends each revised mention's old and new summary to its entity, for {@link Gather}.
 *
 * <p>If very many mentions of one entity are revised, only a group of them goes to its home, which
 * keeps the id alive. The others start afresh like new ones, and find it again by their edges.
 *
 * <p>After the model's {@link CommonValues} have changed, each old mention that holds one of them
 * is treated as revised. Finding those takes a scan of all mentions. So is each mention that {@link
 * Unsealing} has marked.
 *
 * @param storedUnder the address of the model under which the entities were stored
 * @param unsealing false to drop the marks, which might be what made an epoch fail
 */
public record DispatchRevisions(Context context, String storedUnder, boolean unsealing)
    implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Model model = context.model();
    Model former = context.models().load(storedUnder);
    Lookup lookup = new Lookup(shard, context.tables());
    Departures departures = new Departures(lookup, shard, mail, tally);
    shard.scan(
        Tables.CHANGES,
        (handle, row) -> {
          if (!Change.isNew(row)) {
            Summary stored = former.summarize(Change.fromRow(row).replaced());
            departures.revise(handle, stored, model.summarize(lookup.evidence(handle)));
          }
          return true;
        });
    LongSortedSet again =
        unsealing ? Unsealing.affordable(shard, lookup, context.settings()) : new LongRBTreeSet();
    if (!storedUnder.equals(context.modelAddress())) {
      shard.scan(
          Tables.MENTIONS,
          (handle, row) -> {
            if (!lookup.isQuarantined(handle)
                && model.commonValues().differsFor(Lookup.mentionOf(row), former.commonValues())) {
              again.add(handle);
            }
            return true;
          });
    }
    for (long handle : again) {
      if (shard.get(Tables.CHANGES, handle) == null) {
        Mention mention = lookup.evidence(handle);
        departures.revise(handle, former.summarize(mention), model.summarize(mention));
      }
    }
    new Homes(departures.afresh, context, shard.sharding()).sendAll(mail);
  }

  /** One shard's revised mentions on their way to be sampled. */
  private static final class Departures {
    final List<Arrival> afresh = new ArrayList<>();
    private final Long2IntOpenHashMap revised = new Long2IntOpenHashMap();
    private final Lookup lookup;
    private final Shard shard;
    private final Mail mail;
    private final Tally tally;

    Departures(Lookup lookup, Shard shard, Mail mail, Tally tally) {
      this.lookup = lookup;
      this.shard = shard;
      this.mail = mail;
      this.tally = tally;
    }

    void revise(long handle, Summary stored, Summary summary) {
      Assignment now = lookup.assignment(handle);
      Revision.withdraw(now, handle, stored.tie(Tied.release(shard, handle, tally)), mail);
      long most = Math.max(4, Homes.GROUP / shard.sharding().shards());
      if (now.page() == Ids.NONE || revised.addTo(now.entity(), 1) < most) {
        Revision.place(now.entity(), handle, summary, mail);
      } else {
        afresh.add(Arrival.held(handle, summary, mail.budget()));
      }
    }
  }
}
