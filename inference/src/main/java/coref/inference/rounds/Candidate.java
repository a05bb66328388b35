package coref.inference.rounds;

import coref.model.factors.Keys;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * An entity that another shares keys with. Every shared key is a vote, and a rare key a strong one.
 */
final class Candidate {
  private static final int MOST = Integer.getInteger("most", 8);
  private static final int MOST_KEYS = 9;

  /** A candidate with less than this share of the best one's votes is hardly ever right. */
  private static final double LEAST_SHARE = Integer.getInteger("share", 25) / 100.0;

  /**
   * The vote of one key that eleven entities hold. It is enough however good the best candidate is,
   * since the two may be pieces of one entity, which only this newcomer connects.
   */
  private static final double ENOUGH = Integer.getInteger("abs", 30) / 100.0;

  private static final double WEAK_VOTE = Integer.getInteger("wv", 100) / 100.0;
  private static final double FLOOR = Integer.getInteger("floor", 0) / 100.0;

  private final long entity;
  private final LongArrayList keys = new LongArrayList(2);
  private double votes;

  private Candidate(long entity) {
    this.entity = entity;
  }

  /** The best few of one entity's pairs, the best first. */
  static List<Candidate> best(List<Pair> pairs) {
    pairs.sort(
        (one, other) ->
            one.holders() == other.holders()
                ? Long.compare(one.key(), other.key())
                : Long.compare(one.holders(), other.holders()));
    Long2ObjectMap<Candidate> all = new Long2ObjectLinkedOpenHashMap<>(32);
    double most = 0;
    for (Pair pair : pairs) {
      double vote = (Keys.isWeak(pair.key()) ? WEAK_VOTE : 1) / Math.sqrt((double) pair.holders());
      for (long entity : pair.candidates()) {
        Candidate candidate = all.computeIfAbsent(entity, Candidate::new);
        candidate.add(pair.key(), vote);
        most = Math.max(most, candidate.votes);
      }
    }
    List<Candidate> best = new ArrayList<>();
    for (Candidate candidate : all.values()) {
      if (candidate.votes >= Math.min(ENOUGH, LEAST_SHARE * most)) {
        best.add(candidate);
      }
    }
    best.sort((one, other) -> Double.compare(other.votes, one.votes));
    return best.subList(0, Math.min(MOST, best.size()));
  }

  private void add(long key, double vote) {
    votes += vote;
    if (keys.size() < MOST_KEYS && (keys.isEmpty() || keys.topLong() != key)) {
      keys.add(key);
    }
  }

  long entity() {
    return entity;
  }

  /** Some of the shared keys, the rarest first. */
  long[] keys() {
    return keys.toLongArray();
  }

  double votes() {
    return votes;
  }
}
