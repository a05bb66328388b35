package coref.inference.stages.attach;

import coref.inference.blocking.Postings;
import coref.inference.blocking.Postings.News;
import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Change;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.inference.stages.attach.Route.Waiting;
import coref.inference.stages.fitting.SourceGrowth;
import coref.inference.subentities.Part;
import coref.inference.superentities.Arrival;
import coref.inference.superentities.Owner;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;

/**
 * Summarizes the new mentions, so that text never moves again. If the epoch {@linkplain
 * Context#attaching attaches first}, each waits here for {@link Route} and probes the key index
 * meanwhile. Otherwise it goes straight to a home chosen by its name.
 *
 * <p>Mentions of a hot name never probe one by one: they may all be of one very large entity, whose
 * shard would have to score each. They are grouped at their homes first.
 */
public record Dispatch(Context context) implements Stage {
  /** What a mention asks the key index. */
  private record Query(long[] keys, int signature) {}

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Model model = context.model();
    Lookup lookup = new Lookup(shard, context.tables());
    List<Arrival> arrivals = new ArrayList<>();
    List<Query> queries = new ArrayList<>();
    shard.scan(
        Tables.CHANGES,
        (handle, row) -> {
          if (Change.isNew(row)) {
            Mention mention = lookup.evidence(handle);
            Summary summary = model.summarize(mention);
            SourceGrowth.count(handle, mention, model, tally);
            arrivals.add(Arrival.held(handle, summary, mail.budget()));
            if (context.attaching()) {
              queries.add(new Query(Part.arrival(handle, summary).keys(), summary.signature()));
            }
          }
          return true;
        });
    Homes homes = new Homes(arrivals, context, shard.sharding());
    if (!context.attaching()) {
      homes.sendAll(mail);
      return;
    }
    for (int i = 0; i < arrivals.size(); i++) {
      Arrival arrival = arrivals.get(i);
      shard.put(
          Tables.ARRIVALS, arrival.handle(), new Waiting(homes.of(i), arrival.summary()).toRow());
      if (!homes.isHot(i)) {
        Query query = queries.get(i);
        new Postings(context, mail, arrival.handle(), arrival.handle(), query.signature())
            .tell(News.LOOKS, query.keys(), 0, Owner.ALL_KEYS);
      }
    }
  }
}
