package coref.store.snapshot;

/**
 * How far a snapshot has come with erasures. They are counted from the founding of the service, and
 * a purge is known by the number of erasures that it covers. See docs/erasure.md.
 *
 * @param requests how many {@link PurgeTracker#erasureRequests} the cut is known to hold
 * @param purgeRequests how many {@link PurgeTracker#purgeRequests} have been processed
 * @param applied how many erasures have taken effect. A body that is sent again under an erased id
 *     counts as one more, since its bytes are in the log
 * @param rewritten how many of those have left no byte in this snapshot's segments and model
 * @param rewrittenEpoch the epoch of the last purge. No snapshot from it on needs an older blob
 * @param waitingSince when the first erasure after that purge took effect, in milliseconds since
 *     1970. It decides when the next purge begins, and never whether one is complete
 * @param purgeRequested whether the next purge begins at once
 */
public record ErasureState(
    long requests,
    long purgeRequests,
    long applied,
    long rewritten,
    long rewrittenEpoch,
    long waitingSince,
    boolean purgeRequested) {
  public static final ErasureState NONE = new ErasureState(0, 0, 0, 0, 0, 0, false);

  /** Whether some erasure is covered by no purge yet. */
  public boolean needsPurge() {
    return applied > rewritten;
  }

  /**
   * The state after an epoch that has applied this many more erasures.
   *
   * @param requestsBeforeCut the tracker's count, read before the epoch's cut was taken
   * @param purgeRequestsBeforeCut the same for purges
   */
  public ErasureState afterEpoch(
      long more, long requestsBeforeCut, long purgeRequestsBeforeCut, long now) {
    boolean requested = purgeRequested || purgeRequestsBeforeCut > purgeRequests;
    return new ErasureState(
        Math.max(requests, requestsBeforeCut),
        Math.max(purgeRequests, purgeRequestsBeforeCut),
        applied + more,
        rewritten,
        rewrittenEpoch,
        needsPurge() || more == 0 ? waitingSince : now,
        requested && applied + more > rewritten);
  }

  /** The state once the whole snapshot has been written anew for this epoch. */
  public ErasureState afterRewrite(long epoch) {
    return new ErasureState(requests, purgeRequests, applied, applied, epoch, waitingSince, false);
  }
}
