package coref.inference.stages.rounds;

import coref.inference.schema.ResolutionState.Slice;

/**
 * How much one pass searches. See journal/small-epochs.md.
 *
 * @param review which entities to review, or null
 * @param resumes false to leave all of the search that was carried over to a later pass
 * @param maxCarriedProbes how many of the probes that were carried over a shard takes up at a time
 */
public record SearchLimits(
    StoppingRule rule, Slice review, boolean resumes, long maxCarriedProbes) {
  /** A probe costs a few milliseconds, and a day leaves over a hundred on each shard. */
  private static final int PROBES_PER_SHARD = 8;

  /** In all shards together, so that a small service takes up all at once. */
  private static final int MIN_PROBES = 2048;

  /** A probe costs as much as ten new mentions. A day leaves one for about every hundred. */
  private static final int MENTIONS_PER_PROBE = 8;

  /** For a search that reviews nothing, and takes up all that was carried over. */
  public static SearchLimits of(StoppingRule rule) {
    return unbounded(rule, null, true);
  }

  /** For a pass that takes up all that was carried over, or none of it. */
  public static SearchLimits unbounded(StoppingRule rule, Slice review, boolean resumes) {
    return new SearchLimits(rule, review, resumes, Long.MAX_VALUE);
  }

  /** For so many new mentions beside a settled snapshot, whose probes may wait further. */
  public static SearchLimits inProportion(long mentions, int shards) {
    long probes =
        Math.max(PROBES_PER_SHARD, MIN_PROBES / shards) + mentions / shards / MENTIONS_PER_PROBE;
    return new SearchLimits(StoppingRule.afterAttaching(mentions), null, true, probes);
  }
}
