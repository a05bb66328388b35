package coref.inference.superentities;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.model.comparison.FixedPoint;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What a satellite and a center would gain by being sampled together.
 *
 * @param centerRank its {@linkplain coref.inference.blocking.BlockingKeyUpdates#rank coarse size}
 * @param keys some that they share. The first leads to the gain
 * @param gain positive; or 0 if the center has no room for the satellite in this round
 */
public record CandidateEdge(long satellite, long center, int centerRank, long[] keys, long gain) {
  public static final Channel<CandidateEdge> CHANNEL =
      Channel.of(
          "edges",
          (it, out) ->
              out.key(it.satellite)
                  .key(it.center)
                  .varint(it.centerRank)
                  .keys(it.keys)
                  .signed(it.gain),
          in -> new CandidateEdge(in.key(), in.key(), in.count(), in.keys(), in.signed()));

  /**
   * A total order that both ends agree on. Among gains of the same whole nats the larger center
   * wins: the score is indifferent between a very large entity and a small namesake with the same
   * values, but the larger is far likelier to be meant. After that the lowest wins, as it does in
   * the blocking index, so that many similar pieces all choose the same center.
   */
  public static final Comparator<CandidateEdge> WEAKEST_FIRST =
      Comparator.comparingLong(CandidateEdge::wholeNats)
          .thenComparingInt(CandidateEdge::centerRank)
          .thenComparingLong(edge -> -edge.center)
          .thenComparingLong(CandidateEdge::satellite);

  /** How many keys of each edge that is not followed are looked at again. */
  private static final int KEYS_TO_REPROBE = 2;

  /** The keys by which to find the other ends of these edges again, in the next round. */
  public static long[] reprobeKeys(List<CandidateEdge> edges) {
    LongArrayList keys = new LongArrayList();
    edges.forEach(
        edge -> keys.addElements(0, edge.keys, 0, Math.min(KEYS_TO_REPROBE, edge.keys.length)));
    return keys.toLongArray();
  }

  private long wholeNats() {
    return (gain + FixedPoint.NAT - 1) / FixedPoint.NAT;
  }

  /** Tells one of the two ends. */
  public void send(long end, Exchange exchange) {
    exchange.send(CHANNEL, end, this);
  }
}
