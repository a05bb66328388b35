package coref.inference.stages.rounds;

import coref.inference.context.CounterNames;
import coref.inference.dataflow.Counters;
import java.util.List;

/**
 * Decides whether another round is worth its five shuffles. A round makes about a tenth of the gain
 * of the one before. What the last round leaves undone is carried to the next epoch, and the
 * snapshot is not settled.
 *
 * @param minRounds after the first sampling
 * @param gainShare another round follows one that made more than this share of the epoch's gain
 * @param maxWaiting another round also follows if large entities with more than this many mentions
 *     have an edge left. Two halves of a very large entity gain no more by merging than two
 *     mentions do, but matter far more
 * @param fewProbing another round also follows if some entities have yet to look for candidates,
 *     but no more than this many: that costs less than another epoch
 */
public record StoppingRule(int minRounds, double gainShare, long maxWaiting, long fewProbing) {
  private static final int FEW = 256;

  /** For a first load, a batch job or a review, which no other epoch may follow. */
  public static final StoppingRule THOROUGH = new StoppingRule(3, 0.002, 0, FEW);

  /** For the few entities that decisions have changed. */
  static final StoppingRule ONE_ROUND = new StoppingRule(1, Double.POSITIVE_INFINITY, 0, FEW);

  /** For the idle search, which has the time. */
  static final StoppingRule UNTIL_SETTLED =
      new StoppingRule(1, Double.POSITIVE_INFINITY, Long.MAX_VALUE, Long.MAX_VALUE);

  /** The rule for an epoch whose mentions were attached first, or for a pass by name. */
  public static StoppingRule afterAttaching(long mentions) {
    return new StoppingRule(1, 0.1, mentions / 100, FEW);
  }

  /** Given the counters of the first sampling, and of each round since. */
  boolean shouldContinue(List<Counters> rounds) {
    Counters last = rounds.get(rounds.size() - 1);
    long gained = rounds.stream().mapToLong(round -> Math.abs(round.get(CounterNames.GAIN))).sum();
    return rounds.size() <= minRounds
        || last.get(CounterNames.LARGE_WAITING) > maxWaiting
        || last.get(CounterNames.GAIN) > gainShare * gained;
  }
}
