package coref.query.index;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.query.postings.SizeIndex;

/**
 * The query index's third stage: a crowded name's {@link TermIndex} takes the terms that its
 * entities have gained, as their homes sent them. The {@link FuzzyNameIndex} takes the names that
 * came or went. The homes send the sizes that the {@link SizeIndex} lacks, and the terms of the
 * entities that have joined a long list.
 */
record IndexSharedTermsStage() implements Stage {
  @Override
  public Channels channels() {
    return new Channels()
        .reads(EntityTerms.GAINED, FuzzyNameIndex.Entry.CHANNEL, SizeIndex.LONG_LISTS)
        .maySend(SizeIndex.SIZE_DELTAS, EntityTerms.ALL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    TermIndex.receive(EntityTerms.GAINED, shard, exchange);
    FuzzyNameIndex.receive(shard, exchange);
    SizeIndex.sendSizes(
        shard,
        exchange,
        entity -> EntityProfile.sizeOf(shard, entity),
        (entity, joined, all) ->
            new EntityProfile(shard, entity)
                .allTerms(all.ofNames().size())
                .send(EntityTerms.ALL, joined, exchange));
  }

  /** Takes the terms of the entities that have joined a long list. It sends nothing. */
  record IndexAllTermsStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(EntityTerms.ALL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      TermIndex.receive(EntityTerms.ALL, shard, exchange);
    }
  }
}
