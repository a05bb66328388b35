package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.plan.Pipeline;
import coref.inference.schema.IndexTables;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Fills the {@link TermIndex} of some shards anew from the entities' profiles. A purge needs that,
 * since it is the one table of the query index that keeps something of mentions that are gone.
 */
public final class TermIndexRefill {
  /** The key of a list that asks for the entity's terms. */
  private static final Channel<Long> TERM_REQUESTS = Channel.ofLong("term_requests");

  private TermIndexRefill() {}

  /** For the shards from {@code first} up to {@code end}, whose table has been dropped. */
  public static void run(Pipeline workers, int first, int end) {
    workers.run(new RequestTermsStage(first, end));
    workers.run(new SendTermsStage());
    workers.add(new IndexSharedTermsStage.IndexAllTermsStage());
  }

  private record RequestTermsStage(int first, int end) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(TERM_REQUESTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      if (shard.index() < first || shard.index() >= end) {
        return;
      }
      shard.scan(
          IndexTables.POSTING_HEADS,
          (key, row) -> {
            NamePostingList list = new NamePostingList(shard, key, row);
            if (list.isIndexed()) {
              list.forEachEntity(entity -> exchange.send(TERM_REQUESTS, entity, key));
            }
            return true;
          });
    }
  }

  private record SendTermsStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(TERM_REQUESTS).sends(EntityTerms.ALL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          TERM_REQUESTS,
          (entity, lists) ->
              new EntityProfile(shard, entity)
                  .allTerms(lists.size())
                  .send(EntityTerms.ALL, new LongArrayList(lists), exchange));
    }
  }
}
