package coref.distributor;

import coref.distributor.PreemptibleWorkers.PreemptionSignal;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.store.log.IngestLog;
import coref.store.snapshot.ErasureState.PurgeProgress;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The rule that a day comes before upkeep: the steps of a purge, and the fit and the slices of a
 * refit. None begins while a day waits or is being settled, and one that is under way is abandoned
 * when a day arrives. See journal/a-day-comes-first.md.
 *
 * <p>Days may never end, so the rule has two bounds. Upkeep that has stood still for {@link
 * #MAX_POSTPONEMENT} takes one step undisturbed, and a purge that nears its deadline takes all.
 */
final class DayPrecedence {
  static final Duration MAX_POSTPONEMENT = Duration.ofMinutes(10);

  /** So many epochs may take a day's late requests and settle it, also beside a feed. */
  private static final int EPOCHS_AFTER_DAY = 4;

  /** How far upkeep has come. Each part is null if there is no such work. */
  private record Progress(PurgeProgress purge, RefitPhase refit, Slice slice) {
    static Progress of(Manifest snapshot) {
      PurgeProgress purge = snapshot.erasures().purge();
      RefitProgress refit = snapshot.resolution().refit();
      return refit == null
          ? new Progress(purge, null, null)
          : new Progress(purge, refit.phase(), refit.slice());
    }
  }

  private final IngestLog log;
  private final InferenceSettings search;
  private final LongSupplier clock;
  private Progress progress;

  /** When upkeep first gave way since its last step, or null. */
  private Long postponedAt;

  private boolean isOverdue;

  /** The last epoch that may still belong to the latest day. */
  private long dayEndsBy = -1;

  /** The clock is monotonic, in nanoseconds. */
  DayPrecedence(IngestLog log, InferenceSettings search, LongSupplier clock) {
    this.log = log;
    this.search = search;
    this.clock = clock;
  }

  /** Decides whether upkeep gives way in the attempt that follows this snapshot. */
  void beginTurn(Manifest published, boolean nearsDeadline) {
    Progress reached = Progress.of(published);
    postponedAt = reached.equals(progress) ? postponedAt : null;
    progress = reached;
    isOverdue =
        nearsDeadline
            || (postponedAt != null
                && clock.getAsLong() - postponedAt >= MAX_POSTPONEMENT.toNanos());
  }

  /** Whether so many mentions are a day. A full cut is none, since another follows it at once. */
  boolean isDay(Manifest base, long mentions) {
    int shards = base.sharding().shards();
    return CutDebouncer.isDay(mentions, base.resolution().mentions(), shards)
        && !search.isFull(mentions, shards);
  }

  /** Whether upkeep that is due gives way to so many waiting mentions. */
  boolean postpones(Manifest base, long mentions) {
    boolean finishesDay =
        base.epoch() < dayEndsBy && (mentions > 0 || base.resolution().restless() > 0);
    return givesWayToDay(base, mentions) || (finishesDay && !isOverdue);
  }

  private boolean givesWayToDay(Manifest base, long mentions) {
    if (isOverdue || !isDay(base, mentions)) {
      return false;
    }
    dayEndsBy = base.epoch() + 1 + EPOCHS_AFTER_DAY;
    postponedAt = Objects.requireNonNullElse(postponedAt, clock.getAsLong());
    return true;
  }

  /** Workers that abandon their stage if a day arrives while they are doing upkeep. */
  EpochWorkers.Factory yielding(EpochWorkers.Factory workers, BooleanSupplier doesUpkeep) {
    return (base, mentions) -> {
      PreemptionSignal dayWaits =
          () ->
              doesUpkeep.getAsBoolean()
                  && givesWayToDay(base, log.cut(base.cut()).mentionsSince(base.cut()));
      return new PreemptibleWorkers(workers, dayWaits).begin(base, mentions);
    };
  }
}
