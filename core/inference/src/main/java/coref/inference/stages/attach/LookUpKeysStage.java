package coref.inference.stages.attach;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.inference.blocking.BlockingIndexRow;
import coref.inference.blocking.CandidatePairs;
import coref.inference.blocking.PairEvidence;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.model.factors.EntitySignature;
import java.util.List;

/**
 * Tells new mentions which old entities hold their keys, and changes nothing. A crowded key cannot
 * single an entity out, so its answer names only very large ones. The others are left to the first
 * round, in which a mention that has joined nobody probes by all of its keys.
 */
public record LookUpKeysStage(RoundContext context) implements Stage.MailDriven {
  /** To the mention's ticket. In place of its key, each has the key's {@link Lookup#place}. */
  static final Channel<CandidatePairs> ANSWERS =
      Channel.of(
          "lookup_answers",
          (it, out) -> it.writeCandidates(out.varint(it.key())),
          in -> CandidatePairs.read(in.varint(), in));

  /** A key that more entities hold is crowded. */
  private static final int MAX_HOLDERS = 8;

  /**
   * One key of a {@link PendingMention}.
   *
   * @param place of the key among the mention's
   */
  public record Lookup(long ticket, int place, int signature) {
    public static final Channel<Lookup> CHANNEL =
        Channel.of(
            "lookups",
            (it, out) ->
                out.key(it.ticket).varint(it.place).fixed(it.signature, EntitySignature.BYTES),
            in -> new Lookup(in.key(), in.count(), in.fixed24()));
  }

  @Override
  public Channels channels() {
    return new Channels().reads(Lookup.CHANNEL).sends(ANSWERS);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Table index = context.tables().keys();
    BlockingIndexRow block = new BlockingIndexRow();
    long[] pairs = {0};
    exchange.forEachKey(
        Lookup.CHANNEL,
        (key, lookups) -> {
          byte[] row = shard.get(index, key);
          if (row != null) {
            pairs[0] += answer(block.read(row), lookups, exchange);
          }
        });
    counters.add(CounterNames.PAIRS, pairs[0]);
  }

  /** Returns how many pairs that made. */
  private static long answer(BlockingIndexRow block, List<Lookup> lookups, Exchange exchange) {
    int count = block.holders() <= MAX_HOLDERS ? block.listed() : block.veryLarge();
    if (count == 0) {
      return 0;
    }
    long[] entities = new long[count];
    byte[] evidence = new byte[count];
    for (Lookup lookup : lookups) {
      for (int i = 0; i < count; i++) {
        entities[i] = block.entity(i);
        evidence[i] = PairEvidence.ofLookup(lookup.signature, block, i);
      }
      exchange.send(
          ANSWERS,
          lookup.ticket,
          new CandidatePairs(lookup.place, block.holders() + 1, entities, evidence));
    }
    return (long) count * lookups.size();
  }
}
