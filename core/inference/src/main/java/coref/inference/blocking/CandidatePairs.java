package coref.inference.blocking;

import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.MessageChannels;
import coref.model.factors.EntitySignature;

/**
 * Tells an entity of the candidates with which it shares one blocking key.
 *
 * @param mismatches of its {@link EntitySignature} with each candidate's
 */
public record CandidatePairs(long key, long blockSize, long[] candidates, byte[] mismatches) {
  /** With no mismatches. */
  public CandidatePairs(long key, long holders, long[] candidates) {
    this(key, holders, candidates, new byte[candidates.length]);
  }

  public void send(long entity, Exchange exchange) {
    exchange
        .send(MessageChannels.CANDIDATE_PAIRS, entity)
        .key(key)
        .varint(blockSize)
        .keys(candidates)
        .bytes(mismatches);
  }

  public static CandidatePairs read(ByteReader in) {
    return new CandidatePairs(in.key(), in.varint(), in.keys(), in.bytes());
  }
}
