package coref.inference.rounds;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * An entity that another shares keys with. Every shared key is a vote, and a rare key a strong one.
 */
final class Candidate {
  private static final int MOST = 8;
  private static final int MOST_KEYS = 9;

  /** A candidate with less than this share of the best one's votes is hardly ever right. */
  private static final double LEAST_SHARE = 0.25;

  private final long entity;
  private final LongArrayList keys = new LongArrayList(2);
  private double votes; long mask; static final double DOM = Integer.getInteger("dom", 0) / 100.0, TOP = Integer.getInteger("top", 0) / 100.0, SH = Integer.getInteger("sh", 25) / 100.0;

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
    long bit = 0; long last = -1; for (Pair pair : pairs) { if (pair.key() != last) { last = pair.key(); bit = bit == 0 ? 1 : Long.rotateLeft(bit, 1); }
      double vote = 1 / Math.sqrt((double) pair.holders());
      for (long entity : pair.candidates()) {
        Candidate candidate = all.computeIfAbsent(entity, Candidate::new);
        candidate.add(pair.key(), vote); candidate.mask |= bit;
        most = Math.max(most, candidate.votes);
      }
    }
    List<Candidate> best = new ArrayList<>();
    for (Candidate candidate : all.values()) {
      if (candidate.votes >= SH * most) {
        best.add(candidate);
      }
    }
    best.sort((one, other) -> Double.compare(other.votes, one.votes));
    if (!best.isEmpty()) { Candidate top = best.get(0); best.removeIf(c -> top.votes >= TOP && c.votes < DOM * top.votes && (c.mask & ~top.mask) == 0); } return best.subList(0, Math.min(MOST, best.size()));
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
