package coref.inference.blocking;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.model.factors.EntitySignature;

/**
 * Tells an entity of the candidates with which it shares one blocking key.
 *
 * @param mismatches of its {@link EntitySignature} with each candidate's
 */
public record CandidatePairs(long key, long blockSize, long[] candidates, byte[] mismatches) {
  public static final Channel<CandidatePairs> CHANNEL =
      Channel.of(
          "candidate_pairs",
          (it, out) ->
              out.key(it.key).varint(it.blockSize).keys(it.candidates).bytes(it.mismatches),
          in -> new CandidatePairs(in.key(), in.varint(), in.keys(), in.bytes()));

  /** With no mismatches. */
  public CandidatePairs(long key, long holders, long[] candidates) {
    this(key, holders, candidates, new byte[candidates.length]);
  }

  public void send(long entity, Exchange exchange) {
    exchange.send(CHANNEL, entity, this);
  }
}
