package coref.store.snapshot;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * How far a snapshot has come with erasures. They are counted from the founding of the service, and
 * a purge is known by the number of erasures that it covers. See docs/erasure.md.
 *
 * @param requests how many {@link PurgeTracker#erasureRequests} the cut is known to hold
 * @param purgeRequests how many {@link PurgeTracker#purgeRequests} have been processed
 * @param applied how many erasures have taken effect. A body that is sent again under an erased id
 *     counts as one more, since its bytes are in the log
 * @param rewritten how many of those have left no byte in this snapshot's segments and model
 * @param rewrittenEpoch no blob of this epoch or a later one has bytes of those
 * @param purgedEpoch no snapshot from this one on needs an older blob than that
 * @param waitingSince when the oldest erasure that no purge covers took effect, in milliseconds
 *     since 1970. It never decides whether a purge is complete
 * @param purgeRequested whether some of {@code wanted} are still to be rewritten
 * @param wanted how many erasures had taken effect at the last request for a purge
 * @param purge the one under way, or null
 * @param purgeFailures how often in a row its next step has failed
 * @param unrequested the last finished purges that nobody has asked for, the oldest first
 */
@RecordBuilder
public record ErasureState(
    long requests,
    long purgeRequests,
    long applied,
    long rewritten,
    long rewrittenEpoch,
    long purgedEpoch,
    long waitingSince,
    boolean purgeRequested,
    long wanted,
    PurgeProgress purge,
    int purgeFailures,
    List<UnrequestedPurge> unrequested)
    implements ErasureStateBuilder.With {
  public static final ErasureState NONE =
      new ErasureState(0, 0, 0, 0, 0, 0, 0, false, 0, null, 0, List.of());

  /** Every manifest has the list. A purge that drops out of it counts as requested. */
  private static final int MAX_UNREQUESTED = 32;

  /** The steps of a purge, in order. */
  public enum PurgePhase {
    /** A refit replaces the model, the summaries and the blocking index. */
    REFITTING,
    /** Shards are written anew, and what other shards write meanwhile may have erased bytes. */
    REWRITING,
    /** Once more, so that the bytes are in no blob from a known epoch on. */
    COPYING
  }

  /**
   * @param covers the erasures that had taken effect when it began
   * @param began when that was, as for {@code waitingSince}
   * @param generation the one that was in use then
   * @param shard the next to be written
   * @param since the epoch in which this phase wrote its first shard
   */
  public record PurgeProgress(
      long covers, long began, int generation, PurgePhase phase, int shard, long since) {
    public PurgeProgress at(PurgePhase phase, int shard, long since) {
      return new PurgeProgress(covers, began, generation, phase, shard, since);
    }
  }

  /**
   * @param before the erasures that earlier purges had covered
   * @param waitingSince when the next erasure took effect, in milliseconds since 1970
   */
  public record UnrequestedPurge(long before, long waitingSince) {}

  /** An older version's manifest may lack {@code purgedEpoch}, {@code wanted} and the list. */
  public ErasureState {
    purgedEpoch = Math.max(purgedEpoch, rewrittenEpoch);
    wanted = purgeRequested && wanted == 0 ? applied : wanted;
    purgeRequested = wanted > rewritten;
    long asked = wanted;
    unrequested =
        Objects.requireNonNullElse(unrequested, List.<UnrequestedPurge>of()).stream()
            .filter(it -> it.before >= asked)
            .toList();
  }

  /**
   * How many of the rewritten erasures may have no bytes in a backup any more: those whose purge
   * was asked for, and those that have waited so long. A time far ahead of the clock counts as old.
   */
  public long dueInBackups(Duration wait, long now) {
    long due = rewritten;
    for (UnrequestedPurge finished : unrequested) {
      boolean isDue = Math.abs(now - finished.waitingSince) >= wait.toMillis();
      due = isDue ? rewritten : Math.min(due, finished.before);
    }
    return due;
  }

  /** Whether some erasure is covered by no finished purge yet. */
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
    return new ErasureState(
        Math.max(requests, requestsBeforeCut),
        Math.max(purgeRequests, purgeRequestsBeforeCut),
        applied + more,
        rewritten,
        rewrittenEpoch,
        purgedEpoch,
        needsPurge() || more == 0 ? waitingSince : now,
        false,
        purgeRequestsBeforeCut > purgeRequests ? applied + more : wanted,
        purge,
        purgeFailures,
        unrequested);
  }

  /**
   * The state once a salvage has written rows anew that it took from older snapshots. Erased bytes
   * among them need a purge again, and at once if one had removed them.
   *
   * @param revived how many erased mentions' bodies were among them
   * @param oldestEpoch that of the oldest of those snapshots
   */
  public ErasureState afterSalvage(long revived, long oldestEpoch, long now) {
    boolean undoesPurge = rewritten > 0 && oldestEpoch < purgedEpoch;
    // Also without a body: a note or a replaced revision may be among the rows.
    return undoesPurge
        ? afterEpoch(Math.max(1, revived), 0, 0, now).withPurgeRequested()
        : afterEpoch(revived, 0, 0, now);
  }

  /** The same as if a purge of all its erasures had been asked for. */
  public ErasureState withPurgeRequested() {
    return withWanted(applied);
  }

  public ErasureState with(PurgeProgress progress, int failures) {
    return withPurge(progress).withPurgeFailures(failures);
  }

  /** The same once the shards are doubled. A purge goes on at the same key. */
  ErasureState afterSplit() {
    return purge == null
        ? this
        : with(purge.at(purge.phase, 2 * purge.shard, purge.since), purgeFailures);
  }

  /** The state once a purge has written its last shard, in this epoch. */
  public ErasureState afterPurge(PurgeProgress done, long epoch) {
    List<UnrequestedPurge> purges = new ArrayList<>(unrequested);
    purges.add(new UnrequestedPurge(rewritten, waitingSince));
    return new ErasureState(
        requests,
        purgeRequests,
        applied,
        done.covers,
        done.since,
        epoch,
        done.began,
        false,
        wanted,
        null,
        0,
        purges.subList(Math.max(0, purges.size() - MAX_UNREQUESTED), purges.size()));
  }
}
