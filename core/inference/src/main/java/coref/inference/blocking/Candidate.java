package coref.inference.blocking;

import coref.model.factors.EntitySignature;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * An entity that shares blocking keys with another, and so may be worth scoring. Each shared key
 * adds a weight, or vote, which is larger for a rarer key.
 */
public final class Candidate {
  private static final int MAX_CANDIDATES = 5;

  /** If no candidate reaches this weight, none stands out, and more of them are scored. */
  private static final double DECISIVE_WEIGHT = 1.5;

  private static final int MAX_CANDIDATES_IF_AMBIGUOUS = 16;

  private static final int MAX_KEYS = 9;

  /** A candidate with less than this share of the best one's votes is hardly ever right. */
  private static final double MIN_SHARE_OF_BEST = 0.25;

  /**
   * The vote of one key that eleven entities hold. Such a candidate is scored however good the best
   * one is, since the two may be pieces of one entity that only this new mention connects.
   */
  private static final double SUFFICIENT_WEIGHT = 0.3;

  /**
   * The votes that a candidate needs for each mismatch of {@link EntitySignature}s: more than that
   * of a key that five entities hold.
   */
  private static final double VOTES_PER_MISMATCH = 0.45;

  /** The same when another candidate stands out: more than the vote of any one key. */
  private static final double VOTES_PER_MISMATCH_IF_CLEAR = 0.75;

  private final long entity;
  private final LongArrayList keys = new LongArrayList(2);
  private double weight;

  /** The fewest under any key, since some of its postings may be out of date. */
  private int mismatches = Integer.MAX_VALUE;

  private Candidate(long entity) {
    this.entity = entity;
  }

  /** The best few of one entity's pairs, the best first. */
  public static List<Candidate> best(List<CandidatePairs> pairs) {
    pairs.sort(
        (one, other) ->
            one.blockSize() == other.blockSize()
                ? Long.compare(one.key(), other.key())
                : Long.compare(one.blockSize(), other.blockSize()));
    Long2ObjectMap<Candidate> all = new Long2ObjectLinkedOpenHashMap<>(32);
    double most = 0;
    for (CandidatePairs pair : pairs) {
      double vote = 1 / Math.sqrt((double) pair.blockSize());
      for (int i = 0; i < pair.candidates().length; i++) {
        Candidate candidate = all.computeIfAbsent(pair.candidates()[i], Candidate::new);
        candidate.mismatches = Math.min(candidate.mismatches, pair.mismatches()[i]);
        candidate.add(pair.key(), vote);
        most = Math.max(most, candidate.weight);
      }
    }
    double perMismatch = most >= DECISIVE_WEIGHT ? VOTES_PER_MISMATCH_IF_CLEAR : VOTES_PER_MISMATCH;
    List<Candidate> best = new ArrayList<>();
    for (Candidate candidate : all.values()) {
      if (candidate.weight >= Math.min(SUFFICIENT_WEIGHT, MIN_SHARE_OF_BEST * most)
          && candidate.weight >= perMismatch * candidate.mismatches) {
        best.add(candidate);
      }
    }
    best.sort((one, other) -> Double.compare(other.weight, one.weight));
    return best.subList(
        0,
        Math.min(
            most >= DECISIVE_WEIGHT ? MAX_CANDIDATES : MAX_CANDIDATES_IF_AMBIGUOUS, best.size()));
  }

  private void add(long key, double vote) {
    weight += vote;
    if (keys.size() < MAX_KEYS && (keys.isEmpty() || keys.topLong() != key)) {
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

  public double weight() {
    return weight;
  }
}
