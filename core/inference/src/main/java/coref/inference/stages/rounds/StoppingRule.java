package coref.inference.stages.rounds;

import java.util.List;

/**
 * Decides whether another round is worth its five shuffles. A round makes about a tenth of the gain
 * of the one before. What the last round leaves undone is carried to the next epoch.
 *
 * @param minRounds after the first sampling
 * @param gainShare another round follows one that made more than this share of the epoch's gain
 * @param maxWaiting another round also follows if large entities with more than this many mentions
 *     have an edge left. Two halves of a very large entity gain no more by merging than two
 *     mentions do, but matter far more
 * @param fewProbing another round also follows if some entities have yet to look for candidates,
 *     but no more than this many: that costs less than another epoch
 * @param settles whether the pass is to need no further epoch. It then does its expansions itself,
 *     and the probes that are not worth a round wait until an epoch comes anyway
 */
public record StoppingRule(
    int minRounds, double gainShare, long maxWaiting, long fewProbing, boolean settles) {
  /**
   * An expansion may mark mentions in turn, so that a false merge comes apart level by level. But
   * an entity that comes together again each time would keep the service busy for ever.
   */
  public static final int MAX_EXPANSIONS = 3;

  private static final int FEW = 256;
  private static final double GAIN_SHARE = 0.1;

  /** An epoch of fewer mentions than this leaves no probes: its rounds have little to do. */
  private static final int BULK_MENTIONS = 5000;

  /** For a first load, a batch job or a review, which no other epoch may follow. */
  public static final StoppingRule THOROUGH = new StoppingRule(3, 0.002, 0, FEW, false);

  /** This share of a base's surveyed size completes it, since that size may be an estimate. */
  public static final double WHOLE_BASE = 0.999;

  /**
   * For the pass that completes a base or does the queued expansions, so that no epochs without
   * mentions have to follow it.
   */
  public static final StoppingRule TO_THE_END = new StoppingRule(3, 0.002, 0, FEW, true);

  /** For the few entities that decisions have changed. */
  static final StoppingRule ONE_ROUND =
      new StoppingRule(1, Double.POSITIVE_INFINITY, 0, FEW, false);

  /** For the idle search, which has the time. */
  public static final StoppingRule UNTIL_SETTLED =
      new StoppingRule(1, Double.POSITIVE_INFINITY, Long.MAX_VALUE, Long.MAX_VALUE, false);

  /** The rule for an epoch whose mentions were attached first: see journal/one-epoch-a-day.md. */
  public static StoppingRule afterAttaching(long mentions) {
    long fewProbing = mentions < BULK_MENTIONS ? Long.MAX_VALUE : 0;
    return new StoppingRule(2, GAIN_SHARE, mentions / 100, fewProbing, true);
  }

  /**
   * The rule for a load's pass that takes all mentions of some names. It leaves its second round to
   * the first of the next epoch, which is sure to come.
   */
  public static StoppingRule byName(long mentions) {
    return new StoppingRule(1, Double.POSITIVE_INFINITY, mentions / 100, FEW, false);
  }

  /** Given the results of the first sampling, and of each round since. */
  boolean shouldContinue(List<RoundResult> rounds) {
    RoundResult last = rounds.get(rounds.size() - 1);
    long gained = rounds.stream().mapToLong(round -> Math.abs(round.gain())).sum();
    return rounds.size() <= minRounds
        || last.largeWaiting() > maxWaiting
        || last.gain() < 0
        || last.gain() > gainShare * gained;
  }
}
