package coref.inference.blocking;

import coref.model.factors.EntitySignature;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * An entity that another shares keys with. Every shared key is a vote, and a rare key a strong one.
 */
public final class Candidate {
  private static final int MOST = 5;

  /** Where no candidate has these votes, none stands out, and more have to be tried. */
  private static final double CLEAR = 1.5;

  private static final int MOST_IF_UNCLEAR = 16;

  private static final int MOST_KEYS = 9;

  /** A candidate with less than this share of the best one's votes is hardly ever right. */
  private static final double LEAST_SHARE = 0.25;

  /**
   * The vote of one key that eleven entities hold. It is enough however good the best candidate is,
   * since the two may be pieces of one entity, which only this newcomer connects.
   */
  private static final double ENOUGH = 0.3;

  /**
   * The votes that a candidate needs for each mismatch of {@link EntitySignature}s: more than that
   * of a key that five entities hold.
   */
  private static final double VOTES_PER_MISMATCH = 0.45;

  /** Beside a candidate that stands out, more than the vote of any one key. */
  private static final double VOTES_PER_MISMATCH_IF_CLEAR = 0.75;

  private final long entity;
  private final LongArrayList keys = new LongArrayList(2);
  private double votes;

  /** The fewest under any key, since some of its postings may be out of date. */
  private int mismatches = Integer.MAX_VALUE;

  private Candidate(long entity) {
    this.entity = entity;
  }

  /** The best few of one entity's pairs, the best first. */
  public static List<Candidate> best(List<CandidatePairs> pairs) {
    pairs.sort(
        (one, other) ->
            one.holders() == other.holders()
                ? Long.compare(one.key(), other.key())
                : Long.compare(one.holders(), other.holders()));
    Long2ObjectMap<Candidate> all = new Long2ObjectLinkedOpenHashMap<>(32);
    double most = 0;
    for (CandidatePairs pair : pairs) {
      double vote = 1 / Math.sqrt((double) pair.holders());
      for (int i = 0; i < pair.candidates().length; i++) {
        Candidate candidate = all.computeIfAbsent(pair.candidates()[i], Candidate::new);
        candidate.mismatches = Math.min(candidate.mismatches, pair.mismatches()[i]);
        candidate.add(pair.key(), vote);
        most = Math.max(most, candidate.votes);
      }
    }
    double perMismatch = most >= CLEAR ? VOTES_PER_MISMATCH_IF_CLEAR : VOTES_PER_MISMATCH;
    List<Candidate> best = new ArrayList<>();
    for (Candidate candidate : all.values()) {
      if (candidate.votes >= Math.min(ENOUGH, LEAST_SHARE * most)
          && candidate.votes >= perMismatch * candidate.mismatches) {
        best.add(candidate);
      }
    }
    best.sort((one, other) -> Double.compare(other.votes, one.votes));
    return best.subList(0, Math.min(most >= CLEAR ? MOST : MOST_IF_UNCLEAR, best.size()));
  }

  private void add(long key, double vote) {
    votes += vote;
    if (keys.size() < MOST_KEYS && (keys.isEmpty() || keys.topLong() != key)) {
      keys.add(key);
    }
  }

  public long entity() {
    return entity;
  }

  /** Some of the shared keys, the rarest first. */
  public long[] keys() {
    return keys.toLongArray();
  }

  public double votes() {
    return votes;
  }
}
