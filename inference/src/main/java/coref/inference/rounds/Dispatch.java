package coref.inference.rounds;

import coref.inference.decisions.Tied;
import coref.inference.rows.Assignment;
import coref.inference.rows.Change;
import coref.inference.rows.Ids;
import coref.inference.rows.Lookup;
import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.CommonValues;
import coref.model.Hashes;
import coref.model.Mention;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Summarizes the admitted mentions. A new one goes to a home chosen by its name, and a revised one
 * to its entity. Text never moves again.
 *
 * <p>Ids fall on shards at random, so each shard's mentions are a fair sample of the epoch's, and
 * it can tell a hot name by counting its own. A hot name is divided by a further key, and a hot
 * further key at random. Shards may judge differently: scored edges mend every cut.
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
record Dispatch(Context context, String storedUnder, boolean unsealing) implements Stage {
  /** A group is hot if it is larger than this and than a fiftieth of a shard's share. */
  private static final int GROUP = 4096;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Model model = context.model();
    Model former = context.models().load(storedUnder);
    Lookup lookup = new Lookup(shard, context.tables());
    Departures departures = new Departures(lookup, shard, mail, tally);
    shard.scan(
        Tables.CHANGES,
        (handle, row) -> {
          Change change = Change.fromRow(row);
          Mention mention = lookup.evidence(handle);
          Summary summary = model.summarize(mention);
          if (change.before() == null) {
            SourceGrowth.count(handle, mention, model, tally);
            departures.arrivals.add(Arrival.held(handle, summary, mail.budget()));
          } else {
            departures.revise(handle, former.summarize(change.replaced()), summary);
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
    long[] homes = homes(departures.arrivals, shard.sharding());
    for (int i = 0; i < homes.length; i++) {
      departures.arrivals.get(i).send(homes[i], mail);
    }
  }

  /** One shard's mentions on their way to be sampled. */
  private static final class Departures {
    final List<Arrival> arrivals = new ArrayList<>();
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
      long most = Math.max(4, GROUP / shard.sharding().shards());
      if (now.page() == Ids.NONE || revised.addTo(now.entity(), 1) < most) {
        Revision.place(now.entity(), handle, summary, mail);
      } else {
        arrivals.add(Arrival.held(handle, summary, mail.budget()));
      }
    }
  }

  private long[] homes(List<Arrival> arrivals, Sharding sharding) {
    if (context.settings().placement() == Settings.Placement.RANDOM) {
      return arrivals.stream()
          .mapToLong(arrival -> Scatter.randomOwner(arrival.handle(), context, sharding))
          .toArray();
    }
    long[] homes = arrivals.stream().mapToLong(Arrival::nameKey).toArray();
    long share = Math.max(GROUP, homes.length / 50);
    long hot = Math.max(4, share / sharding.shards());
    Long2IntOpenHashMap counts = count(homes);
    for (int i = 0; i < homes.length; i++) {
      if (counts.get(homes[i]) > hot) {
        homes[i] = Hashes.of(homes[i], arrivals.get(i).furtherKey());
      }
    }
    counts = count(homes);
    for (int i = 0; i < homes.length; i++) {
      long count = counts.get(homes[i]);
      if (count > hot) {
        long pieces = 2 * Long.highestOneBit(Math.max(1, count * sharding.shards() / share));
        homes[i] = Hashes.of(homes[i], arrivals.get(i).handle() % pieces);
      }
      homes[i] = Sharding.key(homes[i]);
    }
    return homes;
  }

  private static Long2IntOpenHashMap count(long[] keys) {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap(keys.length);
    for (long key : keys) {
      counts.addTo(key, 1);
    }
    return counts;
  }
}
