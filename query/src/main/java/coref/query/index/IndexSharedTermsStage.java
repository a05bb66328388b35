package coref.query.index;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.MessageChannels;

/**
 * The query index's third stage: a crowded name's {@link TermIndex} takes the terms that its
 * entities have under their other names, as {@link EntityNames} sent them. The {@link
 * FuzzyNameIndex} takes the names that came or went. It sends nothing.
 */
record IndexSharedTermsStage() implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    TermIndex.EntryWriter terms = new TermIndex.EntryWriter(exchange.budget());
    exchange.forEachKey(
        MessageChannels.SHARED_TERMS,
        NamePostingDelta::readFrom,
        (key, postings) -> {
          if (new NamePostingList(shard, key).isIndexed()) {
            postings.forEach(posting -> terms.add(key, posting));
          }
        });
    terms.save(shard);
    FuzzyNameIndex.receive(shard, exchange);
  }
}
