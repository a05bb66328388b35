package coref.distributor.maintenance;

import coref.distributor.disk.GarbageCollector;
import coref.distributor.rebuild.Purger;
import coref.store.AccessStore;
import coref.store.AuditEntries;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/** Removes the bytes of erased mentions from the disks, one step before each epoch. */
final class PurgeTask implements MaintenanceTask {
  private static final String FAILED = "PurgeFailed";

  private final Supplier<Purger> purger;
  private final PurgeSchedule schedule;
  private final GarbageCollector collector;
  private final SegmentCache segments;
  private final AccessStore trail;
  private boolean due;

  /** Why this distributor's last step failed, or null. */
  private String lastError;

  PurgeTask(
      Supplier<Purger> purger,
      PurgeSchedule schedule,
      GarbageCollector collector,
      SegmentCache segments,
      AccessStore trail) {
    this.trail = trail;
    this.purger = purger;
    this.schedule = schedule;
    this.collector = collector;
    this.segments = segments;
  }

  /** A rebuild may keep the model and still switch the generation, so a purge begins again. */
  static Manifest restartedAfterRebuild(Manifest next) {
    ErasureState state = next.erasures();
    return next.with(next.provenance().with(state.with(null, state.purgeFailures())));
  }

  @Override
  public Optional<Problem> status(Manifest published) {
    due = schedule.isDue(published.erasures()) && !Purger.waitsForRefit(published);
    return published.erasures().purgeFailures() > 0 && lastError != null
        ? Optional.of(new Problem(FAILED, lastError, /* stopsEpochs= */ false))
        : Optional.empty();
  }

  @Override
  public boolean isDue(Turn turn) {
    return due;
  }

  @Override
  public boolean yieldsToDays() {
    return true;
  }

  @Override
  public boolean nearsDeadline() {
    return schedule.nearsDeadline();
  }

  /**
   * A failed or abandoned attempt, also a predecessor's, may have left erased bytes under the next
   * epoch's number. That epoch is then built without a step, which also keeps a failing purge from
   * stopping the epochs.
   */
  @Override
  public Manifest step(Turn turn, NextEpoch epoch)
      throws IOException, InterruptedException, DeposedException {
    return turn.followsOwnEpoch()
        ? purge(turn.published(), epoch)
        : withFailureCounted(epoch.buildOn(turn.published()), turn.attempts());
  }

  private Manifest purge(Manifest published, NextEpoch epoch)
      throws IOException, InterruptedException, DeposedException {
    try {
      if (published.erasures().purge() == null) {
        // Such as an aborted restore's, whose epoch may be far ahead.
        segments.dropCopies(collector.discardAttempts());
      }
      Manifest stepped = purger.get().step(published, collector::makeRoom);
      recordIfUnrequested(published.erasures());
      return epoch.buildOn(stepped);
    } catch (CancellationException abandoned) {
      throw abandoned;
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      lastError = EpochAttempts.describe(e);
      throw e;
    }
  }

  /** A request has an entry of its own. The first step takes effect only after this. */
  private void recordIfUnrequested(ErasureState before) throws IOException {
    if (before.purge() == null && !before.purgeRequested()) {
      trail.appendAudit(
          AuditEntries.ofService(
              "purge", Map.of("erasures", before.applied() - before.rewritten())));
    }
  }

  /** An earlier attempt's failure may have been a step's, and may have ended the distributor. */
  private static Manifest withFailureCounted(Manifest next, EpochAttempts earlier) {
    if (earlier.failures() == 0 || FAILED.equals(earlier.cause())) {
      return next;
    }
    ErasureState state = next.erasures();
    return next.with(next.provenance().with(state.with(state.purge(), state.purgeFailures() + 1)));
  }
}
