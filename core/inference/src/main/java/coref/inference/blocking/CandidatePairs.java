package coref.inference.blocking;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * Tells an entity of the candidates with which it shares one blocking key.
 *
 * @param evidence the {@link PairEvidence} against each candidate
 */
public record CandidatePairs(long key, long blockSize, long[] candidates, byte[] evidence) {
  public static final Channel<CandidatePairs> CHANNEL =
      Channel.of(
          "candidate_pairs",
          (it, out) -> it.writeCandidates(out.key(it.key)),
          in -> read(in.key(), in));

  /** With nothing against them. */
  public CandidatePairs(long key, long holders, long[] candidates) {
    this(key, holders, candidates, new byte[candidates.length]);
  }

  /** All but the key. */
  public void writeCandidates(ByteWriter out) {
    out.varint(blockSize).keys(candidates).raw(evidence, 0, evidence.length);
  }

  public static CandidatePairs read(long key, ByteReader in) {
    long blockSize = in.varint();
    long[] candidates = in.keys();
    int from = in.position();
    return new CandidatePairs(
        key, blockSize, candidates, in.seek(from + candidates.length).since(from));
  }

  /** The entity's place among the candidates, or -1. */
  public int indexOf(long entity) {
    int place = candidates.length - 1;
    while (place >= 0 && candidates[place] != entity) {
      place--;
    }
    return place;
  }

  public void send(long entity, Exchange exchange) {
    exchange.send(CHANNEL, entity, this);
  }
}
