package coref.query.index;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.query.postings.SizeIndex;

/**
 * The query index's third stage: a crowded name's {@link TermIndex} takes the terms of its
 * entities, as {@link EntityNames} sent them. The {@link FuzzyNameIndex} takes the names that came
 * or went. It sends only the sizes that the {@link SizeIndex} lacks.
 */
record IndexSharedTermsStage() implements Stage {
  @Override
  public Channels channels() {
    return new Channels()
        .reads(EntityTerms.CHANNEL, FuzzyNameIndex.Entry.CHANNEL, SizeIndex.LONG_LISTS)
        .maySend(SizeIndex.SIZE_DELTAS);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    TermIndex.EntryWriter terms = new TermIndex.EntryWriter(exchange.budget());
    exchange.forEachKey(
        EntityTerms.CHANNEL,
        (key, entities) -> {
          if (new NamePostingList(shard, key).isIndexed()) {
            entities.forEach(entity -> terms.add(key, entity));
          }
        });
    terms.save(shard);
    FuzzyNameIndex.receive(shard, exchange);
    SizeIndex.sendSizes(shard, exchange, entity -> EntityProfile.sizeOf(shard, entity));
  }
}
